package dev.headstart.workload.report;

import org.jspecify.annotations.Nullable;

/**
 * The verdict on one interval of the contract.
 *
 * @param kind {@code burst}, {@code unwarned_burst}, {@code recovery}, {@code overload} or {@code
 *     minute}
 * @param match the match, or {@code *} for a window over all matches
 * @param endS the first second after the window
 * @param required the messages of which 99% must be on time: offered, less permitted refusals
 * @param cause why the window failed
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
    boolean held,
    @Nullable String cause) {
  ContractWindow withCause(String newCause) {
    return new ContractWindow(
        kind, match, startS, endS, offered, refused, required, onTime, held, newCause);
  }

  public double computeOnTimeShare() {
    return required == 0 ? 1 : (double) onTime / required;
  }
}
