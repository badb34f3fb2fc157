package dev.headstart.system.fault;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Checks the notes and latencies from which the cluster builds its reports. Thread-safe. */
final class ClusterHistoryChecker {
  private static final long TIMEOUT_MS = 10_000;
  private static final long POLL_INTERVAL_MS = 500;

  private final BrokerPool brokers;
  private final Violations violations;
  private final List<JsonNode> notes = new ArrayList<>();
  private final Set<String> acknowledgedEventPlayers = ConcurrentHashMap.newKeySet();
  private final Set<String> notedEventPlayers = ConcurrentHashMap.newKeySet();

  ClusterHistoryChecker(BrokerPool brokers, Violations violations) {
    this.brokers = brokers;
    this.violations = violations;
  }

  /**
   * Reads the notes from {@code broker} and returns their count. With {@code follow} it reads until
   * the thread is interrupted.
   */
  int readNotes(int broker, boolean follow) throws InterruptedException {
    int noteCount = 0;
    for (long position = 0; ; ) {
      JsonNode page = fetchPage(broker, "/v1/history/notes?after=" + position);
      for (JsonNode note : page.path("notes")) {
        addNote(noteCount++, note);
      }
      position = page.path("next").asLong();
      if (page.path("complete").asBoolean()) {
        if (!follow) {
          return noteCount;
        }
        Thread.sleep(POLL_INTERVAL_MS);
      }
    }
  }

  /** Requires every note that was ever read, and the count of every second, from {@code broker}. */
  void checkBroker(int broker, RecordTotals totals) throws InterruptedException {
    int expectedCount = getNoteCount();
    int noteCount = readNotes(broker, false);
    if (noteCount < expectedCount) {
      violations.addViolation(
          Promise.DURABLE_HISTORY,
          "broker " + broker + " has " + noteCount + " notes, expected at least " + expectedCount);
    }
    Map<RecordTotals.Key, Long> excessCounts = new HashMap<>();
    totals
        .sumIntervals(1000, RecordTotals.BY_MATCH)
        .forEach((key, sums) -> excessCounts.put(key, -sums.count()));
    for (long second = 0; second * 1000 < totals.getEndMs(); ) {
      JsonNode page = fetchPage(broker, "/v1/history/latencies?from_second=" + second);
      for (JsonNode row : page.path("rows")) {
        excessCounts.merge(
            new RecordTotals.Key(
                row.path("second").asLong() * 1000, row.path("match").asText(), ""),
            row.path("count").asLong(),
            Long::sum);
      }
      second = page.path("next_second").asLong();
    }
    excessCounts.values().removeIf(count -> count == 0);
    excessCounts.forEach(
        (key, count) ->
            violations.addViolation(
                Promise.DURABLE_HISTORY,
                "the count of " + key + " exceeds its records by " + count));
  }

  /** Records the acknowledgement of an event, which its {@code player} identifies. */
  void expectEvent(String player) {
    acknowledgedEventPlayers.add(player);
  }

  void awaitEvents() throws InterruptedException {
    while (!notedEventPlayers.containsAll(acknowledgedEventPlayers)) {
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }

  /** Returns the Unix time of each event and decision. */
  synchronized Map<String, Long> getTimesByItem() {
    Map<String, Long> timesByItem = new HashMap<>();
    for (JsonNode note : notes) {
      for (String field : List.of("events", "decisions")) {
        note.path(field)
            .forEach(item -> timesByItem.put(item.toString(), item.path("time_ms").asLong()));
      }
    }
    return timesByItem;
  }

  private synchronized int getNoteCount() {
    return notes.size();
  }

  private synchronized void addNote(int index, JsonNode note) {
    if (index == notes.size()) {
      notes.add(note);
      note.path("events").forEach(event -> notedEventPlayers.add(event.path("player").asText()));
    } else if (!notes.get(index).equals(note)) {
      violations.addViolation(
          Promise.DURABLE_HISTORY,
          "note " + index + " changed from " + notes.get(index) + " to " + note);
    }
  }

  private JsonNode fetchPage(int broker, String path) throws InterruptedException {
    for (; ; Thread.sleep(POLL_INTERVAL_MS)) {
      BrokerPool.Response response = brokers.sendRequest(broker, "GET", path, null, TIMEOUT_MS);
      if (response.status() == 200) {
        return response.body();
      }
    }
  }
}
