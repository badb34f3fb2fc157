package dev.headstart.report;

import dev.headstart.core.config.Tenants;
import java.util.List;
import java.util.stream.Collectors;

/** Finds the refusals above a tenant's ceiling in a run that records no reasons for them. */
final class QuotaOverloads {
  private QuotaOverloads() {}

  /**
   * Marks each second in which a tenant offered more than its ceiling, and the next, because an
   * overload that ends within a second leaves that second's total below the ceiling.
   */
  static void markSeconds(TrafficCounts traffic, Tenants tenants) {
    traffic.getMatches().stream()
        .collect(
            Collectors.groupingBy(
                tenants::getOwner, Collectors.mapping(traffic::getSeries, Collectors.toList())))
        .forEach(
            (tenant, seriesList) -> {
              for (int second = 0;
                  tenant.hasCeiling() && second < traffic.getDurationS();
                  second++) {
                if (sumOffered(seriesList, second) > tenant.ceilingPerSecond()) {
                  for (TrafficCounts.Series series : seriesList) {
                    series.markOverQuota(second);
                    series.markOverQuota(Math.min(second + 1, traffic.getDurationS() - 1));
                  }
                }
              }
            });
  }

  private static long sumOffered(List<TrafficCounts.Series> seriesList, int second) {
    return seriesList.stream().mapToLong(series -> series.getOffered(second)).sum();
  }
}
