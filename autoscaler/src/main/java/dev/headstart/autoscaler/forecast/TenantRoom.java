package dev.headstart.autoscaler.forecast;

import dev.headstart.autoscaler.signal.TrafficSampler;
import dev.headstart.core.config.Tenant;
import dev.headstart.core.config.Tenants;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * How far the tenants' ceilings let the load rise, in messages per second. A bound is infinite if
 * one of its tenants has no ceiling, and so in a cluster without tenants.
 *
 * @param alertRate the sum of the unused ceilings of the tenants with an alert
 * @param riseRate the same for the tenants with an alert or a rising rate
 */
public record TenantRoom(Tenants tenants, double alertRate, double riseRate) {
  public static final TenantRoom UNBOUNDED =
      new TenantRoom(Tenants.NONE, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);

  /** {@code isPoolRising} says that small matches of unknown tenants rise. */
  static TenantRoom compute(
      Tenants tenants,
      List<MatchForecast> matches,
      ToDoubleFunction<String> getLoad,
      boolean isPoolRising) {
    if (tenants.isEmpty()) {
      return UNBOUNDED;
    }
    double[] rooms = tenants.listTenants().stream().mapToDouble(Tenant::ceilingPerSecond).toArray();
    BitSet alerted = new BitSet();
    BitSet rising = new BitSet();
    boolean hasUnknownAlert = false;
    boolean hasUnknownRise = isPoolRising;
    for (MatchForecast match : matches) {
      boolean hasAlert = !match.alertSignals().isEmpty();
      if (match.match().equals(TrafficSampler.OVERFLOW_MATCH)) {
        hasUnknownAlert |= hasAlert;
        hasUnknownRise |= hasAlert || match.phase() == Phase.BURST;
        continue;
      }
      int index = tenants.getOwner(match.match()).index();
      rooms[index] = Math.max(0, rooms[index] - getLoad.applyAsDouble(match.match()));
      alerted.set(index, alerted.get(index) || hasAlert);
      rising.set(index, rising.get(index) || hasAlert || match.phase() == Phase.BURST);
    }
    return new TenantRoom(
        tenants,
        hasUnknownAlert
            ? Double.POSITIVE_INFINITY
            : alerted.stream().mapToDouble(index -> rooms[index]).sum(),
        hasUnknownRise
            ? Double.POSITIVE_INFINITY
            : rising.stream().mapToDouble(index -> rooms[index]).sum());
  }
}
