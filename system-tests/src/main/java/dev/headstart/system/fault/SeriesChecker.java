package dev.headstart.system.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.headstart.core.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Reads one series from any number of brokers. Row N of every reader must be the same, and must
 * equal the sums of the raw records. Thread-safe.
 */
final class SeriesChecker {
  /** The silence after which docs/series.md tells a client to reconnect. */
  private static final long READ_TIMEOUT_MS = 3000;

  private static final long RETRY_DELAY_MS = 100;
  private static final double MEAN_TOLERANCE = 1e-7;

  private final String match;
  private final long intervalMs;
  private final boolean byPlayer;
  private final Violations violations;
  private final List<JsonNode> rows = new ArrayList<>();

  SeriesChecker(String match, long intervalMs, boolean byPlayer, Violations violations) {
    this.match = match;
    this.intervalMs = intervalMs;
    this.byPlayer = byPlayer;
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
                  byPlayer ? "&by=player" : "");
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

  synchronized void addRow(int index, JsonNode row) {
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
    List<Map.Entry<RecordTotals.Key, RecordTotals.Sums>> expected =
        totals.sumIntervals(intervalMs, byPlayer).entrySet().stream()
            .filter(row -> row.getKey().match().equals(match))
            .filter(row -> row.getKey().startMs() + intervalMs <= endMs)
            .toList();
    if (rowCount != expected.size()) {
      violations.addViolation(
          Promise.EXACT_SERIES, match + " has " + rowCount + " rows, expected " + expected.size());
    }
    for (int index = 0; index < Math.min(rowCount, expected.size()); index++) {
      if (!matchesSums(
          rows.get(index), expected.get(index).getKey(), expected.get(index).getValue())) {
        violations.addViolation(
            Promise.EXACT_SERIES, "expected " + expected.get(index) + ": " + rows.get(index));
      }
    }
  }

  private static boolean matchesSums(JsonNode row, RecordTotals.Key key, RecordTotals.Sums sums) {
    return row.path("start_ms").asLong() == key.startMs()
        && row.path("player").asText().equals(key.player())
        && row.path("count").asLong() == sums.scoredCount()
        && row.path("positive_count").asLong() == sums.positiveCount()
        && row.path("negative_count").asLong() == sums.negativeCount()
        && Math.abs(row.path("mean_score").asDouble() - sums.scoreSum() / sums.scoredCount())
            <= MEAN_TOLERANCE;
  }
}
