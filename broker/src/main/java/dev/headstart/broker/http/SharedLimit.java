package dev.headstart.broker.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.core.config.FairShare;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Permits that tenants share by {@link FairShare}. A holder without a tenant, written as null, may
 * take any that is free. Thread-safe.
 */
public final class SharedLimit {
  private final int limit;
  private final Map<String, Integer> countsByTenant = new HashMap<>();
  private int totalCount;

  public SharedLimit(int limit) {
    this.limit = limit;
  }

  public synchronized boolean tryAcquire(@Nullable String tenant) {
    if (FairShare.isExhausted(
        tenant == null ? 0 : countsByTenant.getOrDefault(tenant, 0), totalCount, limit)) {
      return false;
    }
    addToCounts(tenant, 1);
    return true;
  }

  public synchronized void release(@Nullable String tenant) {
    addToCounts(tenant, -1);
  }

  /**
   * Takes a permit and returns the action that releases it, or throws 503.
   *
   * @param limitName completes "this broker has reached"
   */
  public Runnable acquirePermit(@Nullable String tenant, String limitName) {
    if (!tryAcquire(tenant)) {
      throw ApiException.ofUnavailable(describeExhaustion(tenant, limitName));
    }
    return () -> release(tenant);
  }

  /** Returns a handler that holds a permit until {@code handler} has answered. */
  public RouteHandler limitRequests(String limitName, RouteHandler handler) {
    return request -> {
      Runnable release = acquirePermit(request.getTenantName(), limitName);
      return completedFuture(request)
          .thenCompose(handler::handleRequest)
          .whenComplete((response, failure) -> release.run());
    };
  }

  public synchronized int getUsedCount() {
    return totalCount;
  }

  /** Assigns a permit that was taken without a tenant, or for another, if the share allows it. */
  synchronized boolean tryTransfer(@Nullable String previousTenant, String tenant) {
    if (FairShare.isExhausted(countsByTenant.getOrDefault(tenant, 0), totalCount - 1, limit)) {
      return false;
    }
    addToCounts(previousTenant, -1);
    addToCounts(tenant, 1);
    return true;
  }

  static String describeExhaustion(@Nullable String tenant, String limitName) {
    return (tenant == null
            ? "this broker has reached "
            : "this tenant has reached its share, on this broker, of ")
        + limitName;
  }

  private void addToCounts(@Nullable String tenant, int delta) {
    totalCount += delta;
    if (tenant != null) {
      countsByTenant.merge(
          tenant, delta, (count, unused) -> count + delta == 0 ? null : count + delta);
    }
  }
}
