package dev.headstart.system.kubernetes;

import static dev.headstart.system.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.headstart.cli.client.ClientOptions;
import dev.headstart.cli.local.LoopbackPorts;
import dev.headstart.client.ClientConfig;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Message;
import dev.headstart.client.Producer;
import dev.headstart.client.Role;
import dev.headstart.client.ScoreConsumer;
import dev.headstart.client.Subscription;
import dev.headstart.core.Json;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.io.FileTrees;
import dev.headstart.core.security.Credentials;
import dev.headstart.system.ExternalPrograms;
import dev.headstart.system.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Installs the chart as docs/kubernetes.md says, on a real control plane with process pods. */
@Tag("long")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class HelmChartTest {
  private static final String WORKER_NAMESPACE = "headstart-workers";
  private static final String ADDRESS_PREFIX = "127.0.16.";
  private static final int ADDRESS_COUNT = 6;

  private final int port = LoopbackPorts.findFirstPort(3);
  private final List<String> sentTexts = new ArrayList<>();
  private Path directory;
  private ExternalPrograms programs;
  private KubernetesControlPlane controlPlane;
  private ProcessKubelet kubelet;

  @BeforeAll
  void installChart() throws Exception {
    ExternalPrograms.requireInstalled("etcd", "kube-apiserver", "kubectl", "helm");
    directory = TestCluster.createDirectory("kubernetes").toAbsolutePath();
    programs = new ExternalPrograms(directory);
    controlPlane = new KubernetesControlPlane(programs, directory);
    kubelet = new ProcessKubelet(controlPlane, programs, directory);
    assignBrokerAddresses(index -> index + 1);
    for (int index = 0; index < 3; index++) {
      kubelet.addNode("node-" + index, 8);
    }
    for (String namespace : List.of("headstart", WORKER_NAMESPACE)) {
      controlPlane.runKubectl("create", "namespace", namespace);
      controlPlane.runKubectl(
          "label", "namespace", namespace, "pod-security.kubernetes.io/enforce=restricted");
    }
    Files.writeString(
        directory.resolve("values.yaml"),
        """
        image: registry.invalid/headstart
        brokers: {port: %d, bindHost: $(POD_IP)}
        agents: {count: 2}
        workers: {warmCpu: 50m}
        config:
          admission: {ceiling: 4500/s}
          autoscaler: {max_workers: 6, cold_start: 5s}
          warm_pool: {tiers: [{name: idle, kind: frozen, resume: 3s, price: 10%%}]}
          worker: {scorer: paced}
          provisioner: {kubernetes: {api_url: "%s"}}
        """
            .formatted(port, controlPlane.url));
    String chart = Path.of("../deploy/helm/headstart").toAbsolutePath().toString();
    controlPlane
        .runClient(
            "helm", "install", "headstart", chart, "--namespace=headstart", "--values=values.yaml")
        .requireOutput();
    Files.writeString(
        directory.resolve("headstart.yaml"),
        controlPlane.runKubectl(
            "-n",
            "headstart",
            "get",
            "configmap",
            "headstart",
            "-o",
            "jsonpath={.data.headstart\\.yaml}"));
    // The test's own client and probes connect by address.
    String addresses =
        IntStream.rangeClosed(1, ADDRESS_COUNT)
            .mapToObj(index -> ADDRESS_PREFIX + index)
            .collect(Collectors.joining(","));
    programs
        .runCommand(
            Map.of(),
            ExternalPrograms.createHeadstartCommand(
                List.of(),
                List.of("credentials", "--config=headstart.yaml", "--host=" + addresses)))
        .requireOutput();
    kubelet.trustAuthority(directory.resolve("headstart-credentials/admin/ca.pem"));
    controlPlane.runKubectl(
        "-n",
        "headstart",
        "create",
        "secret",
        "generic",
        "headstart-broker",
        "--from-file=headstart-credentials/broker");
    controlPlane.runKubectl(
        "-n",
        WORKER_NAMESPACE,
        "create",
        "secret",
        "generic",
        "headstart-agent",
        "--from-file=headstart-credentials/agent");
  }

  @BeforeEach
  void waitForReadyAgents() throws Exception {
    waitUntil(
        "two agent pods are ready",
        () -> listPods("agent").stream().filter(HelmChartTest::isReady).count() == 2);
  }

  @BeforeEach
  void waitForReadyBrokers() throws Exception {
    waitUntil(
        "three broker pods are ready",
        () -> listPods("broker").stream().filter(HelmChartTest::isReady).count() == 3);
  }

  @AfterAll
  void stopPrograms() throws Exception {
    if (kubelet != null) {
      kubelet.close();
    }
    if (programs != null) {
      programs.close();
      FileTrees.deleteRecursively(directory.resolve("etcd"));
      FileTrees.deleteRecursively(directory.resolve("volumes"));
    }
  }

  @Test
  void passesTheConfiguredSlotsToTheAgents() throws Exception {
    String chart = Path.of("../deploy/helm/headstart").toAbsolutePath().toString();

    assertThat(
            controlPlane
                .runClient(
                    "helm",
                    "template",
                    chart,
                    "--values=values.yaml",
                    "--set=config.agent.slots=17")
                .requireOutput())
        .contains("--set=agent.slots=17");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "config.autoscaler.max_workers=1200",
        "config.autoscaler=null",
        "config.agent=null",
        "config.admission.ceiling=900k/s",
        "config.storage.retention=2h",
        "brokers.count=5"
      })
  void keepsTheAgentsRunningWhenABrokerSettingChanges(String setting) throws Exception {
    assertThat(renderAgents("image=headstart," + setting))
        .contains("--set=agent.slots=4096")
        .isEqualTo(renderAgents("image=headstart"));
  }

  @Test
  void passesTheDefaultSlotsIfTheAgentSectionIsEmpty() throws Exception {
    assertThat(renderAgents("image=headstart,config.agent.slots=null"))
        .contains("--set=agent.slots=4096");
  }

  private String renderAgents(String settings) throws Exception {
    String chart = Path.of("../deploy/helm/headstart").toAbsolutePath().toString();
    return controlPlane
        .runClient(
            "helm", "template", chart, "--show-only=templates/agents.yaml", "--set=" + settings)
        .requireOutput();
  }

  @Test
  void recoversWhenEveryBrokerPodRestartsAtAnotherAddress() throws Exception {
    assertThat(listPods("broker"))
        .extracting(pod -> pod.at("/spec/nodeName").asText())
        .doesNotHaveDuplicates();
    sendAndVerifyMessages(500);
    restartAllBrokers(index -> index + 4);
    sendAndVerifyMessages(500);
    // Each broker takes the previous address of another, which stale DNS answers still name.
    restartAllBrokers(index -> (index + 1) % 3 + 4);
    sendAndVerifyMessages(500);
  }

  @Test
  void resizesWarmPodsAndResumesTheSameProcesses() throws Exception {
    sendKickoff();
    waitForStatus(
        "the reserve is warm",
        status -> status.fleet().reserveComplete() && status.workers().warm() >= 2);
    waitUntil("two pods are resized", () -> listWorkersWithCpu("50m").size() >= 2);
    List<Process> warmProcesses =
        listWorkersWithCpu("50m").stream().map(kubelet::getProcess).toList();

    waitUntil(
        "load resumes a warm pod, which gets its CPU again",
        () -> {
          sendAndVerifyMessages(5000);
          return listWorkersWithCpu("1").stream()
              .map(kubelet::getProcess)
              .anyMatch(warmProcesses::contains);
        });
    waitForStatus(
        "a warm worker is hot",
        status -> status.workers().hot() > 2 && status.fleet().resumes() > 0);
  }

  @Test
  void replacesCrashedWorkersAndDeletesTheirPods() throws Exception {
    waitForStatus("the reserve is complete", status -> status.fleet().reserveComplete());
    List<JsonNode> crashedPods =
        listPods("worker").stream().filter(HelmChartTest::isReady).toList();
    assertThat(crashedPods).isNotEmpty();
    crashedPods.forEach(pod -> kubelet.getProcess(pod).destroyForcibly());

    waitUntil("the crashed pods are deleted", () -> areReplaced(crashedPods, "worker"));
    sendAndVerifyMessages(500);
    assertThat(
            Files.readString(directory.resolve("headstart-agent-0.log"))
                + Files.readString(directory.resolve("headstart-agent-1.log")))
        .contains("exit_code 137")
        .doesNotContain("assignment_timeout");
  }

  @Test
  void upgradeRestartsEveryPodWithoutLosingTheMajorityOrTheWorkers() throws Exception {
    sendKickoff();
    waitForStatus(
        "the reserve is complete",
        status -> status.fleet().reserveComplete() && status.workers().starting() == 0);
    List<JsonNode> oldBrokers = listPods("broker");
    List<JsonNode> oldAgents = listPods("agent");
    long workerCount = countReadyPods("worker");

    String chart = Path.of("../deploy/helm/headstart").toAbsolutePath().toString();
    controlPlane
        .runClient(
            "helm",
            "upgrade",
            "headstart",
            chart,
            "--namespace=headstart",
            "--values=values.yaml",
            "--set=image=registry.invalid/headstart:next")
        .requireOutput();

    for (Map.Entry<String, List<JsonNode>> old :
        Map.of("broker", oldBrokers, "agent", oldAgents).entrySet()) {
      waitUntil(
          "every " + old.getKey() + " pod is replaced",
          () -> {
            assertThat(countReadyPods("broker")).isGreaterThanOrEqualTo(2);
            assertThat(countReadyPods("worker")).isGreaterThanOrEqualTo(workerCount);
            return areReplaced(old.getValue(), old.getKey())
                && countReadyPods(old.getKey()) == old.getValue().size();
          });
    }
    sendAndVerifyMessages(500);
    assertThat(listPods("worker"))
        .filteredOn(HelmChartTest::isReady)
        .allMatch(pod -> pod.at("/spec/containers/0/image").asText().endsWith(":next"));
  }

  @Test
  void disruptionBudgetAllowsOneBrokerEviction() throws Exception {
    waitUntil("the first eviction is allowed", () -> evictBroker(0).exitCode() == 0);
    assertThat(evictBroker(1).errors()).contains("disruption budget");
  }

  @Test
  void agentsCanManageOnlyWorkerPods() throws IOException {
    assertThat(canAgent("create", "pods", WORKER_NAMESPACE)).isTrue();
    assertThat(canAgent("get", "secrets", WORKER_NAMESPACE)).isFalse();
    assertThat(canAgent("create", "pods", "headstart")).isFalse();
    assertThat(canAgent("delete", "pods", "headstart")).isFalse();
  }

  private void assignBrokerAddresses(IntUnaryOperator hostNumberByIndex) {
    kubelet.setAddressAllocator(
        name ->
            ADDRESS_PREFIX
                + (name.startsWith("headstart-broker-")
                    ? hostNumberByIndex.applyAsInt(name.charAt(name.length() - 1) - '0')
                    : 100));
  }

  private void restartAllBrokers(IntUnaryOperator hostNumberByIndex) throws Exception {
    List<JsonNode> oldPods = listPods("broker");
    assignBrokerAddresses(hostNumberByIndex);
    long startNs = System.nanoTime();
    controlPlane.runKubectl("-n", "headstart", "delete", "pods", "--all", "--wait=false");
    waitUntil("the old broker pods are deleted", () -> areReplaced(oldPods, "broker"));
    waitForReadyBrokers();
    System.out.printf("Every broker is ready after %.1f s%n", (System.nanoTime() - startNs) / 1e9);
    for (int index = 0; index < 3; index++) {
      assertThat(listPods("broker").get(index).at("/status/podIP"))
          .isNotEqualTo(oldPods.get(index).at("/status/podIP"));
    }
  }

  /** Sends more messages, and asserts that the output is every message so far, in order. */
  private void sendAndVerifyMessages(int count) throws Exception {
    try (HeadstartClient client = connectClient();
        ScoreConsumer consumer = client.openConsumer(Subscription.startFrom("earliest"))) {
      try (Producer producer = client.createProducer()) {
        for (int index = 0; index < count; index++) {
          sentTexts.add("message " + sentTexts.size());
          var unused =
              producer.sendMessage(Message.of("m1", "p9", sentTexts.get(sentTexts.size() - 1)));
        }
      }
      List<String> texts = new ArrayList<>();
      long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
      while (texts.size() < sentTexts.size() && System.nanoTime() < deadlineNs) {
        consumer.pollMessages().forEach(message -> texts.add(message.text()));
      }
      assertThat(texts).isEqualTo(sentTexts);
    }
  }

  private void sendKickoff() throws IOException {
    try (HeadstartClient client = connectClient()) {
      client.requestJson(
          Role.PRODUCE,
          "POST",
          "/v1/events",
          Json.encode(Map.of("match", "m1", "event", "kickoff")),
          TestCluster.TIMEOUT);
    }
  }

  private void waitForStatus(String description, Predicate<ClusterStatus> condition)
      throws Exception {
    try (HeadstartClient client = connectClient()) {
      waitUntil(
          description,
          () -> condition.test(Json.decode(client.getJson("/v1/status"), ClusterStatus.class)));
    }
  }

  private HeadstartClient connectClient() throws IOException {
    List<URI> urls =
        listPods("broker").stream()
            .map(pod -> URI.create("https://" + pod.at("/status/podIP").asText() + ":" + port))
            .toList();
    return HeadstartClient.connect(
        ClientOptions.addCredentials(
            ClientConfig.of(urls).withBrokers(urls, false),
            new Credentials(directory.resolve("headstart-credentials/admin"))));
  }

  private ExternalPrograms.Result evictBroker(int index) throws IOException {
    String name = "headstart-broker-" + index;
    Files.write(
        directory.resolve("eviction.json"),
        Json.encode(
            Map.of(
                "apiVersion", "policy/v1", "kind", "Eviction", "metadata", Map.of("name", name))));
    return controlPlane.runClient(
        "kubectl",
        "create",
        "--raw=/api/v1/namespaces/headstart/pods/" + name + "/eviction",
        "--filename=eviction.json");
  }

  private boolean canAgent(String verb, String resource, String namespace) throws IOException {
    String account = "system:serviceaccount:" + WORKER_NAMESPACE + ":headstart-agent";
    return controlPlane
            .runClient(
                "kubectl", "auth", "can-i", verb, resource, "-n", namespace, "--as=" + account)
            .exitCode()
        == 0;
  }

  private List<JsonNode> listPods(String component) throws IOException {
    return controlPlane
        .getObject("/api/v1/pods?labelSelector=app.kubernetes.io/component%3D" + component)
        .path("items")
        .valueStream()
        .toList();
  }

  private long countReadyPods(String component) throws IOException {
    return listPods(component).stream().filter(HelmChartTest::isReady).count();
  }

  private List<JsonNode> listWorkersWithCpu(String cpu) throws IOException {
    return listPods("worker").stream()
        .filter(HelmChartTest::isReady)
        .filter(pod -> pod.at("/spec/containers/0/resources/requests/cpu").asText().equals(cpu))
        .toList();
  }

  private boolean areReplaced(List<JsonNode> oldPods, String component) throws IOException {
    List<JsonNode> oldUids = oldPods.stream().map(pod -> pod.at("/metadata/uid")).toList();
    return listPods(component).stream().noneMatch(pod -> oldUids.contains(pod.at("/metadata/uid")));
  }

  private static boolean isReady(JsonNode pod) {
    return !pod.path("metadata").has("deletionTimestamp")
        && pod.at("/status/conditions")
            .valueStream()
            .anyMatch(
                condition ->
                    condition.path("type").asText().equals("Ready")
                        && condition.path("status").asText().equals("True"));
  }
}
