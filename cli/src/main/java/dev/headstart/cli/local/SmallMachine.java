package dev.headstart.cli.local;

import dev.headstart.core.config.HeadstartConfig;
import java.util.List;

/**
 * Settings for a whole cluster on a few cores. There the brokers' optimizing compilers alone use a
 * core for minutes, and their cost follows the number of log entries (journal/baseline.md).
 */
final class SmallMachine {
  private static final int MAX_CORE_COUNT = 4;

  private SmallMachine() {}

  static List<String> listJvmOptions(int coreCount) {
    return coreCount <= MAX_CORE_COUNT ? List.of("-XX:TieredStopAtLevel=1") : List.of();
  }

  static HeadstartConfig adjustConfig(HeadstartConfig config, int coreCount) {
    if (coreCount > MAX_CORE_COUNT) {
      return config;
    }
    return config
        .with("storage.entry_interval", "50ms")
        .with("replication.election_timeout", "300ms");
  }
}
