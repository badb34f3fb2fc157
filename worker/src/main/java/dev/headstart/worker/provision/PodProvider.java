package dev.headstart.worker.provision;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.Json;
import dev.headstart.core.config.KubernetesConfig;
import dev.headstart.core.control.TierSettings;
import dev.headstart.core.io.UserFiles;
import dev.headstart.worker.process.InstanceId;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.ObjIntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs each worker as a Kubernetes pod. Thread-safe.
 *
 * <p>Kubernetes cannot suspend a pod, so a warm worker is an idle process, and resumes without the
 * API server. With {@code warm_cpu}, its CPU request is also resized in place. The worker does not
 * wait for that resize, so each listing repeats those that another has overtaken.
 */
public final class PodProvider implements InstanceProvider {
  private static final Logger LOG = LoggerFactory.getLogger(PodProvider.class);
  private static final String AGENT_LABEL = "headstart.dev/agent";
  private static final String ZONE_LABEL = "topology.kubernetes.io/zone";
  private static final String CPU_POINTER = "/spec/containers/0/resources/requests/cpu";
  private static final String CONTAINER_NAME_POINTER = "/spec/containers/0/name";

  private static final int EXIT_KILLED = 137;

  /** Limits the connections that one call opens. */
  private static final int MAX_CONCURRENT_REQUESTS = 16;

  private interface PodRequest {
    CompletableFuture<?> send(String podName) throws IOException;
  }

  private final KubernetesApi api;
  private final ObjectNode template;
  private final String agentName;
  private final String podsPath;
  private final Optional<String> warmCpu;

  /** Has every pod that was created and is not known to have ended. */
  private final Map<String, String> expectedCpuByPod = new ConcurrentHashMap<>();

  /** With a {@code zone}, the pods run only on the nodes that have it as their zone label. */
  public PodProvider(
      String agentId, Optional<String> zone, KubernetesConfig config, Duration timeout)
      throws IOException {
    api = new KubernetesApi(URI.create(config.apiUrl()), config.serviceAccountDirectory(), timeout);
    agentName = InstanceId.formatAgentName(agentId);
    template = readTemplate(config.podTemplate().orElseThrow());
    template.withObject("/metadata/labels").put(AGENT_LABEL, agentName);
    zone.ifPresent(name -> template.withObject("/spec/nodeSelector").put(ZONE_LABEL, name));
    podsPath = "/api/v1/namespaces/" + template.at("/metadata/namespace").asText() + "/pods";
    warmCpu = config.warmCpu();
  }

  @Override
  public void launchInstances(List<String> podNames) throws IOException, InterruptedException {
    sendRequests(
        podNames,
        podName -> {
          ObjectNode pod = template.deepCopy();
          pod.withObject("/metadata").put("name", podName);
          return api.sendRequest("POST", podsPath, pod, 409)
              .thenCompose(response -> recordCreation(podName, response));
        });
  }

  @Override
  public void suspendInstances(List<String> podNames, TierSettings tier)
      throws IOException, InterruptedException {
    if (warmCpu.isPresent()) {
      resizePods(podNames, warmCpu.get());
    }
  }

  @Override
  public void resumeInstances(List<String> podNames, TierSettings tier)
      throws IOException, InterruptedException {
    if (warmCpu.isPresent()) {
      resizePods(podNames, template.at(CPU_POINTER).asText());
    }
  }

  @Override
  public void terminateInstances(List<String> podNames) throws IOException, InterruptedException {
    podNames.forEach(expectedCpuByPod::remove);
    sendRequests(
        podNames, podName -> api.sendRequest("DELETE", podsPath + "/" + podName, null, 404));
  }

  /** A list is consistent, so a created pod that it omits has ended. Exited pods are deleted. */
  @Override
  public List<String> listInstances(ObjIntConsumer<String> exitListener)
      throws IOException, InterruptedException {
    String target = podsPath + "?labelSelector=" + AGENT_LABEL + "%3D" + agentName;
    List<String> livePods = new ArrayList<>();
    List<String> exitedPods = new ArrayList<>();
    List<String> missizedPods = new ArrayList<>();
    Map<String, Integer> exitCodesByPod = new HashMap<>();
    expectedCpuByPod.keySet().forEach(podName -> exitCodesByPod.put(podName, EXIT_KILLED));
    int deferredCount = 0;
    for (JsonNode pod : waitForResponse(api.sendRequest("GET", target, null)).path("items")) {
      String podName = pod.at("/metadata/name").asText();

      if (pod.path("metadata").has("deletionTimestamp")) {
        continue;
      }
      // A sidecar keeps the phase Running after the worker has exited.
      JsonNode exit =
          findWorkerContainer(pod.at("/status/containerStatuses")).at("/state/terminated");
      if (exit.isObject()
          || List.of("Succeeded", "Failed").contains(pod.at("/status/phase").asText())) {
        exitedPods.add(podName);
        exitCodesByPod.replace(podName, exit.path("exitCode").asInt(EXIT_KILLED));
        continue;
      }
      livePods.add(podName);
      exitCodesByPod.remove(podName);
      if (warmCpu.isPresent() && hasUnexpectedCpu(podName, pod)) {
        missizedPods.add(podName);
      }
      if (pod.at("/status/conditions").findValuesAsText("type").contains("PodResizePending")) {
        deferredCount++;
      }
    }
    if (deferredCount > 0) {
      LOG.warn("{} resumed pods lack their CPU request: their nodes are full", deferredCount);
    }
    exitCodesByPod.keySet().removeIf(podName -> expectedCpuByPod.remove(podName) == null);
    exitCodesByPod.forEach(exitListener::accept);
    terminateInstances(exitedPods);
    try {
      sendRequests(missizedPods, this::sendResize);
    } catch (IOException e) {
      // The next listing repeats it, and orphans are terminated only after a complete one.
      LOG.warn(
          "Cannot correct the CPU request of {} pods: {}", missizedPods.size(), e.getMessage());
    }
    return livePods;
  }

