package dev.headstart.broker.shard.scoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.headstart.core.record.SegmentRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A shard leader's view of one broker that can score its chunks: the chunks that it has, and the
 * call in flight. Confined to the {@link ShardScorer}'s thread.
 */
final class Holder {
  static final long POLL_INTERVAL_NS = MILLISECONDS.toNanos(20);

  /** About 40 MB of real texts, which is what a feed takes. */
  private static final long MAX_ASSIGNED_BYTES = 16 << 20;

  /** Keeps a call much shorter than its timeout. */
  private static final int MAX_CALL_BYTES = 2 << 20;

  private static final long PROBE_INTERVAL_NS = MILLISECONDS.toNanos(250);

  /** Longer than a restart and its catch-up, which a broker should finish without this load. */
  private static final long MAX_EXCLUSION_NS = SECONDS.toNanos(30);

  /** A leader that stalls sees the calls to many holders fail, and soon needs them all again. */
  private static final long FIRST_EXCLUSION_NS = SECONDS.toNanos(1);

  /** The messages of {@code record} from {@code firstOffset}, which take {@code bytes} stored. */
  record Assignment(SegmentRecord record, long firstOffset, long committedAtNs, int bytes) {}

  /** Sends one call to this holder, and merges the scores of its answer. */
  interface Transport {
    CompletableFuture<ScoreChunks.Answer> sendCall(
        long sequence, ScoreChunks.Kind kind, List<ScoreChunks.Chunk> chunks);
  }

  final int id;

  /** The last time at which this holder had no chunks, was usable, or had no substitute. */
  long neededAtNs;

  private final Transport transport;
  private final NavigableMap<Long, Assignment> assignedByOffset = new TreeMap<>();
  private final NavigableMap<Long, Assignment> unsentByOffset = new TreeMap<>();
  private long assignedBytes;
  private @Nullable CompletableFuture<ScoreChunks.Answer> call;
  private long sequence;
  private long calledAtNs;
  private long excludedUntilNs;
  private long exclusionNs;
  private boolean isExcludedForLag;
  private boolean hasWorkers;
  private boolean isRequested;

  /** With {@code isTrusted}, the holder gets chunks before it has answered a call. */
  Holder(int id, boolean isTrusted, Transport transport, long nowNs) {
    this.id = id;
    this.transport = transport;
    hasWorkers = isTrusted;
    calledAtNs = nowNs - PROBE_INTERVAL_NS;
    excludedUntilNs = nowNs;
    neededAtNs = nowNs;
  }

  /** Returns whether the holder should get chunks. If not, it is tested when that is due. */
  boolean requestUse(long nowNs) {
    isRequested |= !hasWorkers;
    return hasWorkers && !isExcluded(nowNs);
  }

  boolean isExcluded(long nowNs) {
    return nowNs - excludedUntilNs < 0;
  }

  boolean isExcludedForLag(long nowNs) {
    return isExcludedForLag && isExcluded(nowNs);
  }

  void excludeForLag(long nowNs) {
    exclude(MAX_EXCLUSION_NS, nowNs);
    isExcludedForLag = true;
  }

  /** The exclusion doubles with each failure that soon follows the previous one's. */
  void excludeForFailure(long nowNs) {
    long doubledNs = nowNs - excludedUntilNs < MAX_EXCLUSION_NS ? 2 * exclusionNs : 0;
    exclude(Math.max(FIRST_EXCLUSION_NS, Math.min(MAX_EXCLUSION_NS, doubledNs)), nowNs);
    isExcludedForLag = false;
  }

  /** Afterwards, the holder must answer a call before it gets chunks. */
  private void exclude(long durationNs, long nowNs) {
    exclusionNs = durationNs;
    excludedUntilNs = nowNs + durationNs;
    hasWorkers = false;
  }

  boolean isFull() {
    return assignedBytes >= MAX_ASSIGNED_BYTES;
  }

  boolean isActive() {
    return call != null || !assignedByOffset.isEmpty();
  }

  boolean hasUnsentChunks() {
    return !unsentByOffset.isEmpty();
  }

  Optional<Assignment> findFirstAssignment() {
    return Optional.ofNullable(assignedByOffset.firstEntry()).map(Map.Entry::getValue);
  }

  void assignChunk(Assignment assignment) {
    assignedByOffset.put(assignment.firstOffset(), assignment);
    unsentByOffset.put(assignment.firstOffset(), assignment);
    assignedBytes += assignment.bytes();
  }

  /** Forgets the leading chunks that have all their scores. */
  void removeScoredChunks(ScoreMerger merger) {
    while (!assignedByOffset.isEmpty()) {
      Assignment first = assignedByOffset.firstEntry().getValue();
      long endOffset = first.record().getEndOffset();
      if (merger.findMissingOffset(first.firstOffset(), endOffset) < endOffset) {
        return;
      }
      assignedByOffset.pollFirstEntry();
      unsentByOffset.remove(first.firstOffset());
      assignedBytes -= first.bytes();
    }
  }

  /** Ends the work on all chunks, and returns them. */
  List<Assignment> cancelChunks() {
    List<Assignment> cancelled = List.copyOf(assignedByOffset.values());
    assignedByOffset.clear();
    unsentByOffset.clear();
    assignedBytes = 0;
    call = null;
    // If this fails, the holder's lease expires.
    var unused = transport.sendCall(++sequence, ScoreChunks.Kind.CANCEL, List.of());
    return cancelled;
  }

  /** Takes the answer of the call in flight, if it has ended. Returns false if it has failed. */
  boolean collectAnswer(long nowNs) {
    CompletableFuture<ScoreChunks.Answer> ended = call;
    if (ended == null || !ended.isDone()) {
      return true;
    }
    call = null;
    hasWorkers = !ended.isCompletedExceptionally() && ended.join().hasWorkers();
    return !ended.isCompletedExceptionally();
  }

  /** Sends new chunks at once, and otherwise polls for scores, or tests the holder. */
  void sendDueCall(long nowNs) {
    boolean isDue =
        assignedByOffset.isEmpty()
            ? isRequested && !isExcluded(nowNs) && nowNs - calledAtNs >= PROBE_INTERVAL_NS
            : hasUnsentChunks() || nowNs - calledAtNs >= POLL_INTERVAL_NS;
    if (call != null || !isDue) {
      return;
    }
    ScoreChunks.Kind kind =
        assignedByOffset.size() > unsentByOffset.size()
            ? ScoreChunks.Kind.CONTINUE
            : ScoreChunks.Kind.START;
    List<ScoreChunks.Chunk> chunks = new ArrayList<>();
    for (int callBytes = 0; callBytes < MAX_CALL_BYTES && hasUnsentChunks(); ) {
      Assignment next = unsentByOffset.pollFirstEntry().getValue();
      long ageMs = NANOSECONDS.toMillis(nowNs - next.committedAtNs());
      chunks.add(new ScoreChunks.Chunk(next.record(), next.firstOffset(), ageMs));
      callBytes += next.record().getBytes().length;
    }
    isRequested = false;
    calledAtNs = nowNs;
    call = transport.sendCall(++sequence, kind, chunks);
  }
}
