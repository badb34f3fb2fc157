package dev.headstart.system.kubernetes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.headstart.cli.credentials.CredentialsGenerator;
import dev.headstart.core.Json;
import dev.headstart.core.config.KubernetesConfig;
import dev.headstart.core.security.Credentials;
import dev.headstart.core.security.KeyPairFiles;
import dev.headstart.worker.provision.PodProvider;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a {@link PodProvider} against an API server on loopback that has one fixed response. */
class PodProviderTest {
  private static final String HOST = "127.0.0.1";
  private static final String WORKER_CONTAINER =
      """
      {"name": "worker", "resources": {"requests": {"cpu": "1"}}}""";

  @TempDir Path directory;
  private HttpsServer server;
  private PodProvider provider;

  @BeforeEach
  void startServer() throws Exception {
    CredentialsGenerator generator = new CredentialsGenerator(directory.resolve("credentials"));
    generator.generateCredentials(List.of(HOST));
    Credentials credentials = generator.getCredentials("broker");
    KeyPairFiles keyPair = credentials.readHttpsKeyPair();
    SslContextBuilder tls =
        SslContextBuilder.forServer(keyPair.key(), keyPair.chain()).sslProvider(SslProvider.JDK);
    server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(((JdkSslContext) tls.build()).context()));
    server.start();

    Files.copy(credentials.getAuthorityCertificate(), directory.resolve("ca.crt"));
    Files.writeString(directory.resolve("token"), "mock");
    Path template =
        Files.writeString(
            directory.resolve("pod.json"),
            """
            {"metadata": {"namespace": "test"},
             "spec": {"restartPolicy": "Never", "containers": [%s]}}"""
                .formatted(WORKER_CONTAINER));
    String apiUrl = "https://" + HOST + ":" + server.getAddress().getPort();
    provider =
        new PodProvider(
            "a",
            Optional.of("eu-1a"),
            new KubernetesConfig(Optional.of(template), apiUrl, directory, Optional.of("50m")),
            Duration.ofMinutes(1));
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void listsPodsWhileTheRepairOfAResizeFails() throws Exception {
    setListedContainers(WORKER_CONTAINER.replace("1", "50m"));
    server.createContext(
        "/api/v1/namespaces/test/pods/a--w0/resize",
        exchange -> {
          exchange.sendResponseHeaders(403, -1);
          exchange.close();
        });
    provider.launchInstances(List.of("a--w0"));

    assertThat(provider.listInstances((podName, exitCode) -> {})).containsExactly("a--w0");
  }

  @Test
  void listsAPodWithASidecarAfterTheWorker() throws Exception {
    setListedContainers(WORKER_CONTAINER + ", {\"name\": \"proxy\"}");

    assertThat(provider.listInstances((podName, exitCode) -> {})).containsExactly("a--w0");
  }

  @Test
  void listsAPodWithASidecarBeforeTheWorker() {
    setListedContainers("{\"name\": \"proxy\"}, " + WORKER_CONTAINER);

    assertThatCode(
            () ->
                assertThat(provider.listInstances((podName, exitCode) -> {}))
                    .containsExactly("a--w0"))
        .doesNotThrowAnyException();
  }

  @Test
  void launchesPodsOnlyInTheAgentsZone() throws Exception {
    CompletableFuture<JsonNode> pod = new CompletableFuture<>();
    server.createContext(
        "/",
        exchange -> {
          pod.complete(Json.MAPPER.readTree(exchange.getRequestBody()));
          exchange.sendResponseHeaders(201, 2);
          exchange.getResponseBody().write(new byte[] {'{', '}'});
          exchange.close();
        });

    provider.launchInstances(List.of("a--w0"));

    assertThat(pod.join().at("/spec/nodeSelector").path("topology.kubernetes.io/zone").asText())
        .isEqualTo("eu-1a");
  }

  @Test
  void acceptsTheLaunchOfAnExistingPod() {
    setResponse(409, "{\"reason\": \"AlreadyExists\"}");

    assertThatCode(() -> provider.launchInstances(List.of("a--w0"))).doesNotThrowAnyException();
  }

  @Test
  void failsALaunchThatConflictsOnAResourceQuota() {
    setResponse(409, "{\"reason\": \"Conflict\", \"message\": \"the quota has been modified\"}");

    assertThatIOException().isThrownBy(() -> provider.launchInstances(List.of("a--w0")));
  }

  @Test
  void reportsTheExitOfAWorkerBesideARunningSidecar() throws Exception {
    setResponse(
        200,
        """
        {"items": [{"metadata": {"name": "a--w0"}, "status": {"phase": "Running", "containerStatuses": [
          {"name": "proxy", "state": {"running": {}}},
          {"name": "worker", "state": {"terminated": {"exitCode": 3}}}]}}]}""");
    provider.launchInstances(List.of("a--w0"));
    List<Integer> exitCodes = new ArrayList<>();

    assertThat(provider.listInstances((podName, exitCode) -> exitCodes.add(exitCode))).isEmpty();
    assertThat(exitCodes).containsExactly(3);
  }

  private void setListedContainers(String containers) {
    setResponse(
        200,
        """
        {"items": [{"metadata": {"name": "a--w0"}, "spec": {"containers": [%s]},
                    "status": {"phase": "Running"}}]}"""
            .formatted(containers));
  }

  private void setResponse(int status, String body) {
    server.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(status, body.length());
          exchange.getResponseBody().write(body.getBytes(UTF_8));
          exchange.close();
        });
  }
}
