package dev.headstart.core.control;

import org.jspecify.annotations.Nullable;

/**
 * Why a batch gets 429, and when a retry may succeed.
 *
 * @param resource what lacks capacity; null unless {@code reason} is {@link Reason#CAPACITY}
 */
public record Refusal(Reason reason, long retryAfterMs, @Nullable Resource resource) {
  /** The {@code reason} member of the response, in lower case. */
  public enum Reason {
    /** The offered rate exceeds the configured ceiling. */
    CEILING,
    /** The cluster could not score the batch within the deadline, or the broker cannot hold it. */
    CAPACITY,
    /** Too little disk space is free. */
    DISK,
    /** The offered rate of the batch's tenant exceeds that tenant's ceiling. */
    QUOTA
  }

  /** The {@code resource} member of the response, in lower case. */
  public enum Resource {
    BROKERS,
    WORKERS
  }

  public Refusal(Reason reason, long retryAfterMs) {
    this(reason, retryAfterMs, null);
  }

  public static Refusal ofCapacity(Resource resource, long retryAfterMs) {
    return new Refusal(Reason.CAPACITY, retryAfterMs, resource);
  }
}
