package dev.headstart.system.kubernetes;

import com.fasterxml.jackson.databind.JsonNode;
import dev.headstart.client.ClientConfig;
import dev.headstart.system.ExternalPrograms;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The kubelet of every node, and the cluster's DNS. It runs each scheduled pod as a {@code
 * headstart} process with its own loopback address. A volume is a directory, whose path replaces
 * the mount path in the arguments. Names resolve through a hosts file (EndpointSlices refuse
 * loopback addresses). It applies no image, security context or resource limit.
 */
final class ProcessKubelet implements AutoCloseable {
  private static final Pattern VARIABLE = Pattern.compile("\\$\\((\\w+)\\)");
  private static final Pattern LABEL_PATH = Pattern.compile("metadata\\.labels\\['(.+)']");

  private static final class RunningPod {
    String address;
    Process process;
    String reportedStatus = "";
    long killTimeNs = Long.MAX_VALUE;
  }

  private final KubernetesControlPlane controlPlane;
  private final ExternalPrograms programs;
  private final Path directory;
  private final Map<String, RunningPod> podsByUid = new ConcurrentHashMap<>();
  private final Thread thread = new Thread(this::runLoop, "kubelet");
  private volatile UnaryOperator<String> addressAllocator = podName -> "127.0.0.1";
  private volatile HttpClient probeClient;
  private volatile boolean closed;

  ProcessKubelet(KubernetesControlPlane controlPlane, ExternalPrograms programs, Path directory) {
    this.controlPlane = controlPlane;
    this.programs = programs;
    this.directory = directory;
    thread.start();
  }

  /** Adds a node, and one volume for each of two claims. */
  void addNode(String name, int coreCount) throws IOException {
    controlPlane.sendObject(
        "POST",
        "/api/v1/nodes",
        """
        {"metadata": {"name": "%s", "labels": {"kubernetes.io/hostname": "%1$s"}},
         "status": {"allocatable": {"cpu": %d, "memory": "64Gi", "pods": 110}}}"""
            .formatted(name, coreCount));
    for (String suffix : List.of("-a", "-b")) {
      controlPlane.sendObject(
          "POST",
          "/api/v1/persistentvolumes",
          """
          {"metadata": {"name": "%s"}, "spec": {"capacity": {"storage": "1Ti"},
           "accessModes": ["ReadWriteOnce"], "hostPath": {"path": "/unused"}}}"""
              .formatted(name + suffix));
    }
  }

  /** {@code allocator} maps the name of each pod that starts from now on to its address. */
  void setAddressAllocator(UnaryOperator<String> allocator) {
    addressAllocator = allocator;
  }

  /** A real kubelet verifies no certificate; this one trusts {@code authorityFile}. */
  void trustAuthority(Path authorityFile) throws Exception {
    probeClient =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(ClientConfig.createSslContext(Files.readAllBytes(authorityFile)))
            .build();
  }

  Process getProcess(JsonNode pod) {
    return podsByUid.get(pod.at("/metadata/uid").asText()).process;
  }

  @Override
  public void close() throws InterruptedException {
    closed = true;
    thread.join();
  }

  private void runLoop() {
    while (!closed) {
      try {
        JsonNode pods = controlPlane.getObject("/api/v1/pods").path("items");
        writeHostsFile(pods);
        Set<String> liveUids = new HashSet<>();
        for (JsonNode pod : pods) {
          liveUids.add(pod.at("/metadata/uid").asText());
          if (pod.path("spec").has("nodeName")) {
            syncPod(pod);
          }
        }
        podsByUid.forEach(
            (uid, running) -> {
              if (!liveUids.contains(uid) && running.process != null) {
                running.process.destroyForcibly();
              }
            });
        Thread.sleep(200);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      } catch (InterruptedException e) {
        return;
      }
    }
  }

