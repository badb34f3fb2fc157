package dev.headstart.broker.ingress;

/** Why a batch gets 429, and when a retry is likely to be admitted. */
public record Refusal(Reason reason, long retryAfterMs) {
  /** The {@code reason} member of the response, in lower case. */
  public enum Reason {
    CEILING,
    CAPACITY,
    DISK
  }
}
