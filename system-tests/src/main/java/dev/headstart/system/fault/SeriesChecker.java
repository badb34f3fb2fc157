package dev.headstart.system.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.headstart.core.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Reads one series from any number of brokers. Row N of every reader must be the same, and must
 * equal the sums of the raw records. Thread-safe.
 */
final class SeriesChecker {
  /** The silence after which docs/series.md tells a client to reconnect. */
  private static final long READ_TIMEOUT_MS = 3000;

  private static final long RETRY_DELAY_MS = 100;
  private static final int MAX_VALUE_COUNT = 64;
  private static final String OTHER_VALUE = "(other)";
  private static final double MEAN_TOLERANCE = 1e-7;

  private final String match;
  private final long intervalMs;
  private final String grouping;
  private final Violations violations;
  private final List<JsonNode> rows = new ArrayList<>();

  SeriesChecker(String match, long intervalMs, String grouping, Violations violations) {
    this.match = match;
    this.intervalMs = intervalMs;
    this.grouping = grouping;
    this.violations = violations;
  }

  /**
   * Follows the intervals that end by {@code endMs} on {@code broker}, resumes after every failure,
   * and returns the row count.
   */
  int readRows(BrokerPool brokers, int broker, long endMs) throws InterruptedException {
    long resumeMs = 0;
    int resumeIndex = 0;
    for (; ; Thread.sleep(RETRY_DELAY_MS)) {
      String path =
          "/v1/matches/%s/series?interval=%dms&from_ms=%d&to_ms=%d%s"
              .formatted(
                  match,
                  intervalMs,
                  resumeMs,
                  endMs - endMs % intervalMs,
                  grouping.isEmpty() ? "" : "&by=" + grouping);
      try (BrokerPool.ResponseStream stream = brokers.openStream(broker, path, READ_TIMEOUT_MS)) {
        if (stream.status() != 200) {
          continue;
        }
        BufferedReader reader = new BufferedReader(new InputStreamReader(stream.body(), UTF_8));
        int index = resumeIndex;
        for (String line = reader.readLine(); line != null; line = reader.readLine()) {
          if (!line.isEmpty()) {
            JsonNode row = Json.MAPPER.readTree(line);
            if (row.path("start_ms").asLong() > resumeMs) {
              resumeMs = row.path("start_ms").asLong();
              resumeIndex = index;
            }
            addRow(index++, row);
          }
        }
        return index;
      } catch (IOException e) {
        // The next response resumes at resumeMs.
      }
    }
  }

  synchronized void addRow(int index, JsonNode receivedRow) {
    // Releases before 0.5 lack these counts, and their records are in neither.
    ObjectNode row = receivedRow.deepCopy();
    row.putIfAbsent("error_count", IntNode.valueOf(0));
    row.putIfAbsent("unreadable_count", IntNode.valueOf(0));
    if (index == rows.size()) {
      rows.add(row);
    } else if (!rows.get(index).equals(row)) {
      violations.addViolation(
          Promise.FINAL_SERIES,
          "row " + index + " of " + match + " changed from " + rows.get(index) + " to " + row);
    }
  }

  /** Checks the first {@code rowCount} rows, which must be all that end by {@code endMs}. */
  synchronized void checkRows(int rowCount, RecordTotals totals, long endMs) {
    Map<RecordTotals.Key, JsonNode> rowsByKey = new LinkedHashMap<>();
    for (JsonNode row : rows.subList(0, rowCount)) {
      String value = row.path(grouping.equals(RecordTotals.BY_PLAYER) ? "player" : "tag").asText();
      rowsByKey.put(new RecordTotals.Key(row.path("start_ms").asLong(), match, value), row);
    }
    Map<RecordTotals.Key, RecordTotals.Sums> expected =
        computeRows(totals, endMs, rowsByKey.keySet());
    if (rowCount != expected.size()) {
      violations.addViolation(
          Promise.EXACT_SERIES,
          "%s by '%s' has %d rows, expected %d"
              .formatted(match, grouping, rowCount, expected.size()));
    }
    expected.forEach(
        (key, sums) -> {
          JsonNode row = rowsByKey.get(key);
          if (row == null || !matchesSums(row, sums)) {
            violations.addViolation(
                Promise.EXACT_SERIES, "expected " + key + " with " + sums + ": " + row);
          }
        });
    List<RecordTotals.Key> keys = List.copyOf(rowsByKey.keySet());
    Comparator<RecordTotals.Key> order =
        grouping.equals(RecordTotals.BY_PLAYER)
            ? RecordTotals.Key.ORDER
            : Comparator.comparingLong(RecordTotals.Key::startMs);
    if (!keys.equals(keys.stream().sorted(order).toList())) {
      violations.addViolation(
          Promise.EXACT_SERIES, "%s by '%s' is not sorted".formatted(match, grouping));
    }
  }

  /** The cluster chooses which values of a tag have rows, so they come from {@code actualKeys}. */
  private Map<RecordTotals.Key, RecordTotals.Sums> computeRows(
      RecordTotals totals, long endMs, Set<RecordTotals.Key> actualKeys) {
    Set<String> namedValues =
        actualKeys.stream()
            .map(RecordTotals.Key::value)
            .filter(value -> !value.equals(OTHER_VALUE))
            .collect(Collectors.toSet());
    boolean isFull = grouping.startsWith("tag:") && namedValues.size() >= MAX_VALUE_COUNT;
    if (isFull && namedValues.size() > MAX_VALUE_COUNT) {
      violations.addViolation(
          Promise.EXACT_SERIES, match + " has " + namedValues.size() + " values of " + grouping);
    }
    Map<RecordTotals.Key, RecordTotals.Sums> expected = new TreeMap<>(RecordTotals.Key.ORDER);
    totals
        .sumIntervals(intervalMs, grouping)
        .forEach(
            (key, sums) -> {
              if (key.match().equals(match) && key.startMs() + intervalMs <= endMs) {
                String value =
                    isFull && !namedValues.contains(key.value()) ? OTHER_VALUE : key.value();
                expected.merge(
                    new RecordTotals.Key(key.startMs(), match, value),
                    sums,
                    RecordTotals.Sums::addSums);
              }
            });
    expected.values().removeIf(sums -> sums.scoredCount() == 0);
    return expected;
  }

  private static boolean matchesSums(JsonNode row, RecordTotals.Sums sums) {
    return row.path("error_count").asLong() == sums.count() - sums.scoredCount()
        && row.path("count").asLong() == sums.scoredCount()
        && row.path("positive_count").asLong() == sums.positiveCount()
        && row.path("negative_count").asLong() == sums.negativeCount()
        && Math.abs(row.path("mean_score").asDouble() - sums.scoreSum() / sums.scoredCount())
            <= MEAN_TOLERANCE;
  }
}
