package dev.headstart.autoscaler.admission;

/** Why a batch was not admitted, and when a retry may succeed. */
public record Refusal(Reason reason, long retryAfterMs) {
  /** The {@code reason} of the 429 response. */
  public enum Reason {
    /** The offered rate exceeds the configured ceiling. */
    CEILING,
    /** The fleet could not score the batch within the deadline. */
    CAPACITY
  }
}
