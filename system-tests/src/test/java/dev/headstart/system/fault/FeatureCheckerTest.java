package dev.headstart.system.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.headstart.core.Json;
import dev.headstart.scorer.Scorers;
import dev.headstart.system.fault.BatchFormat.Route;
import dev.headstart.system.fault.History.Body;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Gives the checkers of each {@link Feature} a correct record, and then one with a planted bug. */
class FeatureCheckerTest {
  private static final long RECEIVED_MS = 7000;
  private static final BatchContent CONTENT =
      new BatchContent(
          0,
          BatchContent.KEY_COUNT,
          0,
          "",
          "fault:UNTIL 1 good",
          new BatchFormat(Route.KEYED, true, true, RecordedTenant.DEFAULT));

  /** Message N has key N, so these belong to m2 and m3. */
  private static final int SECOND_TENANT_INDEX = BatchContent.PLAYER_COUNT;

  private static final int DEFAULT_TENANT_INDEX = 2 * BatchContent.PLAYER_COUNT;

  private final Batch batch = new Batch(CONTENT, 0, 0);
  private final Violations violations = new Violations();
  private final RecordTotals totals = new RecordTotals();
  private final CorrectionChecker corrections = new CorrectionChecker(0, violations);
  private final UsageChecker usage = new UsageChecker(violations);
  private final List<Consumer<OutputRecord>> listeners =
      new ArrayList<>(List.of(totals::addRecord, corrections::addRecord));
  private final ShardOutput output =
      new ShardOutput(
          0,
          Map.of(0, batch),
          record -> listeners.forEach(listener -> listener.accept(record)),
          null,
          violations);

  @ParameterizedTest
  @ValueSource(strings = {"tags", "lang"})
  void detectsADroppedField(String field) {
    int index =
        IntStream.range(1, CONTENT.messageCount())
            .filter(candidate -> createRecord(candidate).has(field))
            .findFirst()
            .orElseThrow();
    appendRecord(output, createRecord(index).without(field));
    assertViolations(Promise.NO_UNEXPECTED_RECORD);
  }

  @Test
  void detectsAScoreOfAnotherText() {
    appendRecord(output, createRecord(1).put("score", 0.123).put("key_score", 0.123));
    assertViolations(Promise.VALID_SCORE);
  }

