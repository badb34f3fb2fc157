package dev.headstart.system.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import dev.headstart.broker.http.AccessRole;
import dev.headstart.broker.http.Route;
import dev.headstart.broker.server.Broker;
import dev.headstart.cli.client.ClientOptions;
import dev.headstart.cli.credentials.CredentialsGenerator;
import dev.headstart.cli.local.LocalCluster;
import dev.headstart.cli.local.LoopbackPorts;
import dev.headstart.cli.local.NodeProcess;
import dev.headstart.client.ClientConfig;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.ScoreConsumer;
import dev.headstart.client.ScoredMessage;
import dev.headstart.client.Subscription;
import dev.headstart.core.Json;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.TenantStatus;
import dev.headstart.system.CommandProcess;
import dev.headstart.system.TestCluster;
import dev.headstart.system.http.OpenApiDocument.Operation;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A secured cluster with the tenants sky and rival. Every name and text of rival contains "rival".
 */
@Tag("long")
class TenantIsolationTest {
  private static final List<String> ROLES =
      List.of("produce", "consume", "series", "metrics", "admin");
  private static final String SECTION =
      "{sky: {match_prefix: sky-, ceiling: 2000/s}, rival: {match_prefix: rival-}}";
  private static final int MESSAGE_COUNT = 40;

  @TempDir static Path directory;
  @AutoClose static TestCluster cluster;
  private static CredentialsGenerator generator;
  private static HttpClient client;
  private static long startMs;

  @BeforeAll
  static void startCluster() throws Exception {
    generator = new CredentialsGenerator(directory);
    generator.generateCredentials(List.of("127.0.0.1"));
    for (String role : ROLES) {
      for (String tenant : List.of("sky", "rival", "default", "absent")) {
        generator.addToken(role, tenant, tenant, List.of());
      }
    }
    client =
        HttpClient.newBuilder()
            .sslContext(
                ClientConfig.createSslContext(
                    Files.readAllBytes(
                        generator.getCredentials("broker").getAuthorityCertificate())))
            .build();
    cluster =
        TestCluster.start(
            "tenants",
            TestCluster.createPacedConfig()
                .with("tenants", SECTION)
                .with("limits.max_consumers", "8")
                .with("security.credentials_directory", directory.resolve("broker").toString()));
    startMs = System.currentTimeMillis();
    // All tenants use the same producer id and sequence.
    for (String tenant : List.of("rival", "sky", "default")) {
      String lines =
          IntStream.range(0, MESSAGE_COUNT)
              .mapToObj(
                  index ->
                      "{\"match\":\"%s-%d\",\"player\":\"%s-p%d\",\"text\":\"%s goal\"}\n"
                          .formatted(tenant, index % 4, tenant, index, tenant))
              .collect(Collectors.joining());
      requireStatus(200, "produce-" + tenant, "PUT", "/v1/producers/shared/batches/1", lines);
      requireStatus(
          200,
          "produce-" + tenant,
          "POST",
          "/v1/events",
          "{\"match\":\"%s-1\",\"event\":\"goal\",\"headstart_request_id\":7}".formatted(tenant));
    }
    requireStatus(
        200,
        "admin",
        "PUT",
        "/v1/settings/schedule",
        "{\"fixtures\":[{\"match\":\"rival-9\",\"kickoff\":\"2099-05-29T20:00Z\",\"duration\":\"3h\"}]}");
    TestCluster.waitUntil(
        "all messages are scored",
        () -> readLines("admin", "/v1/scores?follow=false").size() >= 3 * MESSAGE_COUNT);
    TestCluster.waitUntil(
        "the history has the alerts",
        () -> requireStatus(200, "admin", "GET", "/v1/history", "").body().contains("rival-1"));
  }

