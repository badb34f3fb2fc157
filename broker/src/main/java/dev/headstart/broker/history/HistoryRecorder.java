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
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Writes this broker's notes to the cluster's history. Notes wait in memory while it is
 * unavailable, so a broker that fails loses its unsaved ones: normally the counts of one interval,
 * except those of {@link #flushCounts}. Thread-safe; only {@link #saveLastCounts} blocks.
 */
public final class HistoryRecorder {
  /** The others are counted together, as in a digest. */
  private static final int MAX_MATCHES_PER_NOTE = 256;

  static final long MIN_NOTED_WAIT_MS = 300;
  private static final long MIN_FLUSH_INTERVAL_MS = 50;

  /** A longer time between two intervals means that this process was paused. */
  private static final long MAX_INTERVAL_MS = 1000;

  private static final int MAX_NOTES_PER_RECORD = 64;

  /** A record ends with the note that takes its JSON beyond this size. */
  private static final int MAX_RECORD_BYTES = 1 << 20;

  private static final class Counts {
    final Map<Refusal.Reason, Long> refused = new EnumMap<>(Refusal.Reason.class);
    final Map<Long, Long> countsByWaitMs = new TreeMap<>();
    final Map<Long, Long> countsByPartWaitMs = new TreeMap<>();
    final Map<Long, Long> countsByRetryAgeMs = new TreeMap<>();
    double offered;
    long readmitted;

    boolean isUrgent() {
      return !refused.isEmpty()
          || readmitted > 0
          || !countsByWaitMs.isEmpty()
          || !countsByPartWaitMs.isEmpty()
          || !countsByRetryAgeMs.isEmpty();
    }
  }

  private final int brokerId;
  private final HistoryStore store;
  private final Map<String, Counts> countsByMatch = new TreeMap<>();
  private final Deque<HistoryNote> unsavedNotes = new ArrayDeque<>();
  private final Executor flushExecutor;

  /** Each completes when its note, which is in {@code unsavedNotes}, is stored. */
  private final IdentityHashMap<HistoryNote, CompletableFuture<Void>> savesByNote =
      new IdentityHashMap<>();

  /** Completes when the note of the current counts is stored. */
  private CompletableFuture<Void> nextSave = new CompletableFuture<>();

  private boolean isFlushScheduled;
  private long lastFlushMs;
  private long lastIntervalMs;
  private long pauseStartMs;
  private long pauseEndMs;
  private @Nullable Long simulatedLatencyMs;
  private long startMs;
  private long notedEventCount = -1;
  private long notedDecisionCount = -1;
  private boolean isSaving;

  public HistoryRecorder(int brokerId, HistoryStore store) {
    this(
        brokerId,
        store,
        CompletableFuture.delayedExecutor(MIN_FLUSH_INTERVAL_MS, TimeUnit.MILLISECONDS));
  }

  /** {@code flushExecutor} delays each task by {@link #MIN_FLUSH_INTERVAL_MS}. */
  HistoryRecorder(int brokerId, HistoryStore store, Executor flushExecutor) {
    this.flushExecutor = flushExecutor;
    this.brokerId = brokerId;
    this.store = store;
    startMs = store.getTimeMs();
    lastIntervalMs = startMs;
  }

  public synchronized void addRefusal(
      Refusal.Reason reason, Map<String, ? extends Number> messageCountsByMatch) {
    messageCountsByMatch.forEach(
        (match, count) ->
            getCounts(match).refused.merge(reason, Math.round(count.doubleValue()), Long::sum));
  }

  synchronized void addOffer(Map<String, ? extends Number> messageCountsByMatch) {
    messageCountsByMatch.forEach((match, count) -> getCounts(match).offered += count.doubleValue());
  }

  /** Notes an acknowledgement that came after a refusal, or after a long wait. */
  public void addSave(Map<String, Integer> messageCountsByMatch, boolean wasRefused, long waitMs) {
    if (wasRefused) {
      synchronized (this) {
        messageCountsByMatch.forEach((match, count) -> getCounts(match).readmitted += count);
      }
    } else {
      addWait(messageCountsByMatch, subtractPause(waitMs), counts -> counts.countsByWaitMs);
    }
  }

  /** Notes a part that was saved {@code waitMs} after its large batch arrived. */
  void addPart(Map<String, Integer> messageCountsByMatch, long waitMs) {
    addWait(messageCountsByMatch, subtractPause(waitMs), counts -> counts.countsByPartWaitMs);
  }

  /**
   * Notes an attempt that began {@code ageMs} after the batch's first one. Its producer was still
   * waiting then, also if this broker was paused.
   */
  void addRetry(Map<String, Integer> messageCountsByMatch, long ageMs) {
    addWait(
        messageCountsByMatch,
        Math.min(ageMs, HistoryStore.MAX_NOTE_DELAY_MS),
        counts -> counts.countsByRetryAgeMs);
  }

  private void addWait(
      Map<String, Integer> messageCountsByMatch,
      long waitMs,
      Function<Counts, Map<Long, Long>> selectCounts) {
    if (waitMs < MIN_NOTED_WAIT_MS) {
      return;
    }
    synchronized (this) {
      messageCountsByMatch.forEach(
          (match, count) ->
              selectCounts
                  .apply(getCounts(match))
                  .merge(waitMs / 100 * 100, (long) count, Long::sum));
    }
    var unused = flushCounts();
  }

  /** A producer leaves a paused broker, and its retry says how long it waited. */
  private long subtractPause(long waitMs) {
    if (waitMs < MIN_NOTED_WAIT_MS) {
      return waitMs;
    }
    long nowMs = store.getTimeMs();
    synchronized (this) {
      detectPause(nowMs);
      return waitMs - Math.max(0, pauseEndMs - Math.max(pauseStartMs, nowMs - waitMs));
    }
  }

  private void detectPause(long nowMs) {
    if (nowMs - lastIntervalMs > MAX_INTERVAL_MS) {
      pauseStartMs = lastIntervalMs;
      pauseEndMs = nowMs;
      lastIntervalMs = nowMs;
    }
  }

  /** Completes when the counts so far are stored, and never if their note is discarded. */
  CompletableFuture<Void> flushCounts() {
    long nowMs = store.getTimeMs();
    CompletableFuture<Void> save;
    synchronized (this) {
      save = countsByMatch.isEmpty() ? findLastSave() : nextSave;
      // A note's time identifies it, and only finishInterval begins a new second.
      long nextStartMs = Math.max(startMs + 1, nowMs);
      boolean canFlush =
          nextStartMs / 1000 == startMs / 1000 && unsavedNotes.size() < MAX_NOTES_PER_RECORD;
      if (canFlush && Math.abs(nowMs - lastFlushMs) >= MIN_FLUSH_INTERVAL_MS) {
        addNote(null, List.of(), List.of());
        startMs = nextStartMs;
        lastFlushMs = nowMs;
      } else if (canFlush && !isFlushScheduled && !countsByMatch.isEmpty()) {
        isFlushScheduled = true;
        flushExecutor.execute(this::runScheduledFlush);
      }
    }
    saveNotes();
    return save.copy();
  }

  /** Stores the counts of a stopping broker. It blocks for up to half a second. */
  public void saveLastCounts() {
    flushCounts().completeOnTimeout(null, 500, TimeUnit.MILLISECONDS).join();
  }

  private CompletableFuture<Void> findLastSave() {
    return savesByNote.getOrDefault(unsavedNotes.peekLast(), completedFuture(null));
  }

  private void runScheduledFlush() {
    synchronized (this) {
      isFlushScheduled = false;
      if (countsByMatch.isEmpty()) {
        return;
      }
    }
    var unused = flushCounts();
  }

  /**
   * Ends a digest interval. It writes a note at the end of each second, and at once after a refusal
   * or a wait.
   *
   * @param controlState present on the controller's broker
   * @param simulatedLatencyMs null unless this is a shadow cluster, which counts its offers
   *     exactly, through {@link #addOffer}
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
      this.simulatedLatencyMs = simulatedLatencyMs;
      detectPause(nowMs);
      lastIntervalMs = nowMs;
      digest.matches().stream()
          .filter(match -> simulatedLatencyMs == null && match.messageCount() > 0)
          .forEach(match -> getCounts(match.match()).offered += match.messageCount());
      if (endsSecond || countsByMatch.values().stream().anyMatch(Counts::isUrgent)) {
        addControlNote(sample, controlState.orElse(null));
        startMs = nowMs == startMs ? nowMs + 1 : nowMs;
      }
      unsavedNotes.removeIf(note -> nowMs - note.timeMs() > HistoryStore.MAX_NOTE_DELAY_MS);
      savesByNote.keySet().removeIf(note -> nowMs - note.timeMs() > HistoryStore.MAX_NOTE_DELAY_MS);
    }
    saveNotes();
  }

  private void addNote(
      HistoryNote.@Nullable Sample sample,
      List<ClusterStatus.Event> events,
      List<ScalingDecision> decisions) {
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
                        entry.getValue().countsByPartWaitMs,
                        entry.getValue().countsByRetryAgeMs,
                        simulatedLatencyMs))
            .toList();
    countsByMatch.clear();
    if (sample != null || !traffic.isEmpty() || !events.isEmpty() || !decisions.isEmpty()) {
      HistoryNote note = new HistoryNote(startMs, brokerId, traffic, sample, events, decisions);
      unsavedNotes.add(note);
      savesByNote.put(note, nextSave);
      nextSave = new CompletableFuture<>();
    }
  }

  private void addControlNote(HistoryNote.@Nullable Sample sample, @Nullable ControlState state) {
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
    addNote(sample, events, decisions);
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

  /** After a failure, {@code savedNotes} is empty, and the next interval or flush tries again. */
  private void finishSave(List<HistoryNote> savedNotes) {
    List<CompletableFuture<Void>> saves;
    synchronized (this) {
      isSaving = false;
      savedNotes.forEach(unsavedNotes::remove);
      saves = savedNotes.stream().map(savesByNote::remove).filter(Objects::nonNull).toList();
    }
    saves.forEach(save -> save.complete(null));
    if (!savedNotes.isEmpty()) {
      saveNotes();
    }
  }

  private Counts getCounts(String match) {
    boolean fits = countsByMatch.size() < MAX_MATCHES_PER_NOTE || countsByMatch.containsKey(match);
    return countsByMatch.computeIfAbsent(
        fits ? match : HistoryNote.OTHER_MATCHES, key -> new Counts());
  }
}