  @Override
  public boolean stopsSuspendedWorkers() {
    return false;
  }

  /** A conflict on a ResourceQuota has the same status code as an existing pod. */
  private CompletableFuture<Void> recordCreation(String podName, JsonNode response) {
    if (response.has("reason") && !response.path("reason").asText().equals("AlreadyExists")) {
      return CompletableFuture.failedFuture(
          new IOException(
              "POST " + podsPath + " returned 409: " + response.path("message").asText()));
    }
    expectedCpuByPod.putIfAbsent(podName, template.at(CPU_POINTER).asText());
    return CompletableFuture.completedFuture(null);
  }

  /** An admission webhook may add containers at any index, and statuses are sorted by name. */
  private JsonNode findWorkerContainer(JsonNode containers) {
    return containers
        .valueStream()
        .filter(container -> container.path("name").equals(template.at(CONTAINER_NAME_POINTER)))
        .findFirst()
        .orElse(MissingNode.getInstance());
  }

  private boolean hasUnexpectedCpu(String podName, JsonNode pod) {
    String cpu =
        findWorkerContainer(pod.at("/spec/containers")).at("/resources/requests/cpu").asText();
    return cpu.matches(KubernetesConfig.CPU_QUANTITY)
        && parseMillicores(expectedCpuByPod.getOrDefault(podName, cpu)) != parseMillicores(cpu);
  }

  private void resizePods(List<String> podNames, String cpu)
      throws IOException, InterruptedException {
    podNames.forEach(podName -> expectedCpuByPod.put(podName, cpu));
    sendRequests(podNames, this::sendResize);
  }

  private CompletableFuture<JsonNode> sendResize(String podName) throws IOException {
    ObjectNode patch = Json.MAPPER.createObjectNode();
    patch
        .withArray("/spec/containers")
        .addObject()
        .put("name", template.at(CONTAINER_NAME_POINTER).asText())
        .withObject("/resources/requests")
        .put("cpu", expectedCpuByPod.getOrDefault(podName, template.at(CPU_POINTER).asText()));
    return api.sendRequest("PATCH", podsPath + "/" + podName + "/resize", patch);
  }

  /** Returns only after every sent request has ended, so that none overtakes a later call. */
  private static void sendRequests(List<String> podNames, PodRequest request)
      throws IOException, InterruptedException {
    for (int start = 0; start < podNames.size(); start += MAX_CONCURRENT_REQUESTS) {
      List<CompletableFuture<?>> responses = new ArrayList<>();
      for (String podName :
          podNames.subList(start, Math.min(podNames.size(), start + MAX_CONCURRENT_REQUESTS))) {
        responses.add(request.send(podName));
      }
      waitForResponse(CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new)));
    }
  }

  private static <T> T waitForResponse(CompletableFuture<T> response)
      throws IOException, InterruptedException {
    try {
      return response.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof ThrottledException throttled) {
        throw throttled;
      }
      throw new IOException("a Kubernetes request failed: " + e.getCause(), e);
    }
  }

  /** The API server returns a CPU quantity in canonical form: "0.5" becomes "500m". */
  private static long parseMillicores(String cpu) {
    return cpu.endsWith("m")
        ? Long.parseLong(cpu.substring(0, cpu.length() - 1))
        : Math.round(1000 * Double.parseDouble(cpu));
  }

  private static ObjectNode readTemplate(Path file) {
    JsonNode pod;
    try {
      pod = Json.MAPPER.readTree(UserFiles.readText(file));
    } catch (JsonProcessingException e) {
      throw new InvalidInputException(file + " is not JSON: " + e.getOriginalMessage(), e);
    }
    Map.of(
            "/metadata/namespace",
            "[a-z0-9-]+",
            "/spec/restartPolicy",
            "Never",
            CONTAINER_NAME_POINTER,
            ".+",
            CPU_POINTER,
            KubernetesConfig.CPU_QUANTITY)
        .forEach(
            (pointer, pattern) -> {
              if (!pod.at(pointer).asText().matches(pattern)) {
                throw new InvalidInputException(
                    "%s: %s must match %s, found '%s'"
                        .formatted(file, pointer, pattern, pod.at(pointer).asText()));
              }
            });
    return (ObjectNode) pod;
  }
}