  @Test
  void noRouteDisclosesAnotherTenantToAnyKindOfToken() throws Exception {
    OpenApiDocument document = new OpenApiDocument();
    for (Route route : listRoutes()) {
      if (route.role() == AccessRole.PUBLIC) {
        continue;
      }
      Operation operation =
          document.listOperations().stream()
              .filter(
                  candidate ->
                      candidate.method().equals(route.method())
                          && candidate.pathTemplate().equals(route.pathTemplate()))
              .findAny()
              .orElseThrow();
      assertThat(route.acceptsTenants() && route.role() == AccessRole.ADMIN).isFalse();
      for (String role : ROLES) {
        String required = route.role().name().toLowerCase(Locale.ROOT);
        boolean isPermitted =
            route.acceptsTenants()
                && (role.equals(required)
                    || role.equals("admin")
                    || (role.equals("consume") && required.matches("series|metrics")));
        assertThat(sendExample(operation, role + "-absent", "sky-1").statusCode()).isEqualTo(403);
        for (String tenant : List.of("sky", "default")) {
          String description =
              "%s %s as %s of %s".formatted(route.method(), route.pathTemplate(), role, tenant);
          HttpResponse<String> own = sendExample(operation, role + "-" + tenant, tenant + "-1");
          assertThat(own.statusCode())
              .as(description + ": " + own.body())
              .isEqualTo(isPermitted ? 200 : 403);
          assertThat(own.headers() + own.body())
              .as(description)
              .doesNotContainPattern("(?i)\\brival");
          if (!own.body().isBlank()) {
            document.checkResponse(operation, own);
          }
          if ((operation.formatExampleTarget() + operation.formatExampleBody()).contains("m1")) {
            HttpResponse<String> foreign = sendExample(operation, role + "-" + tenant, "rival-1");
            assertThat(foreign.statusCode()).as(description).isEqualTo(403);
            assertThat(foreign.body())
                .as(description)
                .doesNotContain("rival")
                .isEqualTo(sendExample(operation, role + "-" + tenant, "rival-absent").body());
          }
        }
      }
    }
  }

  @Test
  void eachTenantHasItsOwnIdempotencyKeys() throws Exception {
    // Bodies without a valid message differ in their bytes, and change no other test's records.
    assertThat(postWithKey("produce-sky", "[]")).isEqualTo(200);
    assertThat(postWithKey("produce-rival", "[ ]")).isEqualTo(200);
    assertThat(postWithKey("produce-default", "")).isEqualTo(200);

    assertThat(postWithKey("admin-sky", "[ ]")).isEqualTo(409);
    assertThat(postWithKey("admin", "[]")).isEqualTo(409);
  }

  private static int postWithKey(String tokenName, String body) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(
                createRequest(0, tokenName, "POST", "/v1/messages", body), (name, value) -> true)
            .header("Idempotency-Key", "shared")
            .build();
    return TestCluster.waitForValue(
        "a final answer",
        () ->
            Optional.of(client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
                .filter(status -> status != 503));
  }

  @Test
  void aTenantsStatusHasNoFigureOfTheCluster() throws Exception {
    ClusterStatus status =
        Json.decode(
            requireStatus(200, "consume-sky", "GET", "/v1/status", "").body().getBytes(UTF_8),
            ClusterStatus.class);

    assertThat(status.ceiling()).isEqualTo(2000);
    assertThat(status.events())
        .extracting(ClusterStatus.Event::match)
        .contains("sky-1")
        .allMatch(match -> match.startsWith("sky-"));
    assertThat(status.tenants()).extracting(TenantStatus::tenant).containsExactly("sky");
    assertThat(
            List.of(
                status.workers().hot(),
                (int) status.cost().coreSeconds(),
                (int) status.load().capacity()))
        .containsOnly(0);
    assertThat(requireStatus(200, "metrics-sky", "GET", "/metrics", "").body().lines())
        .allMatch(line -> line.startsWith("#") || line.contains("{tenant=\"sky\"}"));
    assertThat(requireStatus(200, "admin", "GET", "/metrics", "").body())
        .contains("headstart_tenant_offered_rate{tenant=\"rival\"}");
  }

