package dev.headstart.core.config;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** The whole configuration file: one component for each section. */
public record HeadstartConfig(
    ClusterConfig cluster,
    LimitsConfig limits,
    NodeConfig node,
    ReplicationConfig replication,
    AutoscalerConfig autoscaler,
    WarmPoolConfig warmPool,
    FunctionsConfig functions,
    AdmissionConfig admission,
    Map<String, TenantConfig> tenants,
    PricesConfig prices,
    SimulationConfig simulation,
    AgentConfig agent,
    WorkerConfig worker,
    ProvisionerConfig provisioner,
    StorageConfig storage,
    SeriesConfig series,
    SecurityConfig security) {
  public static final HeadstartConfig DEFAULTS = SectionDefaults.collect(HeadstartConfig.class);

  public HeadstartConfig {
    tenants = Tenants.of(tenants).getSection();
    for (BrokerAddress broker : cluster.brokers()) {
      ConfigChecks.requireValidHost(broker.host(), security.isEnabled(), "cluster.brokers");
    }
    ConfigChecks.require(
        !(cluster.shadow() && functions.isEnabled()),
        "functions.kind",
        "must not be set with cluster.shadow, whose workers are simulated");
  }

  /**
   * Returns the warm tiers, in ascending order of resume delay. Without {@code warm_pool.tiers}, it
   * is one tier named "warm", with {@code autoscaler.resume} and {@code prices.warm}.
   */
  public List<WarmTier> listWarmTiers() {
    if (!warmPool.tiers().isEmpty()) {
      return warmPool.tiers().stream().sorted(Comparator.comparing(WarmTier::resume)).toList();
    }
    return List.of(
        new WarmTier(
            "warm",
            provisioner.hasCommands() ? WarmTier.Kind.HIBERNATED : WarmTier.Kind.FROZEN,
            autoscaler.resume(),
            prices.warm(),
            Duration.ZERO,
            Duration.ZERO,
            Duration.ZERO,
            autoscaler.maxWarmWorkers()));
  }

  public HeadstartConfig withAutoscaler(AutoscalerConfig section) {
    return new HeadstartConfig(
        cluster,
        limits,
        node,
        replication,
        section,
        warmPool,
        functions,
        admission,
        tenants,
        prices,
        simulation,
        agent,
        worker,
        provisioner,
        storage,
        series,
        security);
  }

  /** Returns a copy in which the dotted {@code key} has {@code value}. */
  public HeadstartConfig with(String key, String value) {
    return ConfigLoader.applyOverride(this, key, value);
  }
}
