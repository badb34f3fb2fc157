package dev.headstart.system.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.headstart.broker.server.Broker;
import dev.headstart.cli.credentials.CredentialsGenerator;
import dev.headstart.cli.local.LocalCluster;
import dev.headstart.cli.local.LoopbackPorts;
import dev.headstart.client.ClientConfig;
import dev.headstart.core.Json;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.message.Correction;
import dev.headstart.core.security.Credentials;
import dev.headstart.system.TestCluster;
import dev.headstart.system.http.OpenApiDocument.Operation;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares docs/openapi.yaml with the routes and responses of a cluster with TLS and tokens. */
class OpenApiTest {
  @TempDir static Path directory;
  private static OpenApiDocument document;
  private static Credentials credentials;
  private static TestCluster cluster;
  private static HttpClient client;

  @BeforeAll
  static void startCluster() throws Exception {
    document = new OpenApiDocument();
    CredentialsGenerator generator = new CredentialsGenerator(directory.resolve("credentials"));
    generator.generateCredentials(List.of("127.0.0.1"));
    credentials = generator.getCredentials("broker");
    Files.move(
        generator.addToken("series", "test", null, List.of("m1")),
        credentials.getTokenFile("series"));
    Files.move(
        generator.addToken("metrics", "test", null, List.of()),
        credentials.getTokenFile("metrics"));
    client =
        HttpClient.newBuilder()
            .sslContext(
                ClientConfig.createSslContext(
                    Files.readAllBytes(credentials.getAuthorityCertificate())))
            .build();
    cluster =
        TestCluster.start(
            "openapi",
            TestCluster.createPacedConfig()
                .with("agent.id", "agent-1")
                .with("security.credentials_directory", credentials.directory().toString()));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void listsEveryRegisteredRouteWithItsRole() throws Exception {
    HeadstartConfig config =
        LocalCluster.configureLoopback(HeadstartConfig.DEFAULTS, LoopbackPorts.findFirstPort(3), 3)
            .with("node.data_directory", directory.resolve("broker").toString());
    List<String> documented =
        document.listOperations().stream()
            .map(
                operation ->
                    formatRoute(operation.method(), operation.pathTemplate(), operation.role()))
            .toList();
    try (Broker broker = Broker.start(config, 0)) {
      List<String> registered =
          broker.getRoutes().stream()
              .map(route -> formatRoute(route.method(), route.pathTemplate(), route.role().name()))
              .toList();
      assertThat(registered).containsAll(documented);
      // The dashboard's static files are not part of the API.
      assertThat(registered)
          .filteredOn(route -> !route.matches("GET /(?!v1/).* public"))
          .isSubsetOf(documented);
    }
  }

  @Test
  void answersEveryExampleAsDocumented() throws Exception {
    for (Operation operation : document.listOperations()) {
      for (JsonNode media : operation.definition().path("requestBody").path("content")) {
        document.checkValue(media.get("schema"), media.get("example"));
      }
      // BackupTest runs the operations that need the id of a backup.
      if (!operation.pathTemplate().matches("/v1/admin/(brokers|backups|restores)/.*")) {
        waitForStatus(
            operation, operation.formatExampleTarget(), operation.formatExampleBody(), 200);
      }
    }
    String unusedAddress =
        "{\"host\":\"127.0.0.1\",\"port\":" + LoopbackPorts.findFirstPort(1) + "}";
    for (String id : List.of("putBroker", "drainBroker", "deleteBroker")) {
      Operation operation = document.getOperation(id);
      waitForStatus(
          operation,
          operation.formatExampleTarget(),
          id.equals("putBroker") ? unusedAddress : "",
          200);
    }
  }

  @Test
  void documentsEveryFieldOfACorrection() throws Exception {
    Correction correction =
        new Correction(
            0,
            17,
            5,
            2,
            1L,
            "m1",
            "p9",
            "a1",
            1L,
            "pt",
            Map.of("team", "home"),
            "golo",
            0.5f,
            "m:1",
            1,
            true);

    document.checkValue(
        Json.MAPPER.createObjectNode().put("$ref", "#/components/schemas/Correction"),
        Json.MAPPER.readTree(Json.encode(correction)));
  }

  @Test
  void answersInvalidRequestsAsDocumented() throws Exception {
    Operation putBatch = document.getOperation("putBatch");
    String target = "/v1/producers/other/batches/1";
    waitForStatus(putBatch, target, "{", 400);
    waitForStatus(putBatch, target, " ".repeat(100_000), 413);
    waitForStatus(putBatch, target, "", 200);
    waitForStatus(putBatch, target, putBatch.formatExampleBody(), 409);
    waitForStatus(document.getOperation("getScores"), "/v1/scores?from=0:0", "", 400);
    waitForStatus(document.getOperation("getMatch"), "/v1/matches/unknown", "", 404);
  }

  @Test
  void requiresTheDocumentedToken() throws Exception {
    for (Operation operation : document.listOperations()) {
      if (!operation.role().equals("public")) {
        String target = operation.formatExampleTarget();
        HttpResponse<String> anonymous = sendRequest(operation, target, "", "public");
        assertThat(anonymous.statusCode()).as(target).isEqualTo(401);
        document.checkResponse(operation, anonymous);
        for (String otherRole : List.of("produce", "consume", "series", "metrics")) {
          boolean isPermitted =
              otherRole.equals(operation.role())
                  || (otherRole.equals("consume") && operation.role().matches("series|metrics"));
          if (!isPermitted) {
            assertThat(sendRequest(operation, target, "", otherRole).statusCode())
                .as("%s as %s", target, otherRole)
                .isEqualTo(403);
          }
        }
      }
    }
  }

  /**
   * Repeats the request while its answer is temporary: an election, or output that is not scored
   * yet. No text fails, so there are no corrections.
   */
  private static void waitForStatus(
      Operation operation, String target, String body, int expectedStatus) throws Exception {
    HttpResponse<String> response =
        TestCluster.waitForValue(
            "a final answer from " + target,
            () ->
                Optional.of(sendRequest(operation, target, body, operation.role()))
                    .filter(
                        answer -> !answer.body().isBlank() || target.startsWith("/v1/corrections"))
                    .filter(
                        answer ->
                            answer.statusCode() == expectedStatus
                                || !List.of(404, 429, 503).contains(answer.statusCode())));
    assertThat(response.statusCode())
        .as("%s: %s", target, response.body())
        .isEqualTo(expectedStatus);
    if (!response.body().isBlank()) {
      document.checkResponse(operation, response);
    }
  }

  private static HttpResponse<String> sendRequest(
      Operation operation, String target, String body, String role) throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(cluster.getUrl(0).resolve(target))
            .timeout(TestCluster.TIMEOUT)
            .method(operation.method(), HttpRequest.BodyPublishers.ofString(body));
    if (!role.equals("public")) {
      request.header(
          "Authorization", "Bearer " + Files.readAllLines(credentials.getTokenFile(role)).get(0));
    }
    return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  private static String formatRoute(String method, String pathTemplate, String role) {
    return method + " " + pathTemplate + " " + role.toLowerCase(Locale.ROOT);
  }
}
