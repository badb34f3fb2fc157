package dev.headstart.system.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.headstart.core.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Gives the checkers small histories, each with one violation that no planted bug produces. */
class CheckerTest {
  private static final int SECOND_INDEX = BatchContent.KEY_COUNT;

  private final Batch batch =
      new Batch(new BatchContent(1, 2 * BatchContent.KEY_COUNT, 0, "", ""), 0, 0);
  private final Batch laterBatch =
      new Batch(new BatchContent(1 + BatchContent.KEY_COUNT, 1, 0, "", ""), 20, 20);
  private final Violations violations = new Violations();
  private final RecordTotals totals = new RecordTotals();
  private final ShardOutput output =
      new ShardOutput(
          0,
          Map.of(1, batch, laterBatch.getContent().sequence(), laterBatch),
          totals::addRecord,
          null,
          violations);
  private final List<History.StatusSample> samples = new ArrayList<>();

  @Test
  void acceptsCorrectRecords() {
    appendRecord(batch, 0, Map.of());
    appendRecord(batch, SECOND_INDEX, Map.of("score", -0.5, "key_score", 0.0));
    appendRecord(laterBatch, 0, Map.of("key_score", 0.5 / 3));
    laterBatch.addAttempt(createAttempt(200, 1, ""));
    assertViolations();
  }

  @Test
  void detectsReorderingWithinABatch() {
    appendRecord(batch, SECOND_INDEX, Map.of());
    appendRecord(batch, 0, Map.of());
    assertViolations(Promise.KEY_ORDER);
  }

  @Test
  void detectsAnAcknowledgedBatchThatIsOvertakenAndIncomplete() {
    batch.addAttempt(createAttempt(200, batch.getContent().messageCount(), ""));
    appendRecord(laterBatch, 0, Map.of());
    appendRecord(batch, 0, Map.of());
    assertViolations(Promise.KEY_ORDER, Promise.NO_LOSS);
  }

  @ParameterizedTest
  @CsvSource({
    "offset, 1, CONTIGUOUS_OFFSETS",
    "key_sequence, 2, KEY_STATE",
    "key_score, 0.5001, KEY_STATE",
    "text, '\"other\"', NO_UNEXPECTED_RECORD",
    "id, '\"7-0\"', NO_UNEXPECTED_RECORD"
  })
  void detectsAWrongField(String field, String json, Promise expected) throws IOException {
    appendRecord(batch, 0, Map.of(field, Json.MAPPER.readTree(json)));
    assertViolations(expected);
  }

  @Test
  void detectsAScoreOutOfRange() {
    appendRecord(batch, 0, Map.of("score", 1.5, "key_score", 1.5));
    assertViolations(Promise.VALID_SCORE);
  }

  @Test
  void detectsChangedOutput() {
    appendRecord(batch, 0, Map.of());
    output.compareLine(0, new byte[] {'{', '}'}, 0, 2);
    assertViolations(Promise.IMMUTABLE_OUTPUT);
  }

  @Test
  void detectsARefusalThatHasNoReasonAndSavedItsBatch() {
    laterBatch.addAttempt(createAttempt(429, 0, ""));
    appendRecord(laterBatch, 0, Map.of());
    assertViolations(Promise.EXPLICIT_REFUSAL, Promise.NO_UNEXPECTED_RECORD);
  }

  @Test
  void detectsARefusedRetry() {
    laterBatch.addAttempt(createAttempt(200, 1, ""));
    laterBatch.addAttempt(createAttempt(429, 0, "ceiling"));
    appendRecord(laterBatch, 0, Map.of());
    assertViolations(Promise.IDEMPOTENT_RETRY);
  }

  @ParameterizedTest
  @CsvSource({
    "EMPTY, 200, 0, NO_UNEXPECTED_RECORD",
    "CONFLICTING, 200, 1, IDEMPOTENT_RETRY",
    "MESSAGES, 429, 0, IDEMPOTENT_RETRY",
    "MESSAGES, 409, 0, EXPLICIT_REFUSAL"
  })
  void detectsAWrongAnswerForASavedBatch(
      History.Body body, int status, int acceptedCount, Promise expected) {
    appendRecord(laterBatch, 0, Map.of());
    laterBatch.addAttempt(createAttempt(503, 0, ""));
    laterBatch.addAttempt(
        new History.Attempt(body, 0, 40, 50, status, acceptedCount, "ceiling", true));
    assertViolations(expected);
  }

  @Test
  void detectsADecreasingTime() {
    appendRecord(batch, 0, Map.of());
    appendRecord(batch, SECOND_INDEX, Map.of("received_ms", 6999));
    assertViolations(Promise.MONOTONIC_TIME);
  }

  @ParameterizedTest
  @ValueSource(strings = {"start_ms", "count", "mean_score", "positive_count", "negative_count"})
  void detectsAWrongOrChangedSeriesRow(String field) {
    appendRecord(batch, 0, Map.of());
    String match = BatchContent.getMatch(batch.getContent().getKey(0));
    ObjectNode row =
        Json.MAPPER.valueToTree(
            Map.of("start_ms", 7000, "count", 1, "mean_score", 0.5, "positive_count", 1));
    SeriesChecker correct = new SeriesChecker(match, 1000, RecordTotals.BY_MATCH, violations);
    correct.addRow(0, row);
    correct.checkRows(1, totals, 8000);
    assertViolations();

    SeriesChecker wrong = new SeriesChecker(match, 1000, RecordTotals.BY_MATCH, violations);
    wrong.addRow(0, row.deepCopy().put(field, 2));
    wrong.addRow(0, row);
    wrong.checkRows(1, totals, 8000);
    assertViolations(Promise.EXACT_SERIES, Promise.FINAL_SERIES);
  }

