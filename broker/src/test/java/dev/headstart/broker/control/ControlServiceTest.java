package dev.headstart.broker.control;

import static dev.headstart.broker.http.TestServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.headstart.broker.BrokerContext;
import dev.headstart.broker.cluster.ClusterService;
import dev.headstart.broker.dispatch.DispatchService;
import dev.headstart.broker.dispatch.Dispatcher;
import dev.headstart.broker.history.HistoryRoutes;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.broker.http.HttpServer;
import dev.headstart.broker.ingress.IngressRoutes;
import dev.headstart.broker.metrics.MetricsRoute;
import dev.headstart.broker.replication.InMemoryReplication;
import dev.headstart.broker.rpc.PeerRpc;
import dev.headstart.broker.rpc.RpcFixtures;
import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.Receipt;
import dev.headstart.broker.shard.RetentionOverride;
import dev.headstart.broker.shard.SettingVersion;
import dev.headstart.broker.shard.ShardFixtures;
import dev.headstart.broker.shard.ShardStatistics;
import dev.headstart.broker.shard.routing.DirectShardReports;
import dev.headstart.broker.shard.routing.ShardRouter;
import dev.headstart.broker.shard.state.LogEntry;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.core.Json;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.AgentCommand;
import dev.headstart.core.control.AgentMessages;
import dev.headstart.core.control.AgentReport;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.LaunchFailures;
import dev.headstart.core.control.LogPosition;
import dev.headstart.core.control.Readiness;
import dev.headstart.core.control.WorkerReport;
import dev.headstart.core.control.WorkerState;
import dev.headstart.core.history.HistoryNote;
import dev.headstart.core.history.NotePage;
import dev.headstart.core.io.ResourceStack;
import dev.headstart.core.membership.ClusterLayout;
import dev.headstart.core.message.Identifiers;
import dev.headstart.core.message.KeyRules;
import dev.headstart.core.message.ShardHash;
import dev.headstart.core.net.Connection;
import dev.headstart.core.net.MessageHandlers;
import dev.headstart.core.net.Transport;
import dev.headstart.replication.GroupId;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import net.jpountz.xxhash.XXHashFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One broker with real sockets, shards and dispatcher, and logs in memory. */
class ControlServiceTest {
  private final ResourceStack resources = new ResourceStack();
  private final HttpRouter router = new HttpRouter();
  private final HttpClient client = HttpClient.newHttpClient();
  private final List<Long> refusedIncarnations = new CopyOnWriteArrayList<>();
  private HttpServer server;
  private Transport transport;
  private PeerRpc rpc;
  private BrokerAddress address;
  private ControlService control;
  private InMemoryReplication replication;
  private ShardRouter shards;
  private volatile ClusterLayout layout = new ClusterLayout(List.of(), List.of());

  @BeforeEach
  void startBroker(@TempDir Path directory) throws Exception {
    HeadstartConfig config =
        HeadstartConfig.DEFAULTS
            .with("cluster.shards", "3")
            .with("node.data_directory", directory.toString())
            .with("admission.ceiling", "10k/s")
            .with("autoscaler.signals.warning_events", "[goal, wicket, try]")
            .with("autoscaler.signals.ignored_events", "[lineout, second_half]")
            .with("admission.refuse_over_capacity", "false")
            .with("limits.max_identifier_size", "280B")
            .with("storage.min_free_disk", "0B");
    transport = resources.add(Transport.createForBroker(config.security(), 1));
    rpc = resources.add(RpcFixtures.startRpc(config, 0));
    RpcFixtures.joinCluster(rpc, "cluster", rpc);
    address = rpc.getAddress();
    PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    BrokerContext context = new BrokerContext(config, rpc, meters);
    replication =
        resources.add(new InMemoryReplication(address, config.cluster().shards(), directory));
    Dispatcher dispatcher = resources.add(DispatchService.start(context, replication::getBrokers));
    shards = resources.add(DirectShardReports.startRouter(context, replication, dispatcher));
    server = resources.add(HttpServer.start(config, 0, router, meters));
    control =
        resources.add(
            ControlService.start(
                context, replication, () -> layout, shards, shards.getClock(), dispatcher, router));
    HistoryRoutes.registerRoutes(router, shards.getHistory(), control::getStatus);
    IngressRoutes.registerRoutes(router, config, shards, control.getIngressGate(), meters);
    resources.add(MetricsRoute.start(router, meters, control::getStatus));
    // Not started: it only adds its gauges.
    resources.add(new ClusterService(config, resources.add(new PeerRpc(config, address)), meters));
    waitUntil(() -> control.getStatus().controller() != null);
  }

