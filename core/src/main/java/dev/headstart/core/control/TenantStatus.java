package dev.headstart.core.control;

import org.jspecify.annotations.Nullable;

/**
 * One tenant's load. Rates are messages per second over about the last second, and count retries.
 *
 * @param ceiling null if the tenant has none of its own
 * @param alert whether a warning for one of its matches is in force
 */
public record TenantStatus(
    String tenant,
    @Nullable Double ceiling,
    double offeredRate,
    double refusedRate,
    boolean alert) {
  public boolean isIdle() {
    return offeredRate == 0 && !alert;
  }
}
