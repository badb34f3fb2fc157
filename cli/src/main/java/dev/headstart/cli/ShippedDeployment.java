package dev.headstart.cli;

import dev.headstart.core.config.HeadstartConfig;
import java.util.Map;

/** The deployments under deploy/ and examples/, with the settings that decide their cost. */
enum ShippedDeployment {
  KUBERNETES(
      "Kubernetes, with a node autoscaler",
      "deploy/helm",
      Map.of("warm_pool.tiers", "[{name: idle, kind: frozen, resume: 1s, price: 100%}]")),
  EC2(
      "EC2, hibernated machines",
      "examples/ec2",
      Map.of(
          "warm_pool.tiers",
          "[{name: hibernated, kind: hibernated, resume: 20s, suspend: 30s, price: 10%,"
              + " min_billing: 60s, min_age: 2m},"
              + " {name: stopped, kind: stopped, resume: 40s, suspend: 30s, price: 5%,"
              + " min_billing: 60s}]",
          "simulation.start_rate",
          "2/s")),
  FUNCTIONS_PER_REQUEST(
      "Machines, and Lambda or Cloud Run",
      "deploy/functions",
      Map.of(
          "autoscaler.max_warm_workers", "0",
          "functions.kind", "http",
          "functions.billing", "request")),
  FUNCTIONS_PER_INSTANCE(
      "Machines, and functions billed per instance",
      "deploy/functions",
      Map.of(
          "autoscaler.max_warm_workers", "0",
          "functions.kind", "http",
          "functions.billing", "instance"));

  private final String description;
  private final String directory;

  @SuppressWarnings("ImmutableEnumChecker") // Map.of is immutable.
  private final Map<String, String> settings;

  ShippedDeployment(String description, String directory, Map<String, String> settings) {
    this.description = description;
    this.directory = directory;
    this.settings = settings;
  }

  String getDescription() {
    return description;
  }

  String getDirectory() {
    return directory;
  }

  /** Returns {@code config} with this deployment's source of capacity in place of its own. */
  HeadstartConfig applySettings(HeadstartConfig config) {
    HeadstartConfig result =
        config
            .with("functions", "{kind: null, target: null}")
            .with("cluster.shadow", "false")
            .with("simulation", "{resume: null, start_rate: null}")
            .with("autoscaler.max_warm_workers", String.valueOf(config.autoscaler().maxWorkers()));
    for (Map.Entry<String, String> setting : settings.entrySet()) {
      result = result.with(setting.getKey(), setting.getValue());
    }
    return result;
  }
}