  @Test
  void theJavaClientReadsOnlyItsTenantsRecordsAndMatches() throws Exception {
    List<ScoredMessage> messages = new ArrayList<>();
    try (HeadstartClient tenant =
            HeadstartClient.connect(
                ClientOptions.addCredentials(
                    ClientConfig.of(List.of(cluster.getUrl(0))),
                    generator.getCredentials("consume-rival")));
        ScoreConsumer consumer =
            tenant.openConsumer(Subscription.startFrom("earliest").withFollow(false))) {
      while (!consumer.isFinished()) {
        messages.addAll(consumer.pollMessages());
      }
    }

    assertThat(messages)
        .hasSize(MESSAGE_COUNT)
        .allMatch(message -> message.match().startsWith("rival-"));
    assertThat(readLines("consume-rival", "/v1/matches?limit=3").get(0).toString())
        .isEqualTo(
            "{\"matches\":[{\"match\":\"rival-0\"},{\"match\":\"rival-1\"},{\"match\":\"rival-2\"}],\"next\":\"rival-2\"}");
    assertThat(readLines("consume-rival", "/v1/matches?after=rival-2").get(0).toString())
        .isEqualTo("{\"matches\":[{\"match\":\"rival-3\"}]}");
  }

  @Test
  void aBatchWithOneForeignMatchSavesNothingAndNamesTheLine() throws Exception {
    String own = "{\"match\":\"sky-1\",\"text\":\"a\"}\n";

    assertThat(
            requireStatus(
                    403,
                    "produce-sky",
                    "PUT",
                    "/v1/producers/mixed/batches/1",
                    own + own.replace("sky", "rival"))
                .body())
        .contains("\"lines\":[2]");
    requireStatus(200, "produce-sky", "PUT", "/v1/producers/mixed/batches/1", own);
    requireStatus(400, "produce-default", "PUT", "/v1/producers/rival%00shared/batches/2", "");
  }

  @Test
  void oneTenantsStreamsLeaveRoomForAnother() throws Exception {
    List<HttpResponse<InputStream>> streams = new ArrayList<>();
    try {
      for (String tenant : List.of("sky", "sky", "sky", "sky", "sky", "rival", "rival")) {
        streams.add(
            client.send(
                createRequest(2, "consume-" + tenant, "GET", "/v1/scores?from=latest", ""),
                HttpResponse.BodyHandlers.ofInputStream()));
      }

      assertThat(streams)
          .extracting(HttpResponse::statusCode)
          .containsExactly(200, 200, 200, 200, 503, 200, 200);
    } finally {
      for (HttpResponse<InputStream> stream : streams) {
        stream.body().close();
      }
    }
  }

  @Test
  void usageAddsUpToTheReportAfterAFailoverAndARemoval() throws Exception {
    try {
      Path file =
          Files.writeString(
              directory.resolve("tenants.yaml"), "tenants: {sky: {match_prefix: sky-}}");
      assertThat(runCommand("admin", "settings", "tenants", file.toString()))
          .contains("sky  prefix \"sky-\"");
      for (NodeProcess broker : cluster.getNodes().getBrokers()) {
        NodeProcess.stopAll(List.of(broker), TestCluster.TIMEOUT);
        cluster.startStoppedNodes();
      }
      requireStatus(403, "consume-rival", "GET", "/v1/scores?follow=false", "");
      assertThat(readLines("consume-default", "/v1/scores?follow=false").toString())
          .contains("default-1")
          .doesNotContain("rival");

      long toMs = System.currentTimeMillis();
      List<JsonNode> usages =
          TestCluster.waitForValue(
              "the range is final",
              () ->
                  Optional.of(readLines("admin", "/v1/usage?from_ms=" + startMs + "&to_ms=" + toMs))
                      .filter(lines -> lines.get(0).get("to_ms").asLong() >= toMs));
      Path reportFile = directory.resolve("report.json");
      runCommand("admin", "report", "--from=" + startMs, "--to=" + toMs, "--report=" + reportFile);
      JsonNode report = Json.MAPPER.readTree(reportFile.toFile());

      assertThat(usages)
          .filteredOn(usage -> usage.get("tenant").asText().equals("rival"))
          .singleElement()
          .satisfies(usage -> assertThat(usage.get("accepted").asInt()).isEqualTo(MESSAGE_COUNT));
      assertThat(usages.stream().mapToInt(usage -> usage.get("accepted").asInt()).sum())
          .isEqualTo(readLines("admin", "/v1/scores?follow=false").size());
      assertThat(usages.stream().mapToDouble(usage -> usage.get("core_seconds").asDouble()).sum())
          .isPositive()
          .isCloseTo(report.at("/cost/core_seconds").asDouble(), within(1e-6));
      assertThat(report.get("tenants")).hasSameSizeAs(usages);
      String[] arguments = {"report", "--from=" + startMs, "--to=" + toMs, "--tenant=sky"};
      assertThat(runCommand("consume-sky", arguments))
          .contains("Match sky-1", "Tenant sky")
          .doesNotContain("rival", "default")
          .isEqualTo(runCommand("admin", arguments));
    } finally {
      requireStatus(200, "admin", "DELETE", "/v1/settings/tenants", "");
    }
  }