  @Test
  void detectsUnsortedPlayersInAnInterval() throws IOException {
    List<JsonNode> rows = new ArrayList<>();
    for (String player : List.of("p1", "p2")) {
      byte[] line =
          Json.encode(Map.of("match", "m1", "player", player, "score", 0, "received_ms", 7000));
      totals.addRecord(OutputRecord.parseLine(line, 0, line.length));
      rows.add(
          Json.MAPPER.valueToTree(
              Map.of("start_ms", 7000, "player", player, "count", 1, "mean_score", 0)));
    }
    SeriesChecker sorted = new SeriesChecker("m1", 1000, RecordTotals.BY_PLAYER, violations);
    sorted.addRow(0, rows.get(0));
    sorted.addRow(1, rows.get(1));
    sorted.checkRows(2, totals, 8000);
    assertViolations();

    SeriesChecker unsorted = new SeriesChecker("m1", 1000, RecordTotals.BY_PLAYER, violations);
    unsorted.addRow(0, rows.get(1));
    unsorted.addRow(1, rows.get(0));
    unsorted.checkRows(2, totals, 8000);
    assertViolations(Promise.EXACT_SERIES);
  }

  @Test
  void detectsTwoControllersInOneEpoch() {
    for (int broker = 0; broker < 2; broker++) {
      samples.add(new History.StatusSample(0, broker, true, broker, 7, 1, 0, List.of(), List.of()));
    }
    assertViolations(Promise.ONE_CONTROLLER_PER_EPOCH);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void detectsAShardThatStallsAlone(int stalledShardCount) {
    List<History.OutputGap> gaps =
        List.of(new History.OutputGap(0, 0, 9000), new History.OutputGap(1, 0, 9000));
    laterBatch.addDelivery(0, true, 9000);
    for (long timeMs = 0; timeMs < 9000; timeMs += 1000) {
      laterBatch.addAttempt(
          new History.Attempt(History.Body.MESSAGES, 0, timeMs, timeMs, 200, 1, "", false));
    }
    History history =
        new History(
            List.of(laterBatch.getOutcome()),
            gaps.subList(0, stalledShardCount),
            List.of(),
            List.of(),
            Map.of(),
            0,
            0);
    assertThat(HistoryChecker.checkHistory(history).containsKey(Promise.PROGRESS))
        .isEqualTo(stalledShardCount == 1);
  }

  @Test
  void countsALateMessageAndItsStall() {
    laterBatch.addDelivery(0, true, 2021);
    History history =
        new History(
            List.of(laterBatch.getOutcome()),
            List.of(new History.OutputGap(0, 21, 2021)),
            List.of(),
            List.of(),
            Map.of(),
            0,
            0);
    WindowFigures figures =
        WindowFigures.computeFigures(history, new Window("late", Target.CONTRACT, 0, 1000));
    assertThat(figures.offeredOnTimeShare()).isZero();
    assertThat(figures.maxLatencyMs()).isEqualTo(2001);
    assertThat(figures.stallMs()).isEqualTo(2000);
    assertThat(Target.CONTRACT.isMet(figures, 1)).isFalse();
  }

  @Test
  void detectsALateReleaseOfAProcessThatStillRuns(@TempDir Path dataDirectory) throws IOException {
    Files.writeString(
        dataDirectory.resolve("history.jsonl"),
        """
        {"uptime_ms":0,"event":"transition","worker_id":"w","to":"starting"}
        {"uptime_ms":1,"time_ms":%d,"event":"spawn","worker_id":"w","pid":%d}
        {"uptime_ms":120001,"event":"exit","worker_id":"w"}
        """
            .formatted(System.currentTimeMillis(), ProcessHandle.current().pid()));
    assertThat(AgentHistoryChecker.checkDirectory(dataDirectory).violations())
        .containsOnlyKeys(Promise.ASSIGNMENT_DEADLINE, Promise.NO_PROCESS_LEAK);
  }

  private static History.Attempt createAttempt(int status, int acceptedCount, String reason) {
    return new History.Attempt(
        History.Body.MESSAGES, 0, 0, 10, status, acceptedCount, reason, true);
  }

  /** Appends the next correct record of one key, with {@code changedFields} applied. */
  private void appendRecord(Batch source, int index, Map<String, Object> changedFields) {
    BatchContent content = source.getContent();
    Map<String, Object> fields = new HashMap<>();
    fields.put("shard", 0);
    fields.put("offset", output.getRecordCount());
    fields.put("match", BatchContent.getMatch(content.getKey(index)));
    fields.put("player", BatchContent.getPlayer(content.getKey(index)));
    fields.put("id", content.sequence() + "-" + index);
    fields.put("text", content.getText(index));
    fields.put("score", 0.5);
    fields.put("received_ms", 7000);
    fields.put("model", "paced:1");
    fields.put("key_sequence", output.getRecordCount() + 1);
    fields.put("key_score", 0.5);
    fields.putAll(changedFields);
    byte[] line = Json.encode(fields);
    output.appendLine(line, 0, line.length, 30);
  }

  private void assertViolations(Promise... expected) {
    History history =
        new History(
            List.of(batch.getOutcome(), laterBatch.getOutcome()),
            List.of(),
            samples,
            List.of(),
            violations.getSummaries(),
            0,
            0);
    assertThat(HistoryChecker.checkHistory(history).keySet()).containsExactlyInAnyOrder(expected);
  }
}
