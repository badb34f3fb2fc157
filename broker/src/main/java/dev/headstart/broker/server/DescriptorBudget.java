package dev.headstart.broker.server;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.headstart.core.config.HeadstartConfig;
import java.lang.management.ManagementFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps clients from taking the file descriptors that replicas, peers and workers need. */
final class DescriptorBudget {
  private static final Logger LOG = LoggerFactory.getLogger(DescriptorBudget.class);
  private static final long MAX_RESERVED_COUNT = 4096;

  private DescriptorBudget() {}

  /** Returns {@code config} with limits on connections that this process can afford. */
  static HeadstartConfig limitConnections(HeadstartConfig config) {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            && system.getMaxFileDescriptorCount() > 0
        ? limitConnections(config, system.getMaxFileDescriptorCount())
        : config;
  }

  static HeadstartConfig limitConnections(HeadstartConfig config, long descriptorLimit) {
    long availableCount = descriptorLimit - Math.min(MAX_RESERVED_COUNT, descriptorLimit / 2);
    if (config.limits().maxConnections() <= availableCount) {
      return config;
    }
    LOG.warn(
        "Lowering limits.max_connections from {} to {}, because this process may open only {} files (ulimit -n)",
        config.limits().maxConnections(),
        availableCount,
        descriptorLimit);
    // Series take three quarters of the connections, so this leaves producers an eighth.
    long consumerCount = Math.min(config.limits().maxConsumers(), availableCount / 8);
    return config
        .with("limits.max_connections", Long.toString(availableCount))
        .with("limits.max_consumers", Long.toString(consumerCount));
  }
}