  @AfterEach
  void stopBroker() {
    resources.close();
  }

  @Test
  void eventOpensAnAlert() throws Exception {
    assertThat(
            sendRequest("POST", "/v1/events", "{\"match\": 7, \"event\": \"Goal\", \"time_ms\": 5}")
                .statusCode())
        .isEqualTo(200);
    waitUntil(() -> control.getStatus().phase().equals("alert"));

    JsonNode status = getJson("/v1/status");
    assertThat(status.at("/events/0/match").textValue()).isEqualTo("7");
    assertThat(status.at("/matches/0/signals/event").asDouble()).isEqualTo(1);
    assertThat(status.at("/controller/broker_id").isInt()).isTrue();
    assertThat(status.at("/brokers/0/pid").asLong()).isEqualTo(ProcessHandle.current().pid());
  }

  @Test
  void feedFieldsInOtherFormatsDoNotSuppressTheAlert() throws Exception {
    List<String> fields =
        List.of(
            "\"time_ms\": " + System.currentTimeMillis() / 1000,
            "\"time_ms\": \"45+2\"",
            "\"id\": {\"feed\": 4}");
    for (int index = 0; index < fields.size(); index++) {
      String body = "{\"match\": %d, \"event\": \"goal\", %s}".formatted(index, fields.get(index));
      assertThat(sendRequest("POST", "/v1/events", body).statusCode()).isEqualTo(200);
    }
    waitUntil(() -> control.getStatus().matches().size() == fields.size());
    assertThat(control.getStatus().phase()).isEqualTo("alert");
  }

  @Test
  void recordsAnEventIdOnceAndRaisesNoAlertForAStaleEvent() throws Exception {
    String stale =
        "{\"match\": \"old\", \"event\": \"goal\", \"time_ms\": %d}"
            .formatted(System.currentTimeMillis() - 600_000);
    String duplicated = "{\"match\": \"new\", \"event\": \"wicket\", \"id\": 17}";
    String last = "{\"match\": \"last\", \"event\": \"kickoff\"}";
    String retried =
        "{\"match\": \"retried\", \"event\": \"kickoff\", \"headstart_request_id\": -5}";
    String unsigned = retried.replace("-5", Long.toUnsignedString(-5));
    for (String body : List.of(stale, duplicated, duplicated, retried, retried, unsigned, last)) {
      assertThat(sendRequest("POST", "/v1/events", body).statusCode()).isEqualTo(200);
    }
    waitUntil(
        () ->
            control.getStatus().events().stream().anyMatch(event -> event.match().equals("last")));

    assertThat(control.getStatus().events())
        .extracting(event -> event.match())
        .containsExactlyInAnyOrder("old", "new", "retried", "last");
    assertThat(control.getStatus().matches())
        .filteredOn(match -> match.signals().getOrDefault("event", 0.0) > 0)
        .extracting(match -> match.match())
        .containsExactly("new");
  }

  @Test
  void rejectsARequestIdThatIsNo64BitInteger() throws Exception {
    for (String requestId : List.of("0.25", "18446744073709551616", "{}")) {
      String body =
          "{\"match\": \"m1\", \"event\": \"goal\", \"headstart_request_id\": " + requestId + "}";
      assertThat(sendRequest("POST", "/v1/events", body).body())
          .contains("must be a 64-bit integer");
    }
  }

  @Test
  void acceptsAnEventForTheLongestMatchOfAMessage() throws Exception {
    String body = "{\"match\": \"" + "m".repeat(280) + "\", \"event\": \"goal\"}";
    assertThat(sendRequest("POST", "/v1/events", body).statusCode()).isEqualTo(200);
  }

