package dev.headstart.system.fault;

import static dev.headstart.system.fault.ClassOverride.DISTANT_RELEASE;
import static dev.headstart.system.fault.ClassOverride.PREVIOUS_RELEASE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.cli.local.NodeProcess;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Role;
import dev.headstart.core.Json;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.AgentList;
import dev.headstart.core.io.FileTrees;
import dev.headstart.core.version.VersionRange;
import dev.headstart.system.CommandProcess;
import dev.headstart.system.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Follows docs/upgrades.md on three brokers and two agents, under the recorder's load. */
@Tag("long")
class RollingUpgradeTest {
  private static final int NEW_VERSION = VersionRange.getSupported().max();
  private static final HeadstartConfig CONFIG =
      TestCluster.createPacedConfig()
          .with("agent.id", "agent")
          .with("agent.slots", "12")
          .with("admission.refuse_over_capacity", "false")
          // Each start then loads a snapshot of the other release, and replays its entries.
          .with("replication.snapshot_interval", "2s");

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private RecordedCluster run;
  private TestCluster cluster;
  private NodeProcess secondAgent;

  @BeforeEach
  void startPreviousRelease() throws Exception {
    run =
        new RecordedCluster(
            "rolling-upgrade",
            CONFIG,
            3,
            /* zoneCount= */ 0,
            RecordedCluster.ALL_FEATURES,
            PREVIOUS_RELEASE);
    run.getRecorder().permitUnsupportedKeys();
    cluster = run.getCluster();
    secondAgent =
        new NodeProcess(
            "second-agent",
            getDirectory(),
            List.of(
                "agent",
                "--config=" + getDirectory().resolve("generated.yaml"),
                "--set=agent.id=second-agent"));
  }

  @AfterEach
  void stopCluster() throws IOException {
    NodeProcess.stopAll(List.of(secondAgent), Duration.ZERO);
    run.close();
  }

  @Test
  void goesForwardBackAndForwardAndThenFinalizes() throws Exception {
    assertThat(runCommand(1, "agents", "drain", "agent"))
        .contains("keeps its workers", "have 0 free slots");
    startAgent(secondAgent);

    RecordedCluster.overrideClasses();
    restartBrokers();
    assertThat(runCommand(2, "upgrade", "finalize"))
        .contains(
            "agent agent supports no version above " + (NEW_VERSION - 1),
            "a worker of agent agent");
    restartAgents();
    assertThat(runCommand(0, "upgrade", "status"))
        .contains(
            "Cluster version " + (NEW_VERSION - 1), "Every node supports version " + NEW_VERSION);
    assertThat(sendKeyedRequest(0, "").statusCode()).isEqualTo(501);

    RecordedCluster.overrideClasses(PREVIOUS_RELEASE);
    restartBrokers();
    restartAgents();
    assertThat(runCommand(0, "upgrade", "finalize"))
        .contains("already has version " + (NEW_VERSION - 1));

    RecordedCluster.overrideClasses();
    restartAgents();
    restartBrokers();
    assertThat(runCommand(0, "upgrade", "finalize"))
        .contains("The cluster has version " + NEW_VERSION);
    run.getRecorder().requireKeys();
    assertThat(sendKeyedRequest(0, "").statusCode()).isEqualTo(200);

    NodeProcess broker = cluster.getBroker(2);
    stopNode(broker);
    assertRefused(broker, PREVIOUS_RELEASE, "this broker is too old");
    assertRefused(broker, DISTANT_RELEASE, "this broker is too new");
    FileTrees.deleteRecursively(broker.getDataDirectory());
    assertRefused(broker, PREVIOUS_RELEASE, "this node is too old");
    stopNode(secondAgent);
    assertRefused(secondAgent, PREVIOUS_RELEASE, "this node is too old");
    assertRefused(secondAgent, DISTANT_RELEASE, "this node is too new");

    RecordedCluster.overrideClasses();
    cluster.startStoppedNodes();
    restartBrokers();
    assertThat(sendKeyedRequest(2, "\n").statusCode())
        .as("the key with another body")
        .isEqualTo(409);
    assertThat(run.collectViolations()).isEmpty();
    assertThat(AgentHistoryChecker.checkDirectory(secondAgent.getDataDirectory()).violations())
        .isEmpty();
  }

