package dev.headstart.workload.report;

/**
 * The verdict on one interval of the contract.
 *
 * @param kind {@code burst}, {@code unwarned_burst}, {@code recovery}, {@code overload} or {@code
 *     minute}
 * @param match the match, or {@code *} for a window over all matches
 * @param endS the first second after the window
 * @param required the messages of which 99% must be on time: offered, less permitted refusals
 */
public record ContractWindow(
    String kind,
    String match,
    int startS,
    int endS,
    long offered,
    long refused,
    long required,
    long onTime,
    boolean held) {
  public double computeOnTimeShare() {
    return required == 0 ? 1 : (double) onTime / required;
  }
}