  @Test
  void eventsHaveTheIdentifiersOfMessages() throws Exception {
    for (String fields : List.of("9.0, \"id\": 7.0", "\"9\", \"id\": \"7\"", "\"last\"")) {
      String body = "{\"event\": \"goal\", \"match\": " + fields + "}";
      assertThat(sendRequest("POST", "/v1/events", body).statusCode()).isEqualTo(200);
    }
    waitUntil(
        () ->
            control.getStatus().events().stream().anyMatch(event -> event.match().equals("last")));
    assertThat(control.getStatus().events())
        .extracting(event -> event.match())
        .containsExactlyInAnyOrder("9", "last");

    assertRejected(
        "POST", "/v1/events", "{\"event\": \"goal\", \"match\": true}", "a string or a number");
    assertRejected(
        "POST",
        "/v1/events",
        "{\"event\": \"goal\", \"match\": \"" + "é".repeat(141) + "\"}",
        "280 bytes");
  }

  @Test
  void unpairedSurrogatesAreRefusedOnEveryRoute() throws Exception {
    for (String fields : List.of("", "\"m1\", \"player\": ", "\"m1\", \"id\": ")) {
      String body = "{\"event\": \"goal\", \"match\": " + fields + "\"Final \\ud83c\"}";
      assertRejected("POST", "/v1/events", body, "unpaired surrogate");
    }
    assertRejected(
        "PUT",
        "/v1/settings/schedule",
        "fixtures: [{match: \"\\ud83c\", kickoff: 2027-05-29T20:00Z}]",
        "unpaired surrogate");
    assertRejected(
        "PUT",
        "/v1/settings/calibration",
        "{\"autoscaler\": \"policy: \\ud83c\"}",
        "unpaired surrogate");
  }

  @Test
  void historyReturnsASampleWhoseNoteStartedLongBefore() throws Exception {
    long afterMs = shards.getHistory().getTimeMs() - 60_000;
    HistoryNote.Sample sample = HistoryNote.Sample.of(control.getStatus(), afterMs + 1);
    shards
        .getHistory()
        .addNotes(
            List.of(
                new HistoryNote(
                    afterMs - 5000, 7, List.of(), sample, List.of(), List.of(), /* run= */ null)))
        .join();

    assertThat(getJson("/v1/history?after_ms=" + afterMs).at("/samples/0/time_ms").asLong())
        .isEqualTo(afterMs + 1);
  }

  @Test
  void historyReadsARecordOfAnySizeInAPageOfItsOwn() {
    for (int brokerId = 7; brokerId < 9; brokerId++) {
      ClusterStatus.Event event = new ClusterStatus.Event(1, "m".repeat(1000), "goal", null);
      HistoryNote note =
          new HistoryNote(
              1,
              brokerId,
              List.of(),
              null,
              Collections.nCopies(17_000, event),
              List.of(),
              /* run= */ null);
      shards.getHistory().addNotes(List.of(note)).join();
    }

    long toMs = Long.MAX_VALUE;
    NotePage first = shards.getHistory().readNotes(0, toMs, 0).join();
    NotePage second = shards.getHistory().readNotes(0, toMs, first.next()).join();
    assertThat(first.notes()).extracting(HistoryNote::brokerId).contains(7).doesNotContain(8);
    assertThat(second.notes()).extracting(HistoryNote::brokerId).contains(8);
  }

