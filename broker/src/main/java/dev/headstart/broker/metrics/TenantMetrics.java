package dev.headstart.broker.metrics;

import dev.headstart.core.control.TenantStatus;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The tenants' gauges in the Prometheus text format. A tenant's name needs no escaping. */
final class TenantMetrics {
  private record Gauge(
      String name, String help, Function<TenantStatus, @Nullable Double> getValue) {}

  private static final List<Gauge> GAUGES =
      List.of(
          new Gauge(
              "offered_rate",
              "Messages per second that the tenant offers, with retries.",
              TenantStatus::offeredRate),
          new Gauge(
              "refused_rate",
              "Messages per second of the tenant that get 429.",
              TenantStatus::refusedRate),
          new Gauge(
              "ceiling", "The tenant's ceiling in messages per second.", TenantStatus::ceiling),
          new Gauge(
              "alert",
              "1 while one of the tenant's matches has an alert.",
              status -> status.alert() ? 1.0 : 0.0));

  private TenantMetrics() {}

  static String formatMetrics(List<TenantStatus> tenants) {
    StringBuilder text = new StringBuilder();
    for (Gauge gauge : tenants.isEmpty() ? List.<Gauge>of() : GAUGES) {
      String name = "headstart_tenant_" + gauge.name();
      text.append("# HELP %s %s\n# TYPE %s gauge\n".formatted(name, gauge.help(), name));
      for (TenantStatus tenant : tenants) {
        Double value = gauge.getValue().apply(tenant);
        if (value != null) {
          text.append("%s{tenant=\"%s\"} %s\n".formatted(name, tenant.tenant(), value));
        }
      }
    }
    return text.toString();
  }
}