  private void restartBrokers() throws Exception {
    for (int id = 0; id < cluster.getNodes().getBrokers().size(); id++) {
      URI url = cluster.getUrl(id);
      stopNode(cluster.getBroker(id));
      cluster.getBroker(id).start();
      TestCluster.waitUntil("broker " + id + " is ready", () -> cluster.getProbe().isReady(url));
    }
    run.waitForOutput();
  }

  private void restartAgents() throws Exception {
    for (NodeProcess agent : List.of(run.getAgent(), secondAgent)) {
      runCommand(0, "agents", "drain", agent.getName());
      assertThat(agent.getProcess().children())
          .as("the drained agent's workers")
          .noneMatch(child -> child.info().command().orElse("").endsWith("java"));
      assertThat(fetchAgents().agents().stream().mapToInt(AgentList.Item::hot).sum())
          .isGreaterThanOrEqualTo(CONFIG.autoscaler().minWorkers());
      stopNode(agent);
      startAgent(agent);
    }
    run.waitForOutput();
  }

  private void startAgent(NodeProcess agent) throws Exception {
    agent.start();
    TestCluster.waitUntil(
        agent.getName() + " is connected",
        () ->
            fetchAgents()
                .findAgent(agent.getName())
                .filter(listed -> !listed.draining())
                .isPresent());
  }

  private static void stopNode(NodeProcess node) {
    NodeProcess.stopAll(List.of(node), TestCluster.TIMEOUT);
  }

  private static void assertRefused(NodeProcess node, ClassOverride release, String reason)
      throws Exception {
    Map<Path, FileTime> expectedFiles = listFiles(node.getDataDirectory());
    int logLength = Files.readString(node.getLogFile()).length();

    RecordedCluster.overrideClasses(release);
    node.start();
    TestCluster.waitUntil(node.getName() + " exits", () -> !node.isAlive());

    assertThat(node.getProcess().exitValue()).isEqualTo(2);
    assertThat(Files.readString(node.getLogFile()).substring(logLength)).contains(reason);
    assertThat(listFiles(node.getDataDirectory())).isEqualTo(expectedFiles);
  }

  private static Map<Path, FileTime> listFiles(Path directory) throws IOException {
    Map<Path, FileTime> timesByPath = new HashMap<>();
    try (Stream<Path> paths = Files.exists(directory) ? Files.walk(directory) : Stream.of()) {
      for (Path path : paths.toList()) {
        timesByPath.put(path, Files.getLastModifiedTime(path));
      }
    }
    return timesByPath;
  }

  private AgentList fetchAgents() throws IOException {
    try (HeadstartClient admin = cluster.connectClient()) {
      return Json.decode(
          admin.requestJson(Role.ADMIN, "GET", "/v1/admin/agents", null, TestCluster.TIMEOUT),
          AgentList.class);
    }
  }

  /** {@code body} must have no message, because the recorder expects only its own. */
  private HttpResponse<String> sendKeyedRequest(int brokerId, String body) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(cluster.getUrl(brokerId).resolve("/v1/messages"))
            .header("Idempotency-Key", "key")
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    return TestCluster.waitForValue(
        "the request gets a final answer",
        () ->
            Optional.of(client.send(request, HttpResponse.BodyHandlers.ofString()))
                .filter(answer -> answer.statusCode() != 503));
  }

  private String runCommand(int expectedStatus, String... arguments) throws IOException {
    String[] commandLine =
        Stream.concat(Stream.of(arguments), Stream.of("--url=" + cluster.getUrl(0)))
            .toArray(String[]::new);
    try (CommandProcess command =
        CommandProcess.start(getDirectory().resolve("command.log"), commandLine)) {
      int status = command.waitForExit();
      assertThat(status).as(command.readOutput()).isEqualTo(expectedStatus);
      return command.readOutput();
    }
  }

  private Path getDirectory() {
    return cluster.getNodes().getConfig().node().dataDirectory();
  }
}