  @Test
  void retryOfABatchThatRelease01SplitByAnUnnormalizedKeyAddsNothing() throws Exception {
    int shardCount = shards.getShardCount();
    String match =
        IntStream.range(0, 100)
            .mapToObj(index -> "Mu\u0308nchen " + index)
            .filter(
                name ->
                    ShardHash.getShard(name, "p", shardCount)
                        != ShardHash.getShard(Identifiers.normalize(name), "p", shardCount))
            .findFirst()
            .orElseThrow();
    String body = "{\"match\": \"" + match + "\", \"player\": \"p\", \"text\": \"a\"}";
    saveAsEarlierRelease(body, match, "p");

    assertThat(sendRequest("PUT", "/v1/producers/p/batches/1", body).statusCode()).isEqualTo(410);
    assertThat(countAdmittedMessages()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void retryOfABatchThatRelease04SplitByAnExponentAddsNothing(int digit) throws Exception {
    String player = digit + ".0E7";
    String body = "{\"match\": \"m1\", \"player\": " + player + ", \"text\": \"a\"}";
    saveAsEarlierRelease(body, "m1", player);

    assertThat(sendRequest("PUT", "/v1/producers/p/batches/1", body).statusCode()).isEqualTo(200);
    assertThat(countAdmittedMessages()).isEqualTo(1);
  }

  private void saveAsEarlierRelease(String body, String match, String player) {
    byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
    BatchId batch =
        new BatchId(
            "p", 1, XXHashFactory.fastestInstance().hash64().hash(bytes, 0, bytes.length, 0));
    shards.register(new BatchAttempt(batch, BatchAttempt.NO_AGE, KeyRules.NORMALIZED)).join();
    shards
        .append(
            batch,
            Receipt.NONE,
            ShardFixtures.encodeBlock(
                ShardHash.getShard(match, player, shards.getShardCount()),
                List.of(new ShardFixtures.Message(match, player, "a"))))
        .join();
  }

  private long countAdmittedMessages() {
    return shards.getStatistics().stream().mapToLong(ShardStatistics::admittedCount).sum();
  }

  @Test
  void removedBrokerSendsProducersElsewhere() throws Exception {
    replication.leaveCluster();
    HttpResponse<String> response =
        sendRequest("PUT", "/v1/producers/p/batches/1", "{\"match\": \"m1\", \"text\": \"a\"}");
    assertThat(response.statusCode()).isEqualTo(503);
    assertThat(response.body()).contains("not a member");
  }

  @Test
  void invalidRequestsNameTheirCause() throws Exception {
    assertRejected("POST", "/v1/events", "{\"event\": \"goal\"}", "match");
    assertRejected("POST", "/v1/events", "{\"match\": \"m1\", \"event\": \"corner\"}", "red_card");
    assertRejected(
        "PUT", "/v1/settings/calibration", "{\"autoscaler\": \"min_ramp: 12s\"}", "lacks [try]");
    assertRejected(
        "PUT",
        "/v1/settings/calibration",
        "{\"autoscaler\": \"signals: {warning_events: [try]}\"}",
        "ignored_events lacks [lineout, second_half]");
    assertRejected(
        "PUT", "/v1/settings/pin", "{\"workers\": 1.5, \"duration\": \"1h\"}", "whole number");
    assertRejected(
        "POST",
        "/v1/events",
        "{\"match\": \"" + "m".repeat(300) + "\", \"event\": \"goal\"}",
        "exceeds limits.max_identifier_size of 280 bytes");
    assertRejected("PUT", "/v1/settings/ceiling", "{\"ceiling\": 0}", "between");
    assertRejected("PUT", "/v1/settings/retention", "{\"retention\": 5}", "duration");
    assertRejected(
        "PUT", "/v1/settings/pin", "{\"workers\": 5000, \"duration\": \"1h\"}", "max_workers");
    assertRejected("PUT", "/v1/settings/pin", "{\"workers\": 5}", "duration");
    assertRejected(
        "PUT",
        "/v1/settings/schedule",
        "fixtures:\n  - match: m1\n    kick_off: today\n",
        "line 2: fixtures.kickoff is required");
    assertRejected("GET", "/v1/decisions?limit=-1", "", "limit");
    assertRejected("GET", "/v1/history?since=5", "", "after_ms");
  }

  @Test
  void agentIsCommandedAndTheShortfallIsReported() throws Exception {
    List<AgentCommand> commands = startAgent(1);
    waitUntil(() -> commands.stream().anyMatch(command -> command.workers().size() == 4));
    waitUntil(
        () ->
            control
                .getStatus()
                .warnings()
                .toString()
                .contains("cannot reach its ceiling of 10,000/s"));

    JsonNode decision = getJson("/v1/decisions").at("/decisions/0");
    assertThat(decision.at("/actions/launch").asInt()).isEqualTo(4);
    assertThat(decision.at("/inputs/ceiling").asInt()).isEqualTo(10_000);
    assertThat(decision.get("limits").toString()).contains("cold_slots");
    assertThat(decision.get("reason").asText()).isNotBlank();
  }

  @Test
  void secondAgentWithTheSameIdIsReportedAndGetsNoCommand() throws Exception {
    List<AgentCommand> firstCommands = startAgent(1);
    waitUntil(() -> !firstCommands.isEmpty());

    List<AgentCommand> secondCommands = startAgent(2);
    waitUntil(
        () -> control.getStatus().warnings().toString().contains("Two agents have the id a1"));

    waitUntil(() -> refusedIncarnations.contains(2L));
    assertThat(refusedIncarnations).containsOnly(2L);
    assertThat(secondCommands).isEmpty();
    assertThat(control.countReachableAgents()).isOne();
  }

  @Test
  void controllerOfAnotherClusterDoesNotSetTheCeiling(@TempDir Path directory) throws Exception {
    startForeignBroker(directory);

    for (int attempt = 0; attempt < 1000; attempt++) {
      assertThat(control.getStatus().ceiling()).isEqualTo(10_000);
      Thread.sleep(2);
    }
  }

  @Test
  void eventOfAnotherClusterIsNotAcknowledged(@TempDir Path directory) throws Exception {
    server = startForeignBroker(directory);

    assertThat(
            sendRequest("POST", "/v1/events", "{\"match\": 7, \"event\": \"goal\"}").statusCode())
        .isEqualTo(503);
    assertThat(control.getStatus().events()).isEmpty();
  }

  @Test
  void settingsChangeAndReset() throws Exception {
    JsonNode configured = parseResponse(sendRequest("DELETE", "/v1/settings/retention", ""));
    sendRequest("PUT", "/v1/settings/ceiling", "{\"ceiling\": \"5k/s\"}");
    sendRequest("PUT", "/v1/settings/pin", "{\"workers\": 3, \"duration\": \"1h\"}");
    sendRequest(
        "PUT",
        "/v1/settings/schedule",
        "{\"fixtures\": [{\"match\": \"m1\", \"kickoff\": \"2027-05-29T20:00+02:00\"}]}");
    JsonNode changed =
        parseResponse(sendRequest("PUT", "/v1/settings/retention", "{\"retention\": \"1h\"}"));

    assertThat(changed.get("ceiling").asInt()).isEqualTo(5000);
    assertThat(changed.get("retention_ms").asInt()).isEqualTo(3_600_000);
    assertThat(changed.at("/pin/workers").asInt()).isEqualTo(3);
    assertThat(changed.at("/fixtures/0/kickoff").asText()).isEqualTo("2027-05-29T18:00:00Z");

    for (String name : List.of("ceiling", "pin", "schedule")) {
      sendRequest("DELETE", "/v1/settings/" + name, "");
    }
    assertThat(parseResponse(sendRequest("DELETE", "/v1/settings/retention", "")))
        .isEqualTo(configured);
  }

  @Test
  void retentionIsReadBackAtOnce() throws Exception {
    for (int hours = 1; hours <= 5; hours++) {
      sendRequest("PUT", "/v1/settings/retention", "{\"retention\": \"" + hours + "h\"}");

      assertThat(getJson("/v1/settings").get("retention_ms").asLong())
          .isEqualTo(TimeUnit.HOURS.toMillis(hours));
    }
  }

  @Test
  void unversionedRetentionOfOneShardBecomesTheClusterWideValueIfItIsTheLongest() throws Exception {
    long retentionMs = TimeUnit.DAYS.toMillis(30);
    ShardCommand command =
        new ShardCommand.SetRetention(new RetentionOverride(retentionMs, SettingVersion.INITIAL));
    LogEntry entry =
        new LogEntry(
            0, 0, 0, LogEntry.Settings.from(HeadstartConfig.DEFAULTS.storage()), List.of(command));

    replication.getGroup(GroupId.ofShard(1)).append(entry.encode(), Duration.ZERO).join();

    waitUntil(
        () ->
            shards.getStatistics().stream()
                    .filter(shard -> shard.retention().retentionMs() == retentionMs)
                    .count()
                == shards.getShardCount());
    assertThat(getJson("/v1/settings").get("retention_ms").asLong()).isEqualTo(retentionMs);
  }

  @Test
  void loweredCeilingRefusesBatchesThatTheDetectorsStillSee() throws Exception {
    HttpResponse<String> refused = exceedCeiling();

    assertThat(refused.statusCode()).isEqualTo(429);
    assertThat(refused.body()).contains("\"reason\":\"ceiling\"");
    waitUntil(
        () -> control.getStatus().matches().stream().anyMatch(match -> match.match().equals("m2")));
  }

  @Test
  void metricsIncludeEverySeriesThatTheAlertRulesUse() throws Exception {
    exceedCeiling();
    List<String> names =
        Pattern.compile("headstart_\\w+")
            .matcher(Files.readString(Path.of("../deploy/prometheus/alerts.yaml")))
            .results()
            .map(MatchResult::group)
            .toList();

    assertThat(names).isNotEmpty();
    assertThat(sendRequest("GET", "/metrics", "").body())
        .contains(names)
        .contains("headstart_cluster_ceiling 1.0");
  }

  /** Starts a control plane of another cluster, which sends every message to this broker. */
  private HttpServer startForeignBroker(Path directory) throws IOException {
    HeadstartConfig config =
        HeadstartConfig.DEFAULTS.with("node.data_directory", directory.toString());
    PeerRpc foreignRpc = resources.add(RpcFixtures.startRpc(config, 1));
    RpcFixtures.joinCluster(foreignRpc, "foreign", rpc);
    BrokerContext context =
        new BrokerContext(
            config, foreignRpc, new PrometheusMeterRegistry(PrometheusConfig.DEFAULT));
    InMemoryReplication replication = resources.add(new InMemoryReplication(address, 1, directory));
    Dispatcher dispatcher = resources.add(DispatchService.start(context, replication::getBrokers));
    ShardRouter shards =
        resources.add(DirectShardReports.startRouter(context, replication, dispatcher));
    HttpRouter routes = new HttpRouter();
    resources.add(
        ControlService.start(
            context, replication, () -> layout, shards, shards.getClock(), dispatcher, routes));
    return resources.add(HttpServer.start(config, 0, routes, context.meters()));
  }

  /** Starts an agent with four slots that accepts every command, and returns those commands. */
  @SuppressWarnings("FutureReturnValueIgnored") // Closing the transport cancels the reports.
  private List<AgentCommand> startAgent(long incarnation) {
    List<AgentCommand> commands = new CopyOnWriteArrayList<>();
    MessageHandlers handlers = new MessageHandlers();
    handlers.onJsonMessage(
        AgentMessages.AGENT_COMMAND,
        AgentCommand.class,
        (sender, command) -> commands.add(command));
    handlers.onMessage(
        AgentMessages.AGENT_REFUSAL, (sender, payload) -> refusedIncarnations.add(incarnation));
    Connection connection =
        transport.connect(address.host(), address.getInternalPort(), handlers).join();
    transport
        .getTimer()
        .scheduleAtFixedRate(
            () -> {
              AgentCommand last =
                  commands.isEmpty()
                      ? new AgentCommand(0, LogPosition.ORIGIN, List.of(), List.of())
                      : commands.get(commands.size() - 1);
              List<WorkerReport> workers =
                  last.workers().stream()
                      .map(
                          intent ->
                              new WorkerReport(
                                  intent.workerId(), WorkerState.STARTING, false, false))
                      .toList();
              connection.sendJson(
                  AgentMessages.AGENT_REPORT,
                  new AgentReport(
                      "a1",
                      "a1",
                      incarnation,
                      System.nanoTime(),
                      4,
                      last.epoch(),
                      last.position(),
                      0,
                      LaunchFailures.NONE,
                      workers));
            },
            0,
            50,
            TimeUnit.MILLISECONDS);
    return commands;
  }

  private void assertRejected(String method, String path, String body, String expectedText)
      throws Exception {
    HttpResponse<String> response = sendRequest(method, path, body);
    assertThat(response.statusCode()).as(body).isEqualTo(400);
    assertThat(response.body()).contains(expectedText);
  }

  private HttpResponse<String> sendRequest(String method, String path, String body)
      throws Exception {
    return client.send(
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.getPort() + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private HttpResponse<String> exceedCeiling() throws Exception {
    sendRequest("PUT", "/v1/settings/ceiling", "{\"ceiling\": 1}");
    waitUntil(() -> control.getStatus().ceiling() == 1);
    sendRequest(
        "PUT", "/v1/producers/p/batches/1", "{\"match\": \"m1\", \"text\": \"a\"}\n".repeat(1000));
    return sendRequest(
        "PUT", "/v1/producers/p/batches/2", "{\"match\": \"m2\", \"text\": \"a\"}\n".repeat(1000));
  }

  private JsonNode getJson(String path) throws Exception {
    return parseResponse(sendRequest("GET", path, ""));
  }

  private static JsonNode parseResponse(HttpResponse<String> response) throws IOException {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return Json.MAPPER.readTree(response.body());
  }

  @Test
  void statusNamesContainersOfAnUpgradedClusterThatShareAKernel() {
    List<String> machineIds =
        List.of("a/" + new UUID(0, 1), "b/" + new UUID(0, 2), "c/" + new UUID(0, 1));
    List<Integer> ids = List.of(0, 1, 2);
    layout =
        new ClusterLayout(
            ids.stream()
                .map(
                    id ->
                        new ClusterLayout.BrokerView(
                            id,
                            "host",
                            1,
                            machineIds.get(id),
                            false,
                            true,
                            0,
                            true,
                            null,
                            List.of(),
                            null,
                            null))
                .toList(),
            List.of(
                new ClusterLayout.GroupView(
                    "shard-1",
                    0,
                    1,
                    0,
                    null,
                    ids.stream().map(id -> new ClusterLayout.ReplicaView(id, 0, null)).toList(),
                    false)));
    assertThat(control.getStatus().readiness().reasons())
        .filteredOn(reason -> reason.code() == Readiness.Code.SHARED_MACHINE)
        .singleElement()
        .satisfies(reason -> assertThat(reason.message()).startsWith("Brokers 0 and 2 "));
  }

  @Test
  void statusNamesAReplicaThatIsNotCaughtUp() {
    layout =
        new ClusterLayout(
            List.of(
                new ClusterLayout.BrokerView(
                    0, "host", 1, "machine", false, true, 0, true, null, List.of(), null, null)),
            List.of(
                new ClusterLayout.GroupView(
                    "shard-1",
                    0,
                    1,
                    0,
                    null,
                    List.of(new ClusterLayout.ReplicaView(0, 0, "its disk has failed")),
                    false)));
    assertThat(control.getStatus().readiness().reasons())
        .contains(
            new Readiness.Reason(
                Readiness.Code.REPLICA_BEHIND,
                "The replica of shard-1 on broker 0 is not caught up: its disk has failed."));
  }

  @Test
  void eventWithinTheCalibratedMaxLeadIsNotStale() throws Exception {
    applyCalibration("max_lead: 150s");
    String body =
        "{\"match\": \"m1\", \"event\": \"goal\", \"time_ms\": %d}"
            .formatted(System.currentTimeMillis() - 100_000);

    assertThat(parseResponse(sendRequest("POST", "/v1/events", body)).path("stale").asBoolean())
        .as("stale")
        .isFalse();
  }

  @Test
  void acceptsAnEventNameThatOnlyTheCalibrationLists() throws Exception {
    applyCalibration("");

    HttpResponse<String> response =
        sendRequest("POST", "/v1/events", "{\"match\": \"m1\", \"event\": \"corner\"}");
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
  }

  @Test
  void statusNamesTheCalibratedPolicy() throws Exception {
    applyCalibration("policy: feedback");

    waitUntil(() -> control.getStatus().policy().equals("feedback"));
  }

  /** Applies the YAML line {@code setting}, and adds the warning event {@code corner}. */
  private void applyCalibration(String setting) throws Exception {
    String section =
        setting
            + "\nsignals: {warning_events: [goal, wicket, try, corner], "
            + "ignored_events: [lineout, second_half]}";
    String body = Json.MAPPER.writeValueAsString(Map.of("autoscaler", section));
    parseResponse(sendRequest("PUT", "/v1/settings/calibration", body));
  }
}