  @ParameterizedTest
  @CsvSource({"64, 64, true", "63, 63, false", "65, 65, false", "64, 63, false"})
  void requires64NamedValuesAndTheRestInOther(int namedCount, int countedCount, boolean correct)
      throws IOException {
    int valueCount = 70;
    SeriesChecker series = new SeriesChecker("m1", 1000, "tag:seat", violations);
    for (int value = 0; value < valueCount; value++) {
      ObjectNode record = createRecord(1).put("score", 0);
      record.putObject("tags").put("seat", "s" + value);
      byte[] line = Json.encode(record);
      totals.addRecord(OutputRecord.parseLine(line, 0, line.length));
      if (value < namedCount) {
        series.addRow(value, createTagRow("s" + value, 1));
      }
    }
    series.addRow(namedCount, createTagRow("(other)", valueCount - countedCount));
    series.checkRows(namedCount + 1, totals, RECEIVED_MS + 1000);
    assertViolationUnless(correct, Promise.EXACT_SERIES);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void requiresExactlyOneCorrection(int correctionCount) throws IOException {
    appendParkedRecord();
    for (int count = 0; count < correctionCount; count++) {
      corrections.addCorrection(Json.encode(createRecord(0)));
    }
    corrections.checkCorrections();
    assertViolationUnless(correctionCount == 1, Promise.ONE_CORRECTION);
  }

  @ParameterizedTest
  @ValueSource(strings = {"score", "key_sequence", "received_ms", "text", "lang"})
  void detectsAWrongFieldOfACorrection(String field) throws IOException {
    appendParkedRecord();
    corrections.addCorrection(Json.encode(createRecord(0).put(field, -1)));
    corrections.checkCorrections();
    assertViolations(Promise.ONE_CORRECTION);
  }

  @Test
  void detectsACorrectionOfAScoredRecord() throws IOException {
    appendRecord(output, createRecord(0));
    corrections.addCorrection(Json.encode(createRecord(0)));
    corrections.checkCorrections();
    assertViolations(Promise.ONE_CORRECTION);
  }

  @Test
  void detectsAFinalErrorOfAScorableText() {
    appendRecord(output, createRecord(0).put("error", "e").remove(List.of("score", "key_score")));
    assertViolations(Promise.VALID_SCORE);
  }

  @Test
  void detectsACorrectionThatAnotherTenantReadsOrABrokerLacks() throws IOException {
    byte[] line = Json.encode(createRecord(0));
    corrections.addCorrection(line);
    corrections.compareLines(List.of(new String(line, UTF_8)), RecordedTenant.FIRST);
    assertViolations();
    corrections.compareLines(List.of(new String(line, UTF_8)), RecordedTenant.SECOND);
    corrections.compareLines(List.of(), RecordedTenant.DEFAULT);
    assertViolations(Promise.TENANT_ISOLATION, Promise.ONE_CORRECTION);
  }

  /** Offsets 0 and 2 belong to the tenant. */
  @ParameterizedTest
  @CsvSource({"0 2, true", "0 1 2, false", "2, false", "0 0 2, false"})
  void requiresExactlyTheRecordsOfATenant(String offsets, boolean correct) throws Exception {
    TenantStreamChecker stream = new TenantStreamChecker(RecordedTenant.FIRST, output, violations);
    listeners.add(stream::addRecord);
    List<byte[]> lines = new ArrayList<>();
    for (int index : List.of(1, SECOND_TENANT_INDEX, 2)) {
      lines.add(appendRecord(output, createRecord(index).put("offset", lines.size())));
    }
    for (String offset : offsets.split(" ", -1)) {
      stream.checkLine(lines.get(Integer.parseInt(offset)));
    }
    assertViolationUnless(correct, Promise.TENANT_ISOLATION);
  }

  @ParameterizedTest
  @CsvSource({
    "FOREIGN, 403, 0,",
    "FOREIGN, 200, 0, TENANT_ISOLATION",
    "MESSAGES, 403, 0, EXPLICIT_REFUSAL",
    "MESSAGES, 501, 1,",
    "MESSAGES, 501, 0, EXPLICIT_REFUSAL"
  })
  void judgesAnAnswer(Body body, int status, long keysRequiredFromMs, Promise expected) {
    batch.addAttempt(new History.Attempt(body, 0, 0, 1, status, 0, "", false));
    assertThat(checkHistory(keysRequiredFromMs).keySet())
        .isEqualTo(expected == null ? Set.of() : Set.of(expected));
  }

  @Test
  void detectsASavedRequestThatGot501() {
    batch.addAttempt(new History.Attempt(Body.MESSAGES, 0, 0, 1, 501, 0, "", false));
    appendRecord(output, createRecord(1));
    assertThat(checkHistory(Long.MAX_VALUE)).containsOnlyKeys(Promise.NO_UNEXPECTED_RECORD);
  }

  @ParameterizedTest
  @CsvSource({"first, 1, true", "first, 2, false", "second, 1, false", "default, 1, true"})
  void requiresUsageToCountEachRecordForItsTenant(String tenant, int count, boolean correct) {
    appendRecord(output, createRecord(1));
    appendRecord(output, createRecord(DEFAULT_TENANT_INDEX).put("offset", 1));
    usage.addLine(RecordedTenant.DEFAULT, createUsage(tenant).put("accepted", count));
    usage.checkAccepted(totals);
    assertViolationUnless(correct, Promise.EXACT_USAGE);
  }

  @Test
  void detectsTheUsageOfAnotherTenant() {
    usage.addLine(RecordedTenant.FIRST, createUsage("second"));
    assertViolations(Promise.TENANT_ISOLATION);
  }

  @ParameterizedTest
  @ValueSource(strings = {"accepted", "refused", "core_seconds"})
  void detectsRangesThatDoNotAddUp(String field) {
    List<JsonNode> whole =
        Stream.of(RecordedTenant.values())
            .<JsonNode>map(tenant -> createUsage(tenant.getName()))
            .toList();
    usage.checkSums(whole, whole);
    assertViolations();
    usage.checkSums(whole, List.of(createUsage("first").put(field, 1)));
    assertViolations(Promise.EXACT_USAGE);
  }

  @ParameterizedTest
  @CsvSource({
    "429, 1, true",
    "429, 0, false",
    "429, 2, false",
    "0, 0, true",
    "0, 1, true",
    "0, 2, false"
  })
  void requiresUsageToCountEachRefusalOnce(int status, int multiple, boolean correct) {
    for (int attempt = 0; attempt < 2; attempt++) {
      batch.addAttempt(new History.Attempt(Body.MESSAGES, 0, 0, 1, status, 0, "quota", true));
    }
    int countPerMatch = multiple * BatchContent.PLAYER_COUNT;
    usage.checkRefused(
        List.of(
            createUsage("first").put("refused", countPerMatch),
            createUsage("second").put("refused", countPerMatch),
            createUsage("default").put("refused", 3 * countPerMatch)),
        List.of(batch));
    assertViolationUnless(correct, Promise.EXACT_USAGE);
  }

  @ParameterizedTest
  @CsvSource({"c, true", "a, false"})
  void detectsAMajorityInOneZone(String thirdZone, boolean correct) throws IOException {
    new ZoneChecker(violations)
        .checkLayout(
            Json.MAPPER.readTree(
                """
                {"brokers": [{"id": 0, "zone": "a"}, {"id": 1, "zone": "b"}, {"id": 2, "zone": "%s"}],
                 "groups": [{"replicas": [{"broker_id": 0}, {"broker_id": 1}, {"broker_id": 2}]}]}
                """
                    .formatted(thirdZone)));
    assertViolationUnless(correct, Promise.ZONE_TOLERANCE);
  }

  @ParameterizedTest
  @CsvSource({
    "20, other, true",
    "21, zone_reserve, true",
    "21, no_controller, true",
    "21, other, false"
  })
  void detectsAnUnreportedReserveThatLacksAZone(int peak, String reason, boolean correct)
      throws IOException {
    JsonNode status =
        Json.MAPPER.readTree(
            """
            {"fleet": {"reserve_complete": true, "planned_peak": %d, "zones":
               [{"reserve_capacity": 10}, {"reserve_capacity": 15}, {"reserve_capacity": 10}]},
             "readiness": {"reasons": [{"code": "%s"}]}}
            """
                .formatted(peak, reason));
    ZoneChecker zones = new ZoneChecker(violations);
    for (long nowMs = 0; nowMs < 20_000; nowMs += 100) {
      zones.checkStatus(0, status, nowMs);
    }
    assertViolationUnless(correct, Promise.ZONE_TOLERANCE);
  }

  /** The original has the messages 1 and 2, and the restored shard's second record varies. */
  @ParameterizedTest
  @CsvSource({"2, 1,", "3, 1000000,", "3, 1, IMMUTABLE_OUTPUT", "1, 1000000, NO_DUPLICATE"})
  void comparesARestoredShardWithItsOriginal(int index, long offset, Promise expected) {
    appendRecord(output, createRecord(1));
    appendRecord(output, createRecord(2).put("offset", 1));
    ShardOutput restored =
        new ShardOutput(0, Map.of(0, batch.copyUntil(0)), record -> {}, output, violations);
    appendRecord(restored, createRecord(1));
    appendRecord(
        restored,
        createRecord(index).put("offset", offset).put("key_sequence", index == 1 ? 2 : 1));
    assertViolationUnless(expected == null, expected);
  }

  @Test
  void detectsARestoredShardWithoutAGap() {
    ShardOutput restored = new ShardOutput(0, Map.of(0, batch), record -> {}, output, violations);
    appendRecord(restored, createRecord(1));
    assertViolations(Promise.CONTIGUOUS_OFFSETS);
  }

  /** The batch is acknowledged at 10 ms, and the restored cluster lacks it. */
  @ParameterizedTest
  @CsvSource({"10, false", "11, true"})
  void requiresABatchThatWasAcknowledgedBeforeTheBackup(long backupStartMs, boolean isLost) {
    batch.addAttempt(
        new History.Attempt(Body.MESSAGES, 0, 0, 10, 200, CONTENT.messageCount(), "", false));
    History restored =
        new History(
            List.of(batch.copyUntil(backupStartMs).getOutcome()),
            List.of(),
            List.of(),
            List.of(),
            Map.of(),
            0,
            0);
    assertThat(HistoryChecker.checkHistory(restored).containsKey(Promise.NO_LOSS))
        .isEqualTo(isLost);
  }

  /** Returns the correct record of message {@code index}, as the first of its shard and key. */
  private static ObjectNode createRecord(int index) {
    String line = new String(CONTENT.encodeBody(), UTF_8).lines().toList().get(index);
    float score =
        Scorers.load("paced", Map.of("wait_ms", "0")).score(List.of(CONTENT.getText(index)))[0];
    return Json.decode(line.getBytes(UTF_8), ObjectNode.class)
        .put("shard", 0)
        .put("offset", 0)
        .put("received_ms", RECEIVED_MS)
        .put("model", "paced:1")
        .put("key_sequence", 1)
        .put("score", score)
        .put("key_score", score);
  }

  private static ObjectNode createTagRow(String value, int count) {
    return Json.MAPPER.valueToTree(Map.of("start_ms", RECEIVED_MS, "tag", value, "count", count));
  }

  private static ObjectNode createUsage(String tenant) {
    return Json.MAPPER.valueToTree(Map.of("tenant", tenant, "from_ms", 0, "to_ms", 10_000));
  }

  private static byte[] appendRecord(ShardOutput destination, ObjectNode record) {
    byte[] line = Json.encode(record);
    destination.appendLine(line, 0, line.length, 30);
    return line;
  }

  private void appendParkedRecord() {
    appendRecord(
        output,
        createRecord(0)
            .put("error", "e")
            .put("retrying", true)
            .remove(List.of("score", "key_score")));
  }

  private Map<Promise, Violations.Summary> checkHistory(long keysRequiredFromMs) {
    return HistoryChecker.checkHistory(
        new History(
            List.of(batch.getOutcome()),
            List.of(),
            List.of(),
            List.of(),
            violations.getSummaries(),
            keysRequiredFromMs,
            0));
  }

  private void assertViolationUnless(boolean correct, Promise expected) {
    assertViolations(correct ? new Promise[0] : new Promise[] {expected});
  }

  private void assertViolations(Promise... expected) {
    assertThat(checkHistory(0).keySet()).containsExactlyInAnyOrder(expected);
  }
}