  private static List<Route> listRoutes() throws Exception {
    HeadstartConfig config =
        LocalCluster.configureLoopback(HeadstartConfig.DEFAULTS, LoopbackPorts.findFirstPort(3), 3)
            .with("node.data_directory", directory.resolve("route-table").toString());
    try (Broker broker = Broker.start(config, 0)) {
      return broker.getRoutes();
    }
  }

  private static String runCommand(String tokenName, String... arguments) throws Exception {
    List<String> all = new ArrayList<>(List.of(arguments));
    all.addAll(
        List.of("--url=" + cluster.getUrl(0), "--credentials=" + directory.resolve(tokenName)));
    try (CommandProcess command =
        CommandProcess.start(
            Files.createTempFile(directory, "command", ".log"), all.toArray(String[]::new))) {
      // A restart can leave the verdict unknown, which exits with 1.
      assertThat(command.waitForExit()).as(command.readOutput()).isLessThan(2);
      return command.readOutput();
    }
  }

  /** Sends the documented example, with {@code match} in place of the example's match. */
  private static HttpResponse<String> sendExample(
      Operation operation, String tokenName, String match) throws Exception {
    return sendRequest(
        tokenName,
        operation.method(),
        operation.formatExampleTarget().replace("m1", match),
        operation.formatExampleBody().replace("m1", match));
  }

  private static List<JsonNode> readLines(String tokenName, String target) throws Exception {
    return Json.MAPPER
        .readerFor(JsonNode.class)
        .<JsonNode>readValues(requireStatus(200, tokenName, "GET", target, "").body())
        .readAll();
  }

  private static HttpResponse<String> requireStatus(
      int expectedStatus, String tokenName, String method, String target, String body)
      throws Exception {
    HttpResponse<String> response = sendRequest(tokenName, method, target, body);
    assertThat(response.statusCode())
        .as("%s: %s", target, response.body())
        .isEqualTo(expectedStatus);
    return response;
  }

  private static HttpResponse<String> sendRequest(
      String tokenName, String method, String target, String body) throws Exception {
    return TestCluster.waitForValue(
        "a final answer from " + target,
        () ->
            Optional.of(
                    client.send(
                        createRequest(0, tokenName, method, target, body),
                        HttpResponse.BodyHandlers.ofString()))
                .filter(response -> response.statusCode() != 429 && response.statusCode() != 503));
  }

  private static HttpRequest createRequest(
      int brokerId, String tokenName, String method, String target, String body) {
    return HttpRequest.newBuilder(cluster.getUrl(brokerId).resolve(target))
        .timeout(TestCluster.TIMEOUT)
        .header(
            "Authorization",
            "Bearer " + generator.getCredentials(tokenName).readToken(tokenName.split("-", 2)[0]))
        .method(method, HttpRequest.BodyPublishers.ofString(body))
        .build();
  }
}
