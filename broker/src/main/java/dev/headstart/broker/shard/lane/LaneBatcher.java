package dev.headstart.broker.shard.lane;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.broker.shard.leader.EntryPacer;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.core.config.StorageConfig;
import dev.headstart.replication.ReplicatedGroup;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Packs the frames of one leadership into few log entries, at the pace of a shard. It has no
 * thread: a submission, a commit or a timer starts the next entry. Thread-safe; no method blocks.
 */
final class LaneBatcher {
  private static final int MAX_ENTRIES_IN_FLIGHT = 4;
  private static final int TARGET_ENTRY_BYTES = 2 << 20;
  private static final long MAX_QUEUED_BYTES = 64L << 20;

  /** A file spans this fraction of the retention at most, which bounds how late it is deleted. */
  private static final int SEGMENTS_PER_RETENTION = 16;

  private record Submission(
      List<byte[]> frames, long minPosition, int lengthBytes, CompletableFuture<Long> result) {}

  private final ReplicatedGroup group;
  private final LaneNetwork network;
  private final StorageConfig config;
  private final LongSupplier retentionMs;
  private final EntryPacer pacer;
  private final long startNs;
  private final long startClockMs;
  private final Deque<Submission> queue = new ArrayDeque<>();
  private long queuedBytes;
  private long releasedPosition;
  private int entriesInFlight;
  private boolean isTimerSet;

  LaneBatcher(
      ReplicatedGroup group,
      long lastClockMs,
      LaneNetwork network,
      StorageConfig config,
      LongSupplier retentionMs) {
    this.group = group;
    this.network = network;
    this.config = config;
    this.retentionMs = retentionMs;
    startNs = network.getTimeNs();
    pacer = new EntryPacer(config.entryInterval(), startNs);
    // The time since the last entry is unknown, so the open file takes no further frame.
    startClockMs = lastClockMs + createRollPolicy().maxSpanMs();
  }

  /** Returns the position of the first of {@code frames} after their commit. */
  CompletableFuture<Long> storeFrames(List<byte[]> frames, long minPosition) {
    Submission submission =
        new Submission(
            frames, minPosition, LaneEntry.countBytes(frames), new CompletableFuture<>());
    synchronized (this) {
      if (queuedBytes > MAX_QUEUED_BYTES) {
        return failedFuture(
            new ShardUnavailableException(
                group.getId() + " has " + queuedBytes + " bytes queued for its log"));
      }
      queue.add(submission);
      queuedBytes += submission.lengthBytes();
    }
    appendDueEntries();
    return submission.result();
  }

  /** Commits an entry that drops the files below {@code position}. */
  CompletableFuture<?> releaseFrames(long position) {
    synchronized (this) {
      releasedPosition = Math.max(releasedPosition, position);
    }
    return storeFrames(List.of(), 0);
  }

  private void appendDueEntries() {
    for (List<Submission> next = takeSubmissions(); !next.isEmpty(); next = takeSubmissions()) {
      appendEntry(next);
    }
  }

  private synchronized List<Submission> takeSubmissions() {
    if (queue.isEmpty() || entriesInFlight == MAX_ENTRIES_IN_FLIGHT) {
      return List.of();
    }
    long nowNs = network.getTimeNs();
    long delayNs = pacer.getDelayNs(nowNs);
    if (delayNs > 0 && queuedBytes < TARGET_ENTRY_BYTES) {
      if (!isTimerSet) {
        isTimerSet = true;
        network.schedule(delayNs, this::handleTimer);
      }
      return List.of();
    }
    List<Submission> submissions = new ArrayList<>();
    long entryBytes = 0;
    do {
      entryBytes += queue.element().lengthBytes();
      submissions.add(queue.remove());
    } while (!queue.isEmpty() && entryBytes + queue.element().lengthBytes() <= TARGET_ENTRY_BYTES);
    queuedBytes -= entryBytes;
    entriesInFlight++;
    pacer.recordEntry(nowNs);
    pacer.recordCommandCount(submissions.size());
    return submissions;
  }

  private void handleTimer() {
    synchronized (this) {
      isTimerSet = false;
    }
    appendDueEntries();
  }

  private void appendEntry(List<Submission> submissions) {
    long nowNs = network.getTimeNs();
    LaneEntry entry =
        new LaneEntry(
            startClockMs + NANOSECONDS.toMillis(nowNs - startNs),
            createRollPolicy(),
            getReleasedPosition(),
            submissions.stream().mapToLong(Submission::minPosition).max().orElseThrow(),
            submissions.stream().flatMap(submission -> submission.frames().stream()).toList());
    var unused =
        completedFuture(entry)
            .thenCompose(next -> group.append(next.encode(), config.operationTimeout()))
            .whenComplete((result, failure) -> completeEntry(submissions, nowNs, result, failure));
  }

  private void completeEntry(
      List<Submission> submissions, long appendedAtNs, byte[] result, @Nullable Throwable failure) {
    synchronized (this) {
      entriesInFlight--;
      pacer.recordCommitLatency(network.getTimeNs() - appendedAtNs);
    }
    long position = failure == null ? ByteBuffer.wrap(result).getLong() : 0;
    for (Submission submission : submissions) {
      if (failure == null) {
        submission.result().complete(position);
      } else {
        submission.result().completeExceptionally(failure);
      }
      position += submission.frames().size();
    }
    appendDueEntries();
  }

  private synchronized long getReleasedPosition() {
    return releasedPosition;
  }

  private SegmentLog.RollPolicy createRollPolicy() {
    return new SegmentLog.RollPolicy(
        (int) config.segmentSize().bytes(), retentionMs.getAsLong() / SEGMENTS_PER_RETENTION);
  }
}
