package dev.headstart.broker.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.autoscaler.signal.TrafficDigest;
import dev.headstart.autoscaler.signal.TrafficSampler;
import dev.headstart.broker.control.state.ControlState;
import dev.headstart.broker.control.state.RecentItems;
import dev.headstart.broker.control.state.RecordedEvent;
import dev.headstart.broker.ingress.IngressRecorder;
import dev.headstart.broker.shard.HistoryStore;
import dev.headstart.core.Json;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.Refusal;
import dev.headstart.core.control.ScalingDecision;
import dev.headstart.core.history.HistoryNote;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Writes this broker's notes to the cluster's history, at least one for each second. They wait in
 * memory while it is unavailable, and are numbered, so a reader knows of any that are lost.
 * Thread-safe; only {@link #saveLastCounts} blocks.
 */
public final class HistoryRecorder implements IngressRecorder {
  private static final int MAX_MATCHES_PER_NOTE = 256;

  /** Any further matches of one second are counted together. */
  private static final int MAX_MATCH_COUNT = 64 * MAX_MATCHES_PER_NOTE;

  /** Beyond this many rows of traffic, the oldest unsaved notes are discarded. */
  private static final int MAX_UNSAVED_ROW_COUNT = 1 << 18;

  private static final long MIN_NOTED_WAIT_MS = 300;

  private static final int MAX_NOTES_PER_RECORD = 64;

  /** A record ends with the note that takes its JSON beyond this size. */
  private static final int MAX_RECORD_BYTES = 1 << 20;

  private static final class Counts {
    final Map<Refusal.Reason, Long> refused = new EnumMap<>(Refusal.Reason.class);

    final Map<Long, Long> countsByPartWaitMs = new TreeMap<>();
    double offered;
    long readmitted;

    boolean hasOnlyOffers() {
      return refused.isEmpty() && readmitted == 0 && countsByPartWaitMs.isEmpty();
    }
  }

  private final int brokerId;
  private final HistoryStore store;
  private final LongSupplier clockMs;
  private final Map<String, Counts> countsByMatch = new TreeMap<>();
  private final Deque<HistoryNote> unsavedNotes = new ArrayDeque<>();
  private final long runStartMs;
  private long noteCount;

  /** Completes when the last note of a stopping broker is stored. */
  private final CompletableFuture<Void> lastSave = new CompletableFuture<>();

  private boolean isStopped;
  private @Nullable Long simulatedLatencyMs;
  private long startMs;
  private long notedEventCount = -1;
  private long notedDecisionCount = -1;
  private boolean isSaving;

  public HistoryRecorder(int brokerId, HistoryStore store, LongSupplier clockMs) {
    this.clockMs = clockMs;
    this.brokerId = brokerId;
    this.store = store;
    startMs = clockMs.getAsLong();
    runStartMs = startMs;
  }

  @Override
  public synchronized void recordFirstRefusal(
      Refusal.Reason reason, Map<String, ? extends Number> messageCountsByMatch) {
    messageCountsByMatch.forEach(
        (match, count) ->
            getCounts(match).refused.merge(reason, Math.round(count.doubleValue()), Long::sum));
  }

  @Override
  public synchronized void recordObservation(Map<String, ? extends Number> messageCountsByMatch) {
    messageCountsByMatch.forEach((match, count) -> getCounts(match).offered += count.doubleValue());
  }

  @Override
  public synchronized void recordReadmission(Map<String, Integer> messageCountsByMatch) {
    messageCountsByMatch.forEach((match, count) -> getCounts(match).readmitted += count);
  }

  @Override
  public synchronized void recordPart(Map<String, Integer> messageCountsByMatch, long waitMs) {
    if (waitMs >= MIN_NOTED_WAIT_MS) {
      messageCountsByMatch.forEach(
          (match, count) ->
              getCounts(match)
                  .countsByPartWaitMs
                  .merge(waitMs / 100 * 100, (long) count, Long::sum));
    }
  }

  /** Stores the counts of a stopping broker. It blocks for up to half a second. */
  public void saveLastCounts() {
    synchronized (this) {
      if (!isStopped) {
        isStopped = true;
        addNotes(null, List.of(), List.of());
      }
    }
    saveNotes();
    lastSave.completeOnTimeout(null, 500, TimeUnit.MILLISECONDS).join();
  }

  /**
   * Ends a digest interval, and writes the notes of a second that has ended.
   *
   * @param controlState present on the controller's broker
   * @param simulatedLatencyMs null unless this is a shadow cluster, which counts its offers
   *     exactly, through {@link #recordObservation}
   */
  public void finishInterval(
      TrafficDigest digest,
      Supplier<ClusterStatus> status,
      Optional<ControlState> controlState,
      @Nullable Long simulatedLatencyMs) {
    // The timer may run a millisecond before the end of an interval.
    long nowMs = clockMs.getAsLong() + 5;
    boolean endsSecond = nowMs / 1000 != startMs / 1000;
    HistoryNote.Sample sample =
        controlState
            .filter(state -> endsSecond)
            .map(state -> status.get())
            .filter(current -> current.controller() != null)
            .map(current -> HistoryNote.Sample.of(current, nowMs))
            .orElse(null);
    synchronized (this) {
      this.simulatedLatencyMs = simulatedLatencyMs;

      digest.matches().stream()
          .filter(match -> simulatedLatencyMs == null && match.messageCount() > 0)
          .forEach(match -> getCounts(match.match()).offered += match.messageCount());
      if (endsSecond && !isStopped) {
        addControlNotes(sample, controlState.orElse(null));
        startMs = nowMs;
        discardOldNotes(nowMs);
      }
    }
    saveNotes();
  }

  private void discardOldNotes(long nowMs) {
    unsavedNotes.removeIf(note -> nowMs - note.timeMs() > HistoryStore.MAX_NOTE_DELAY_MS);
    long rowCount = unsavedNotes.stream().mapToLong(note -> note.traffic().size()).sum();
    while (rowCount > MAX_UNSAVED_ROW_COUNT) {
      rowCount -= unsavedNotes.remove().traffic().size();
    }
  }

  private void addNotes(
      HistoryNote.@Nullable Sample sample,
      List<ClusterStatus.Event> events,
      List<ScalingDecision> decisions) {
    if (simulatedLatencyMs == null) {
      combineSmallMatches();
    }
    List<HistoryNote.Traffic> traffic =
        countsByMatch.entrySet().stream()
            .map(
                entry ->
                    new HistoryNote.Traffic(
                        entry.getKey(),
                        Math.round(entry.getValue().offered),
                        entry.getValue().refused,
                        entry.getValue().readmitted,
                        Map.of(),
                        entry.getValue().countsByPartWaitMs,
                        Map.of(),
                        simulatedLatencyMs))
            .toList();
    countsByMatch.clear();
    int count = Math.max(1, (traffic.size() + MAX_MATCHES_PER_NOTE - 1) / MAX_MATCHES_PER_NOTE);
    // A note's time identifies it, and lies within the second of its counts.
    long firstMs = Math.min(startMs, startMs / 1000 * 1000 + 1000 - count);
    for (int index = 0; index < count; index++) {
      int firstRow = index * MAX_MATCHES_PER_NOTE;
      boolean isLast = index == count - 1;
      unsavedNotes.add(
          new HistoryNote(
              firstMs + index,
              brokerId,
              traffic.subList(firstRow, Math.min(traffic.size(), firstRow + MAX_MATCHES_PER_NOTE)),
              index == 0 ? sample : null,
              index == 0 ? events : List.of(),
              index == 0 ? decisions : List.of(),
              new HistoryNote.RunPosition(runStartMs, noteCount++, isStopped && isLast)));
    }
  }

  /** Outside a shadow cluster the shards' logs count every match, so the notes need not. */
  private void combineSmallMatches() {
    List<String> smallMatches =
        countsByMatch.entrySet().stream()
            .filter(entry -> !entry.getKey().equals(HistoryNote.OTHER_MATCHES))
            .filter(entry -> entry.getValue().hasOnlyOffers())
            .sorted(Comparator.comparingDouble(entry -> -entry.getValue().offered))
            .skip(TrafficSampler.MAX_LARGE_MATCH_COUNT)
            .map(Map.Entry::getKey)
            .toList();
    for (String match : smallMatches) {
      double offered = Objects.requireNonNull(countsByMatch.remove(match)).offered;
      getCounts(HistoryNote.OTHER_MATCHES).offered += offered;
    }
  }

  private void addControlNotes(HistoryNote.@Nullable Sample sample, @Nullable ControlState state) {
    List<ClusterStatus.Event> events = List.of();
    List<ScalingDecision> decisions = List.of();
    if (state != null) {
      events =
          listNewItems(state.events(), notedEventCount, RecordedEvent::timeMs).stream()
              .filter(event -> !event.stale())
              .map(RecordedEvent::toStatus)
              .toList();
      // Reports are built from the notes and passed on, so those hold no word of a user.
      decisions =
          listNewItems(state.decisions(), notedDecisionCount, ScalingDecision::timeMs).stream()
              .map(ScalingDecision::withoutTerms)
              .toList();
    }
    notedEventCount = state == null ? -1 : state.events().totalCount();
    notedDecisionCount = state == null ? -1 : state.decisions().totalCount();
    addNotes(sample, events, decisions);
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
            .whenComplete((result, failure) -> finishSave(failure == null ? notes : List.of()));
  }

  /** After a failure, {@code savedNotes} is empty, and the next interval tries again. */
  private void finishSave(List<HistoryNote> savedNotes) {
    synchronized (this) {
      isSaving = false;
      savedNotes.forEach(unsavedNotes::remove);
      if (isStopped && unsavedNotes.isEmpty()) {
        lastSave.complete(null);
      }
    }
    if (!savedNotes.isEmpty()) {
      saveNotes();
    }
  }

  private Counts getCounts(String match) {
    boolean fits = countsByMatch.size() < MAX_MATCH_COUNT || countsByMatch.containsKey(match);
    return countsByMatch.computeIfAbsent(
        fits ? match : HistoryNote.OTHER_MATCHES, key -> new Counts());
  }
}