  private void syncPod(JsonNode pod) throws IOException, InterruptedException {
    String uid = pod.at("/metadata/uid").asText();
    String name = pod.at("/metadata/name").asText();
    String path = "/api/v1/namespaces/" + pod.at("/metadata/namespace").asText() + "/pods/" + name;
    RunningPod running = podsByUid.computeIfAbsent(uid, unused -> new RunningPod());
    boolean alive = running.process != null && running.process.isAlive();
    if (pod.path("metadata").has("deletionTimestamp")) {
      if (!alive) {
        controlPlane.sendObject(
            "DELETE",
            path,
            "{\"gracePeriodSeconds\": 0, \"preconditions\": {\"uid\": \"" + uid + "\"}}");
      } else if (running.killTimeNs == Long.MAX_VALUE) {
        long graceS = pod.at("/metadata/deletionGracePeriodSeconds").asLong();
        running.killTimeNs = System.nanoTime() + Duration.ofSeconds(graceS).toNanos();
        running.process.destroy();
      } else if (System.nanoTime() > running.killTimeNs) {
        running.process.destroyForcibly();
      }
      return;
    }
    if (running.process == null
        || (!alive && pod.at("/spec/restartPolicy").asText().equals("Always"))) {
      if (running.address == null) {
        running.address = addressAllocator.apply(name);
      }
      running.process = startContainer(pod, running.address);
      return;
    }
    String status =
        """
        {"metadata": {"uid": "%s"}, "status": {"phase": "%s", "podIP": "%s", "podIPs": [{"ip": "%3$s"}],
         "conditions": [{"type": "Ready", "status": "%s", "lastTransitionTime": "%s"}]}}"""
            .formatted(
                uid,
                alive ? "Running" : "Failed",
                running.address,
                alive && isReady(pod.at("/spec/containers/0"), running.address) ? "True" : "False",
                pod.at("/metadata/creationTimestamp").asText());
    if (!status.equals(running.reportedStatus)) {
      running.reportedStatus = status;
      controlPlane.sendObject("PATCH", path + "/status", status);
    }
  }

  private boolean isReady(JsonNode container, String address) throws InterruptedException {
    for (String probeName : List.of("startupProbe", "livenessProbe", "readinessProbe")) {
      JsonNode probe = container.path(probeName).path("httpGet");
      if (probe.isMissingNode()) {
        continue;
      }
      URI url =
          URI.create(
              "%s://%s:%d%s"
                  .formatted(
                      probe.path("scheme").asText(),
                      address,
                      container.at("/ports/0/containerPort").asInt(),
                      probe.path("path").asText()));
      HttpRequest request = HttpRequest.newBuilder(url).timeout(Duration.ofSeconds(1)).build();
      try {
        if (probeClient.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() != 200) {
          return false;
        }
      } catch (IOException e) {
        return false;
      }
    }
    return true;
  }

  /** Returns null while a Secret or ConfigMap of {@code pod} is missing. */
  private Process startContainer(JsonNode pod, String address) throws IOException {
    JsonNode container = pod.at("/spec/containers/0");
    Map<String, Path> directoriesByMountPath = new HashMap<>();
    for (JsonNode mount : container.path("volumeMounts")) {
      for (JsonNode volume : pod.at("/spec/volumes")) {
        if (volume.get("name").equals(mount.get("name"))) {
          directoriesByMountPath.put(mount.path("mountPath").asText(), createVolume(pod, volume));
        }
      }
    }
    if (directoriesByMountPath.containsValue(null)) {
      return null;
    }
    Map<String, String> environment = new HashMap<>();
    for (JsonNode variable : container.path("env")) {
      String fieldPath = variable.at("/valueFrom/fieldRef/fieldPath").asText();
      environment.put(
          variable.path("name").asText(),
          fieldPath.isEmpty()
              ? variable.path("value").asText()
              : readField(pod, fieldPath, address));
    }
    List<String> arguments = new ArrayList<>();
    for (JsonNode argument : container.path("args")) {
      String text =
          VARIABLE.matcher(argument.asText()).replaceAll(name -> environment.get(name.group(1)));
      arguments.add(
          directoriesByMountPath.entrySet().stream()
              .filter(mount -> text.contains("=" + mount.getKey()))
              .map(mount -> text.replace("=" + mount.getKey(), "=" + mount.getValue()))
              .findFirst()
              .orElse(text));
    }
    List<String> jvmOptions = new ArrayList<>(List.of("-Xmx512m"));
    jvmOptions.addAll(List.of(environment.get("HEADSTART_JAVA_OPTS").strip().split(" +")));
    jvmOptions.add("-Djdk.net.hosts.file=" + directory.resolve("hosts"));
    jvmOptions.add("-Djava.io.tmpdir=" + directoriesByMountPath.get("/tmp"));
    return programs.startProcess(
        pod.at("/metadata/name").asText(),
        environment,
        ExternalPrograms.createHeadstartCommand(jvmOptions, arguments));
  }

