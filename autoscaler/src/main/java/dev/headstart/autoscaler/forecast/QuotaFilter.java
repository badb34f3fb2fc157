package dev.headstart.autoscaler.forecast;

import dev.headstart.autoscaler.signal.DigestMerger.MatchTraffic;
import dev.headstart.autoscaler.signal.TrafficSampler;
import dev.headstart.core.config.Tenant;
import dev.headstart.core.config.Tenants;
import java.util.Map;
import java.util.TreeMap;

/** Removes the traffic above each tenant's ceiling, which is refused and so needs no worker. */
final class QuotaFilter {
  private QuotaFilter() {}

  /**
   * Returns {@code traffic} with the matches of each such tenant scaled down to its ceiling.
   *
   * @param ratesByTenant includes the matches in {@link TrafficSampler#OVERFLOW_MATCH}
   */
  static Map<String, MatchTraffic> capTraffic(
      Map<String, MatchTraffic> traffic, Map<String, Double> ratesByTenant, Tenants tenants) {
    if (tenants.isEmpty()) {
      return traffic;
    }
    double[] namedRates = new double[tenants.listTenants().size()];
    traffic.forEach(
        (match, offered) -> {
          if (!match.equals(TrafficSampler.OVERFLOW_MATCH)) {
            namedRates[tenants.getOwner(match).index()] += offered.rate();
          }
        });
    double[] admittedShares = new double[namedRates.length];
    double excessOverflowRate = 0;
    for (Tenant tenant : tenants.listTenants()) {
      int index = tenant.index();
      double rate = Math.max(namedRates[index], ratesByTenant.getOrDefault(tenant.name(), 0.0));
      admittedShares[index] =
          rate <= tenant.ceilingPerSecond() ? 1 : tenant.ceilingPerSecond() / rate;
      excessOverflowRate += (rate - namedRates[index]) * (1 - admittedShares[index]);
    }
    Map<String, MatchTraffic> capped = new TreeMap<>();
    for (Map.Entry<String, MatchTraffic> entry : traffic.entrySet()) {
      double rate = entry.getValue().rate();
      capped.put(
          entry.getKey(),
          new MatchTraffic(
              entry.getKey().equals(TrafficSampler.OVERFLOW_MATCH)
                  ? Math.max(0, rate - excessOverflowRate)
                  : rate * admittedShares[tenants.getOwner(entry.getKey()).index()],
              entry.getValue().samples()));
    }
    return capped;
  }
}
