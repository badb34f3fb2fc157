package dev.headstart.report;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The verdict on one interval of the contract.
 *
 * @param kind {@code burst}, {@code unwarned_burst}, {@code recovery}, {@code overload}, {@code
 *     minute}, or in a report of a history {@code outage} or {@code unscored}
 * @param match the match, or {@code *} for a window over all matches
 * @param endS the first second after the window
 * @param required the messages of which 99% must be on time: offered, less permitted refusals that
 *     no retry saved
 * @param unknown true if the window is not held only because the brokers cannot know
 * @param cause why the window is not held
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
    boolean unknown,
    @Nullable String cause) {
  static final String OUTAGE = "outage";
  static final String UNSCORED = "unscored";

  /** Tells such a window from one of a match whose name is {@code *}. */
  boolean spansAllMatches() {
    return Set.of("overload", "recovery", OUTAGE, UNSCORED).contains(kind);
  }

  boolean isMissed() {
    return !held && !unknown;
  }

  ContractWindow withCause(String newCause) {
    return new ContractWindow(
        kind, match, startS, endS, offered, refused, required, onTime, held, unknown, newCause);
  }

  public double computeOnTimeShare() {
    return required == 0 ? 1 : (double) onTime / required;
  }
}
