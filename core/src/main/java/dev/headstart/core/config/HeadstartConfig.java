package dev.headstart.core.config;

/** The whole configuration file: one component for each section. */
public record HeadstartConfig(
    ClusterConfig cluster,
    LimitsConfig limits,
    NodeConfig node,
    ReplicationConfig replication,
    AutoscalerConfig autoscaler,
    AdmissionConfig admission,
    PricesConfig prices,
    SimulationConfig simulation,
    AgentConfig agent,
    WorkerConfig worker,
    ProvisionerConfig provisioner,
    StorageConfig storage,
    SecurityConfig security) {
  public static final HeadstartConfig DEFAULTS = SectionDefaults.collect(HeadstartConfig.class);

  /** Returns a copy in which the dotted {@code key} has {@code value}. */
  public HeadstartConfig with(String key, String value) {
    return ConfigLoader.applyOverride(this, key, value);
  }
}
