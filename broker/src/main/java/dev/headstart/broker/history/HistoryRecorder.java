package dev.headstart.broker.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.autoscaler.signal.TrafficDigest;
import dev.headstart.broker.control.state.ControlState;
import dev.headstart.broker.control.state.RecentItems;
import dev.headstart.broker.control.state.RecordedEvent;
import dev.headstart.broker.shard.HistoryStore;
import dev.headstart.core.Json;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.Refusal;
import dev.headstart.core.control.ScalingDecision;
import dev.headstart.core.history.HistoryNote;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Writes this broker's notes to the cluster's history. Notes wait in memory while it is
 * unavailable, so a broker that fails loses its unsaved ones: normally the refusals of one
 * interval. Thread-safe; no method blocks.
 */
public final class HistoryRecorder {
  /** The others are counted together, as in a digest. */
  private static final int MAX_MATCHES_PER_NOTE = 256;

  private static final long MIN_NOTED_WAIT_MS = 300;
  private static final int MAX_NOTES_PER_RECORD = 64;

  /** A record ends with the note that takes its JSON beyond this size. */
  private static final int MAX_RECORD_BYTES = 1 << 20;

  private static final class Counts {
    final Map<Refusal.Reason, Long> refused = new EnumMap<>(Refusal.Reason.class);
    final Map<Long, Long> countsByWaitMs = new TreeMap<>();
    double offered;
    long readmitted;
  }

  private final int brokerId;
  private final HistoryStore store;
  private final Map<String, Counts> countsByMatch = new TreeMap<>();
  private final Deque<HistoryNote> unsavedNotes = new ArrayDeque<>();
  private long startMs;
  private long notedEventCount = -1;
  private long notedDecisionCount = -1;
  private boolean isSaving;

  public HistoryRecorder(int brokerId, HistoryStore store) {
    this.brokerId = brokerId;
    this.store = store;
    startMs = store.getTimeMs();
  }

  public synchronized void addRefusal(
      Refusal.Reason reason, Map<String, ? extends Number> messageCountsByMatch) {
    messageCountsByMatch.forEach(
        (match, count) ->
            getCounts(match).refused.merge(reason, Math.round(count.doubleValue()), Long::sum));
  }

  /** Notes an acknowledgement that came after a refusal, or after a long wait. */
  public void addSave(Map<String, Integer> messageCountsByMatch, boolean wasRefused, long waitMs) {
    if (wasRefused || waitMs >= MIN_NOTED_WAIT_MS) {
      synchronized (this) {
        messageCountsByMatch.forEach(
            (match, count) -> {
              if (wasRefused) {
                getCounts(match).readmitted += count;
              } else {
                getCounts(match).countsByWaitMs.merge(waitMs / 100 * 100, (long) count, Long::sum);
              }
            });
      }
    }
  }

  /**
   * Ends a digest interval. It writes a note at the end of each second, and at once after a
   * refusal.
   *
   * @param controlState present on the controller's broker
   * @param simulatedLatencyMs null unless this is a shadow cluster
   */
  public void finishInterval(
      TrafficDigest digest,
      Supplier<ClusterStatus> status,
      Optional<ControlState> controlState,
      @Nullable Long simulatedLatencyMs) {
    // The timer may run a millisecond before the end of an interval.
    long nowMs = store.getTimeMs() + 5;
    boolean endsSecond = nowMs / 1000 != startMs / 1000;
    HistoryNote.Sample sample =
        controlState
            .filter(state -> endsSecond)
            .map(state -> status.get())
            .filter(current -> current.controller() != null)
            .map(current -> HistoryNote.Sample.of(current, nowMs))
            .orElse(null);
    synchronized (this) {
      digest.matches().stream()
          .filter(match -> match.messageCount() > 0)
          .forEach(match -> getCounts(match.match()).offered += match.messageCount());
      if (endsSecond
          || countsByMatch.values().stream().anyMatch(counts -> !counts.refused.isEmpty())) {
        addNote(sample, controlState.orElse(null), simulatedLatencyMs);
        startMs = nowMs;
      }
      unsavedNotes.removeIf(note -> nowMs - note.timeMs() > HistoryStore.MAX_NOTE_DELAY_MS);
    }
    saveNotes();
  }

  private void addNote(
      HistoryNote.@Nullable Sample sample,
      @Nullable ControlState state,
      @Nullable Long simulatedLatencyMs) {
    List<HistoryNote.Traffic> traffic =
        countsByMatch.entrySet().stream()
            .map(
                entry ->
                    new HistoryNote.Traffic(
                        entry.getKey(),
                        Math.round(entry.getValue().offered),
                        entry.getValue().refused,
                        entry.getValue().readmitted,
                        entry.getValue().countsByWaitMs,
                        simulatedLatencyMs))
            .toList();
    countsByMatch.clear();
    List<ClusterStatus.Event> events = List.of();
    List<ScalingDecision> decisions = List.of();
    if (state != null) {
      events =
          listNewItems(state.events(), notedEventCount, RecordedEvent::timeMs).stream()
              .filter(event -> !event.stale())
              .map(RecordedEvent::toStatus)
              .toList();
      decisions = listNewItems(state.decisions(), notedDecisionCount, ScalingDecision::timeMs);
    }
    notedEventCount = state == null ? -1 : state.events().totalCount();
    notedDecisionCount = state == null ? -1 : state.decisions().totalCount();
    if (sample != null || !traffic.isEmpty() || !events.isEmpty() || !decisions.isEmpty()) {
      unsavedNotes.add(new HistoryNote(startMs, brokerId, traffic, sample, events, decisions));
    }
  }

  /** A new controller repeats the items whose notes its predecessor may not have saved. */
  private static <T> List<T> listNewItems(
      RecentItems<T> items, long notedCount, ToLongFunction<T> timeMs) {
    if (notedCount >= 0) {
      return items.getLastItems(items.totalCount() - notedCount);
    }
    long latestMs = items.items().stream().mapToLong(timeMs).max().orElse(0);
    return items.items().stream()
        .filter(item -> latestMs - timeMs.applyAsLong(item) <= HistoryStore.MAX_NOTE_DELAY_MS)
        .toList();
  }

  private static List<HistoryNote> limitRecordSize(List<HistoryNote> notes) {
    int noteCount = 0;
    for (long byteCount = 0;
        noteCount < notes.size() && byteCount < MAX_RECORD_BYTES;
        noteCount++) {
      byteCount += Json.encode(notes.get(noteCount)).length;
    }
    return notes.subList(0, noteCount);
  }

  private void saveNotes() {
    List<HistoryNote> notes;
    synchronized (this) {
      if (isSaving || unsavedNotes.isEmpty()) {
        return;
      }
      isSaving = true;
      notes = limitRecordSize(unsavedNotes.stream().limit(MAX_NOTES_PER_RECORD).toList());
    }
    var unused =
        completedFuture(notes)
            .thenCompose(store::addNotes)
            .whenComplete(
                (result, failure) -> {
                  synchronized (this) {
                    isSaving = false;
                    if (failure == null) {
                      notes.forEach(unsavedNotes::remove);
                    }
                  }
                });
  }

  private Counts getCounts(String match) {
    boolean fits = countsByMatch.size() < MAX_MATCHES_PER_NOTE || countsByMatch.containsKey(match);
    return countsByMatch.computeIfAbsent(
        fits ? match : HistoryNote.OTHER_MATCHES, key -> new Counts());
  }
}
