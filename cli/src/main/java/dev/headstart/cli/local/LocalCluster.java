package dev.headstart.cli.local;

import dev.headstart.core.Json;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.config.ConfigWriter;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.io.DirectoryLock;
import dev.headstart.core.io.FileTrees;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The configured brokers and one agent, or one in each zone, as separate processes on this machine.
 * Each node has a data directory and a log file under {@code node.data_directory}.
 */
public final class LocalCluster implements AutoCloseable {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

  private final HeadstartConfig config;
  private final DirectoryLock lock;
  private final List<NodeProcess> brokers = new ArrayList<>();
  private final List<NodeProcess> agents = new ArrayList<>();
  private boolean closed;

  /** Writes the nodes' configuration file, without starting them. */
  public LocalCluster(HeadstartConfig config) throws IOException {
    this(config, /* hasResidentHeaps= */ false);
  }

  /**
   * With {@code hasResidentHeaps}, brokers get the JVM options of {@code headstart broker} on
   * Linux.
   */
  public LocalCluster(HeadstartConfig config, boolean hasResidentHeaps) throws IOException {
    this(config, hasResidentHeaps, /* zoneCount= */ 0);
  }

  /**
   * A positive {@code zoneCount} puts each broker into the zone that {@link #getZoneName} returns.
   * Each zone then has an agent.
   */
  public LocalCluster(HeadstartConfig config, boolean hasResidentHeaps, int zoneCount)
      throws IOException {
    this.config = config;
    Path directory = config.node().dataDirectory().toAbsolutePath();
    lock = DirectoryLock.acquire(directory);
    Path configFile =
        Files.writeString(directory.resolve("generated.yaml"), ConfigWriter.toYaml(config));
    String configOption = "--config=" + configFile;
    for (BrokerAddress broker : config.cluster().brokers()) {
      List<String> arguments =
          new ArrayList<>(List.of("broker", configOption, "--id=" + broker.id()));
      if (zoneCount > 0) {
        arguments.add("--set=node.zone=" + getZoneName(broker.id(), zoneCount));
      }
      brokers.add(
          new NodeProcess(
              "broker-" + broker.id(),
              directory,
              arguments,
              hasResidentHeaps ? List.of("broker", "resident-heap", "linux") : List.of("broker")));
    }
    List<String> agentArguments = new ArrayList<>(List.of("agent", configOption));
    config
        .security()
        .credentialsDirectory()
        .map(brokerCredentials -> brokerCredentials.resolveSibling("agent"))
        .ifPresent(
            credentials ->
                agentArguments.add("--set=security.credentials_directory=" + credentials));
    if (zoneCount == 0) {
      agents.add(new NodeProcess("agent", directory, agentArguments));
    }
    for (int index = 0; index < zoneCount; index++) {
      String name = "agent-" + getZoneName(index, zoneCount);
      // The other zones together have all of agent.slots.
      int slotCount = (int) Math.ceil(config.agent().getSlotCount() / Math.max(1.0, zoneCount - 1));
      List<String> arguments = new ArrayList<>(agentArguments);
      arguments.addAll(
          List.of(
              "--set=node.zone=" + getZoneName(index, zoneCount),
              "--set=agent.id=" + name,
              "--set=agent.slots=" + slotCount));
      agents.add(new NodeProcess(name, directory, arguments));
    }
  }

  /** Returns {@code config} with {@code brokerCount} brokers on consecutive loopback ports. */
  public static HeadstartConfig configureLoopback(
      HeadstartConfig config, int firstPort, int brokerCount) {
    String brokers =
        Json.MAPPER
            .valueToTree(ClusterConfig.createLoopbackBrokers(firstPort, brokerCount))
            .toString();
    return config.with("cluster.brokers", brokers).with("cluster.single_machine", "true");
  }

  /** Returns {@code config} with {@code brokerCount} brokers on unused loopback ports. */
  public static HeadstartConfig configureFreePorts(HeadstartConfig config, int brokerCount) {
    return configureLoopback(config, LoopbackPorts.findFirstPort(brokerCount), brokerCount);
  }

  public static String getZoneName(int nodeIndex, int zoneCount) {
    return "zone-" + (char) ('a' + nodeIndex % zoneCount);
  }

  /** Starts and returns the nodes that are not running. A closed cluster starts none. */
  public synchronized List<NodeProcess> startStoppedNodes() throws IOException {
    List<NodeProcess> stoppedNodes =
        getNodes().stream().filter(node -> !closed && !node.isAlive()).toList();
    for (NodeProcess node : stoppedNodes) {
      node.start();
    }
    return stoppedNodes;
  }

  public HeadstartConfig getConfig() {
    return config;
  }

  public List<URI> getUrls() {
    return config.cluster().brokers().stream()
        .map(broker -> URI.create(broker.getUrl(config.security())))
        .toList();
  }

  /** Returns the brokers in the order of {@code cluster.brokers}. */
  public List<NodeProcess> getBrokers() {
    return List.copyOf(brokers);
  }

  /** Returns the first agent. */
  public NodeProcess getAgent() {
    return agents.get(0);
  }

  /** Returns the agents in the order of their zones. */
  public List<NodeProcess> getAgents() {
    return List.copyOf(agents);
  }

  public List<NodeProcess> getNodes() {
    return Stream.concat(brokers.stream(), agents.stream()).toList();
  }

  public synchronized boolean isClosed() {
    return closed;
  }

  /** Stops the nodes and deletes their data directories. Their logs remain. */
  public void closeAndDeleteData() throws IOException {
    close();
    for (NodeProcess node : getNodes()) {
      FileTrees.deleteRecursively(node.getDataDirectory());
    }
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    NodeProcess.stopAll(getNodes(), STOP_TIMEOUT);
    lock.close();
  }
}