  static String readField(JsonNode pod, String fieldPath, String address) {
    Matcher label = LABEL_PATH.matcher(fieldPath);
    if (label.matches()) {
      return pod.at("/metadata/labels").path(label.group(1)).asText();
    }
    return fieldPath.equals("status.podIP")
        ? address
        : pod.at("/" + fieldPath.replace('.', '/')).asText();
  }

  private Path createVolume(JsonNode pod, JsonNode volume) throws IOException {
    String namespacePath = "/api/v1/namespaces/" + pod.at("/metadata/namespace").asText();
    String directoryName =
        volume
            .at("/persistentVolumeClaim/claimName")
            .asText(pod.at("/metadata/uid").asText() + "-" + volume.path("name").asText());
    Path root = Files.createDirectories(directory.resolve("volumes").resolve(directoryName));
    if (volume.has("projected")) {
      String account = pod.at("/spec/serviceAccountName").asText();
      JsonNode token =
          controlPlane.sendObject(
              "POST", namespacePath + "/serviceaccounts/" + account + "/token", "{}");
      Files.writeString(root.resolve("token"), token.at("/status/token").asText());
      Files.write(root.resolve("ca.crt"), Files.readAllBytes(controlPlane.authorityFile));
    } else if (volume.has("secret") || volume.has("configMap")) {
      String source =
          volume.has("secret")
              ? "/secrets/" + volume.at("/secret/secretName").asText()
              : "/configmaps/" + volume.at("/configMap/name").asText();
      JsonNode files = controlPlane.getObject(namespacePath + source).path("data");
      if (files.isMissingNode()) {
        return null;
      }
      for (Map.Entry<String, JsonNode> file : files.properties()) {
        String content = file.getValue().asText();
        if (volume.has("secret")) {
          Files.write(root.resolve(file.getKey()), Base64.getDecoder().decode(content));
        } else {
          Files.writeString(root.resolve(file.getKey()), content);
        }
      }
    }
    return root;
  }

  /** Lists each pod whose subdomain is a Service that publishes it before it is ready. */
  private void writeHostsFile(JsonNode pods) throws IOException {
    List<String> lines = new ArrayList<>(List.of("127.0.0.1 localhost"));
    for (JsonNode service : controlPlane.getObject("/api/v1/services").path("items")) {
      for (JsonNode pod : pods) {
        if (service.at("/spec/publishNotReadyAddresses").asBoolean()
            && service.at("/metadata/name").equals(pod.at("/spec/subdomain"))
            && pod.path("status").has("podIP")) {
          lines.add(
              "%s %s.%s.%s.svc.cluster.local"
                  .formatted(
                      pod.at("/status/podIP").asText(),
                      pod.at("/spec/hostname").asText(),
                      service.at("/metadata/name").asText(),
                      service.at("/metadata/namespace").asText()));
        }
      }
    }
    Files.move(
        Files.write(directory.resolve("hosts.next"), lines),
        directory.resolve("hosts"),
        StandardCopyOption.ATOMIC_MOVE);
  }
}
