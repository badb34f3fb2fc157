package dev.headstart.connect;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.RequestRejectedException;
import dev.headstart.client.SeriesConsumer;
import dev.headstart.client.SeriesSubscription;
import dev.headstart.core.message.SeriesRow;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.jspecify.annotations.Nullable;

/**
 * Queues the final rows of a task's matches. It polls them from one thread, because a cluster lists
 * the matches of many days, and a stream for each would use up its connections.
 */
final class SeriesRowReader {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final long POLL_INTERVAL_MS = 250;
  private static final long LIST_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);
  private static final long DORMANT_AFTER_MS = TimeUnit.MINUTES.toMillis(20);
  private static final int DORMANT_POLL_COUNT = 10;
  static final String START_MS = "start_ms";
  static final String ROW_COUNT = "row_count";

  record MatchRow(String match, @JsonUnwrapped SeriesRow row) {}

  /** The start of a match's last queued row, and how many rows with that start are queued. */
  private static final class Position {
    final String match;
    long startMs;
    long rowCount;

    /** The end of the last read, which orders the dormant matches' turns. */
    long readToMs;

    /** When a match that is newer than the task was first listed; otherwise 0. */
    long listedMs;

    Position(String match) {
      this.match = match;
    }

    boolean isDormant(long nowMs) {
      return Math.max(startMs, listedMs) < nowMs - DORMANT_AFTER_MS;
    }
  }

  private final String topic;
  private final boolean byPlayer;
  private final @Nullable String tag;
  private final ClusterConnection connection;
  private final OffsetStorageReader offsets;
  private final RecordQueue queue;
  private final Map<String, Position> positions = new HashMap<>();

  SeriesRowReader(
      AbstractConfig settings,
      ClusterConnection connection,
      OffsetStorageReader offsets,
      RecordQueue queue) {
    topic = settings.getString(HeadstartSourceConnector.SERIES_TOPIC);
    byPlayer = settings.getBoolean(HeadstartSourceConnector.SERIES_BY_PLAYER);
    tag = settings.getString(HeadstartSourceConnector.SERIES_BY_TAG);
    this.connection = connection;
    this.offsets = offsets;
    this.queue = queue;
  }

  /** Reads the matches whose source names have hash codes that {@code isOwned} accepts. */
  void readMatches(IntPredicate isOwned) throws RequestRejectedException, InterruptedException {
    long nextListNs = System.nanoTime();
    for (boolean isFirstRound = true; ; isFirstRound = false) {
      long nowMs = System.currentTimeMillis();
      if (System.nanoTime() >= nextListNs) {
        nextListNs = System.nanoTime() + LIST_INTERVAL_NS;
        Set<String> matches = connection.retryCall(SeriesRowReader::listMatches);
        positions
            .values()
            .removeIf(position -> position.isDormant(nowMs) && !matches.contains(position.match));
        matches.removeIf(
            match ->
                !isOwned.test(formatSourceName(match).hashCode()) || positions.containsKey(match));
        addPositions(matches, isFirstRound ? 0 : nowMs);
      }
      // A read that includes the current second would wait for its end, once for each match.
      long toMs = nowMs / 1000 * 1000;
      int dormantCount = 0;
      for (Position position :
          positions.values().stream()
              .filter(candidate -> candidate.readToMs != toMs && candidate.startMs < toMs)
              .sorted(Comparator.comparingLong(candidate -> candidate.readToMs))
              .toList()) {
        if (!position.isDormant(nowMs) || dormantCount++ < DORMANT_POLL_COUNT) {
          position.readToMs = toMs;
          connection.retryCall(client -> readNewRows(client, position));
        }
      }
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }

  private void addPositions(Set<String> matches, long listedMs) {
    if (matches.isEmpty()) {
      return;
    }
    var storedOffsets = offsets.offsets(matches.stream().map(this::createSourcePartition).toList());
    for (String match : matches) {
      Position position = new Position(match);
      position.listedMs = listedMs;
      Map<String, Object> stored = storedOffsets.get(createSourcePartition(match));
      if (stored != null
          && stored.get(START_MS) instanceof Number startMs
          && stored.get(ROW_COUNT) instanceof Number rowCount) {
        position.startMs = startMs.longValue();
        position.rowCount = rowCount.longValue();
      }
      positions.put(match, position);
    }
  }

  private Void readNewRows(HeadstartClient client, Position position)
      throws IOException, InterruptedException {
    long repeatedCount = position.rowCount;
    SeriesSubscription subscription =
        SeriesSubscription.of(position.match)
            .withByPlayer(byPlayer)
            .withRange(position.startMs, position.readToMs)
            .withFollow(false);
    try (SeriesConsumer consumer =
        client.openSeries(tag == null ? subscription : subscription.withByTag(tag))) {
      while (!consumer.isFinished()) {
        SeriesRow row = consumer.pollRow().orElse(null);
        if (row == null || (row.startMs() == position.startMs && repeatedCount-- > 0)) {
          continue;
        }
        repeatedCount = 0;
        position.rowCount = row.startMs() == position.startMs ? position.rowCount + 1 : 1;
        position.startMs = row.startMs();
        queue.addRecords(
            List.of(
                SourceRecords.createRecord(
                    createSourcePartition(position.match),
                    Map.of(START_MS, position.startMs, ROW_COUNT, position.rowCount),
                    topic,
                    new SourceRecords.RecordKey(position.match, row.player(), row.tag()),
                    new MatchRow(position.match, row))));
      }
    }
    return null;
  }

  /** Connect stores the map as a JSON key, so it has one entry, whose order cannot vary. */
  private Map<String, String> createSourcePartition(String match) {
    return Map.of(
        tag != null ? "tag_series" : byPlayer ? "player_series" : "series",
        formatSourceName(match));
  }

  /** Returns the {@link RecordPosition#getName}, by which the audit also finds the match's task. */
  private String formatSourceName(String match) {
    return tag == null ? match : tag + ":" + match;
  }

  private static Set<String> listMatches(HeadstartClient client) throws IOException {
    Set<String> matches = new HashSet<>();
    for (String query = ""; ; ) {
      JsonNode page = MAPPER.readTree(client.getJson("/v1/matches" + query));
      matches.addAll(page.path("matches").findValuesAsText("match"));
      if (!page.hasNonNull("next")) {
        return matches;
      }
      query = "?after=" + ClusterConnection.encodeComponent(page.path("next").asText());
    }
  }
}
