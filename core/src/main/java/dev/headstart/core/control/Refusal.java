package dev.headstart.core.control;

/** Why a batch gets 429, and when a retry may succeed. */
public record Refusal(Reason reason, long retryAfterMs) {
  /** The {@code reason} member of the response, in lower case. */
  public enum Reason {
    /** The offered rate exceeds the configured ceiling. */
    CEILING,
    /** The fleet could not score the batch within the deadline, or the broker cannot hold it. */
    CAPACITY,
    /** Too little disk space is free. */
    DISK
  }
}
