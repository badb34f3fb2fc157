package dev.headstart.system.worker;

import dev.headstart.cli.local.LoopbackPorts;
import dev.headstart.cli.local.NodeProcess;
import dev.headstart.core.Json;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.config.ConfigLoader;
import dev.headstart.core.config.ConfigWriter;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.AgentCommand;
import dev.headstart.core.control.AgentMessages;
import dev.headstart.core.control.AgentReport;
import dev.headstart.core.control.LogPosition;
import dev.headstart.core.control.TierSettings;
import dev.headstart.core.control.WorkerIntent;
import dev.headstart.core.control.WorkerReport;
import dev.headstart.core.control.WorkerState;
import dev.headstart.core.control.WorkerTarget;
import dev.headstart.core.net.Connection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Three dispatchers in this process, and a real agent with real workers. The caller takes the
 * controller's role, from one thread.
 */
public final class WorkerTestbed implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final List<BrokerAddress> addresses =
      ClusterConfig.createLoopbackBrokers(LoopbackPorts.findFirstPort(4), 4);
  private final List<DispatchNode> nodes = new CopyOnWriteArrayList<>();
  private final HeadstartConfig config;
  private final NodeProcess agent;
  private final Map<String, LogPosition> launchPositions = new HashMap<>();
  private @Nullable Connection agentConnection;
  private @Nullable AgentReport report;
  private long lastIndex;
  private TierSettings tier = TierSettings.DEFAULT;

  public WorkerTestbed(Path directory, HeadstartConfig base) throws IOException {
    config =
        ConfigLoader.parseYaml(
            "cluster:\n  brokers: " + Json.MAPPER.writeValueAsString(addresses.subList(0, 3)),
            // No controller would replace the workers of a stopping agent.
            base.with("agent.stop_timeout", "0s"));
    for (int index = 0; index < 3; index++) {
      addNode();
    }
    Path configFile =
        Files.writeString(directory.resolve("headstart.yaml"), ConfigWriter.toYaml(config));
    agent = new NodeProcess("agent", directory, List.of("agent", "--config=" + configFile));
    startAgent();
  }

  public static void waitUntil(String description, BooleanSupplier condition) {
    long startNs = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNs > TIMEOUT.toNanos()) {
        throw new IllegalStateException("timed out waiting until " + description);
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(2));
    }
  }

  public List<DispatchNode> getNodes() {
    return nodes;
  }

  public NodeProcess getAgent() {
    return agent;
  }

  /** Returns the agent's child JVMs. */
  public List<ProcessHandle> getWorkerProcesses() {
    return agent
        .getProcess()
        .children()
        .filter(child -> child.info().command().orElse("").endsWith("java"))
        .toList();
  }

  /** Requires the workers {@code w<firstNumber>} to {@code w<endNumber - 1>}, and no others. */
  public synchronized void sendCommand(
      long epoch, int firstNumber, int endNumber, WorkerTarget target) {
    LogPosition position = new LogPosition(epoch, ++lastIndex);
    List<WorkerIntent> intents =
        IntStream.range(firstNumber, endNumber)
            .mapToObj(number -> "w" + number)
            .map(
                id ->
                    new WorkerIntent(
                        id,
                        target,
                        launchPositions.computeIfAbsent(id, unused -> position),
                        tier.name()))
            .toList();
    Objects.requireNonNull(agentConnection)
        .sendJson(
            AgentMessages.AGENT_COMMAND, new AgentCommand(epoch, position, intents, List.of(tier)));
  }

  /** Sets the warm tier of later commands. */
  synchronized void setTier(TierSettings tier) {
    this.tier = tier;
  }

  public void waitForWorkers(int count, WorkerState state) {
    waitUntil(
        count + " workers are " + state,
        () ->
            getReport().workers().stream()
                .map(WorkerReport::state)
                .toList()
                .equals(Collections.nCopies(count, state)));
  }

  public synchronized AgentReport getReport() {
    return Objects.requireNonNull(report);
  }

  /** Returns the kernel's state letter, with Z also for a process that has been reaped. */
  public static char readState(long pid) {
    try {
      String stat = Files.readString(Path.of("/proc/" + pid + "/stat"));
      return stat.charAt(stat.lastIndexOf(')') + 2);
    } catch (IOException e) {
      return 'Z';
    }
  }

  /** Sends SIGSTOP, which Java cannot send itself. */
  public static void freezeProcess(ProcessHandle process) throws IOException {
    new ProcessBuilder("/bin/sh", "-c", "kill -s STOP " + process.pid()).start().onExit().join();
  }

  @Override
  public void close() {
    NodeProcess.stopAll(List.of(agent), TIMEOUT);
    nodes.forEach(DispatchNode::close);
  }

  /** Starts the next dispatcher and adds it to the membership. */
  DispatchNode addNode() {
    // Node 2 carries the commands, so that a test can freeze the others.
    BiConsumer<Connection, AgentReport> reportHandler =
        nodes.size() == 2 ? this::recordReport : (connection, received) -> {};
    DispatchNode node =
        new DispatchNode(
            config,
            addresses.get(nodes.size()),
            "testbed",
            () -> addresses.subList(0, Math.max(3, nodes.size())),
            reportHandler);
    nodes.add(node);
    return node;
  }

  /** Gives the address of the dispatcher at {@code index} to a dispatcher of another cluster. */
  DispatchNode replaceWithForeignNode(int index) {
    nodes.get(index).close();
    nodes.set(
        index,
        new DispatchNode(
            config,
            addresses.get(index),
            "foreign",
            () -> addresses.subList(0, 3),
            (connection, received) -> {}));
    return nodes.get(index);
  }

  void startAgent() throws IOException {
    waitUntil("the previous agent is disconnected", () -> !isAgentConnected());
    agent.start();
    waitUntil("the agent reports or exits", () -> isAgentConnected() || !agent.isAlive());
    if (!agent.isAlive()) {
      close();
      throw new IOException("the agent exited: " + Files.readString(agent.getLogFile()));
    }
    // A controller, too, has a new agent accept its epoch before it assigns a worker.
    if (getReport().epoch() == 0) {
      sendCommand(1, 0, 0, WorkerTarget.HOT);
    }
  }

  private synchronized boolean isAgentConnected() {
    return agentConnection != null && agentConnection.isOpen();
  }

  private synchronized void recordReport(Connection connection, AgentReport received) {
    agentConnection = connection;
    report = received;
  }
}
