package dev.headstart.system.kubernetes;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.headstart.core.io.FileTrees;
import dev.headstart.system.ExternalPrograms;
import dev.headstart.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The chart on a real scheduler with nodes in three zones. Its pods lack secrets, and never start.
 */
@Tag("long")
class HelmZonesTest {
  private static final String CHART =
      Path.of("../deploy/helm/headstart").toAbsolutePath().toString();

  @ParameterizedTest
  @ValueSource(strings = {"preferred", "required"})
  void spreadsBrokersAndAgentsAndPassesEachItsZone(String mode) throws Exception {
    ExternalPrograms.requireInstalled("etcd", "kube-apiserver", "kubectl", "helm");
    Path directory = TestCluster.createDirectory("helm-zones").toAbsolutePath();
    try (ExternalPrograms programs = new ExternalPrograms(directory)) {
      KubernetesControlPlane controlPlane = new KubernetesControlPlane(programs, directory);
      try (ProcessKubelet kubelet = new ProcessKubelet(controlPlane, programs, directory)) {
        // The first zone has more and larger nodes, which the scheduler would otherwise choose.
        List<String> zones = List.of("a", "a", "a", "b", "c");
        for (int index = 0; index < zones.size(); index++) {
          kubelet.addNode("node-" + index, zones.get(index).equals("a") ? 32 : 16);
          controlPlane.runKubectl(
              "label", "node", "node-" + index, "topology.kubernetes.io/zone=" + zones.get(index));
        }
        controlPlane.runKubectl("create", "namespace", "default-workers");
        controlPlane
            .runClient("helm", "install", "headstart", CHART, "--set=image=headstart,zones=" + mode)
            .requireOutput();

        for (String component : List.of("broker", "agent")) {
          TestCluster.waitUntil(
              "the " + component + "s are scheduled",
              () -> listPods(controlPlane, component).size() == 3);
          assertThat(listPods(controlPlane, component))
              .extracting(HelmZonesTest::expandZone)
              .containsExactlyInAnyOrder("a", "b", "c");
        }
      }
    } finally {
      FileTrees.deleteRecursively(directory.resolve("etcd"));
    }
  }

  private static List<JsonNode> listPods(KubernetesControlPlane controlPlane, String component)
      throws IOException {
    return controlPlane
        .getObject("/api/v1/pods?labelSelector=app.kubernetes.io/component%3D" + component)
        .path("items")
        .valueStream()
        .filter(pod -> pod.path("spec").has("nodeName"))
        .toList();
  }

  /** Returns the {@code node.zone} that the pod's arguments set. */
  private static String expandZone(JsonNode pod) {
    JsonNode container = pod.at("/spec/containers/0");
    String prefix = "--set=node.zone=";
    String zone =
        container
            .path("args")
            .valueStream()
            .map(JsonNode::asText)
            .filter(argument -> argument.startsWith(prefix))
            .findAny()
            .orElseThrow()
            .substring(prefix.length());
    for (JsonNode variable : container.path("env")) {
      String fieldPath = variable.at("/valueFrom/fieldRef/fieldPath").asText();
      zone =
          zone.replace(
              "$(" + variable.path("name").asText() + ")",
              ProcessKubelet.readField(pod, fieldPath, ""));
    }
    return zone;
  }
}
