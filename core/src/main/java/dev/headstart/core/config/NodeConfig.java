package dev.headstart.core.config;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The {@code node} section: settings of one process.
 *
 * @param dataDirectory where the node stores everything durable
 * @param runtimeDirectory a tmpfs directory that outlives a broker's process; by default in
 *     /dev/shm
 * @param bindHost the address on which a broker listens
 * @param machineId the name of the physical machine; by default it is detected
 * @param zone the failure domain of a broker or agent; an empty string counts as unset
 * @param allowedHosts further DNS names under which a loopback broker without tokens answers
 * @param warmUp whether a broker runs its message path on generated batches before it is ready
 */
public record NodeConfig(
    Path dataDirectory,
    Optional<Path> runtimeDirectory,
    String bindHost,
    Optional<String> machineId,
    Optional<String> zone,
    List<String> allowedHosts,
    boolean warmUp) {
  public static final NodeConfig DEFAULTS =
      new NodeConfig(
          Path.of("headstart-data"),
          Optional.empty(),
          "127.0.0.1",
          Optional.empty(),
          Optional.empty(),
          List.of(),
          true);

  public NodeConfig {
    zone = zone.filter(name -> !name.isEmpty());
    zone.ifPresent(name -> ConfigChecks.requireValidZone(name, "zone"));
    allowedHosts.forEach(host -> ConfigChecks.requireValidAuthority(host, "allowed_hosts"));
  }
}
