package dev.headstart.broker.shard.scoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.headstart.broker.dispatch.ScoreListener;
import dev.headstart.broker.shard.segment.DamagedFileException;
import dev.headstart.broker.shard.state.FileRepairer;
import dev.headstart.broker.shard.state.ShardState;
import dev.headstart.core.config.StorageConfig;
import dev.headstart.core.record.SegmentRecord;
import dev.headstart.core.task.LoopGuard;
import dev.headstart.replication.GroupId;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has a shard's unscored messages scored while this replica leads. It reads them from the message
 * log on its own thread, so new messages, a backlog on disk and the messages that an earlier leader
 * left unscored all take the same path. Thread-safe; no method blocks.
 */
public final class ShardScorer implements AutoCloseable {
  private static final int READ_BYTES = 256 << 10;

  /** Bounds the scores that wait in memory while the log commits nothing: 1.4 s of 6,000,000/s. */
  private static final long MAX_UNCOMMITTED_MESSAGES = 1 << 23;

  private static final long IDLE_INTERVAL_NS = MILLISECONDS.toNanos(100);

  /** The state of one leadership. */
  private static final class Leadership {
    final ChunkAssigner assigner;
    final Consumer<SegmentRecord> admissionListener;
    long reportedOffset;
    long assignedOffset;

    Leadership(
        ChunkAssigner assigner, Consumer<SegmentRecord> admissionListener, long firstOffset) {
      this.assigner = assigner;
      this.admissionListener = admissionListener;
      reportedOffset = firstOffset;
      assignedOffset = firstOffset;
    }
  }

  private final int shard;
  private final ShardState state;
  private final ShardPeers peers;
  private final StorageConfig config;
  private final FileRepairer repairer;
  private final Thread thread;
  private volatile @Nullable Leadership leadership;
  private volatile boolean isClosed;

  public ShardScorer(
      GroupId group,
      ShardState state,
      ShardPeers peers,
      StorageConfig config,
      FileRepairer repairer) {
    shard = group.index();
    this.state = state;
    this.peers = peers;
    this.config = config;
    this.repairer = repairer;
    thread = LoopGuard.createThread(group + "-feed", this::runLoop, () -> isClosed);
    thread.start();
  }

  /**
   * Must be called on the apply thread.
   *
   * @param scoreListener receives the scores of all holders, from the first uncommitted offset
   * @param admissionListener receives each record with such offsets once
   */
  public void startLeading(
      long term, ScoreListener scoreListener, Consumer<SegmentRecord> admissionListener) {
    long nowNs = System.nanoTime();
    ChunkAssigner assigner =
        new ChunkAssigner(
            shard,
            term,
            peers,
            new ScoreMerger(state.getScoredCount(), scoreListener),
            new SharingRule(
                config.sharedDispatchRate().perSecond(), state.getAdmittedCount(), nowNs),
            () -> LockSupport.unpark(thread),
            System::nanoTime);
    leadership = new Leadership(assigner, admissionListener, state.getScoredCount());
    LockSupport.unpark(thread);
  }

  public void stopLeading() {
    leadership = null;
    LockSupport.unpark(thread);
  }

  /** Must be called after each applied entry. */
  public void onEntryApplied() {
    if (leadership != null) {
      LockSupport.unpark(thread);
    }
  }

  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(thread);
  }

  private void runLoop() {
    Leadership previous = null;
    while (!isClosed || previous != null) {
      Leadership current = isClosed ? null : leadership;
      if (previous != null && !previous.equals(current)) {
        previous.assigner.close();
      }
      previous = current;
      if (current == null) {
        LockSupport.parkNanos(isClosed ? 0 : Long.MAX_VALUE);
      } else if (!runCycle(current)) {
        LockSupport.parkNanos(
            current.assigner.hasRemoteWork() ? Holder.POLL_INTERVAL_NS : IDLE_INTERVAL_NS);
      }
    }
  }

  /** Returns whether the next cycle can assign more records at once. */
  private boolean runCycle(Leadership current) {
    long nowNs = System.nanoTime();
    current.assigner.reviewHolders(state.getAdmittedCount(), state.getScoredCount(), nowNs);
    boolean hasMore = false;
    try {
      hasMore = reportRecords(current);
      hasMore |= assignRecords(current, nowNs);
    } catch (DamagedFileException e) {
      repairer.startRepair(e);
    }
    current.assigner.sendCalls(
        state.getScoredCount(),
        state.getParkedList().getSize() < config.maxParkedPerShard(),
        nowNs);
    return hasMore;
  }

  private boolean reportRecords(Leadership current) throws DamagedFileException {
    List<SegmentRecord> records = readRecords(current.reportedOffset, getLimitOffset());
    for (SegmentRecord record : records) {
      current.admissionListener.accept(record);
      current.reportedOffset = record.getEndOffset();
    }
    return !records.isEmpty() && current.reportedOffset < getLimitOffset();
  }

  private boolean assignRecords(Leadership current, long nowNs) throws DamagedFileException {
    List<SegmentRecord> records = readRecords(current.assignedOffset, current.reportedOffset);
    for (SegmentRecord record : records) {
      long ageMs = state.getClockMs() - record.getClockMs();
      if (!current.assigner.tryAssignChunk(record, current.assignedOffset, ageMs, nowNs)) {
        return false;
      }
      current.assignedOffset = record.getEndOffset();
    }
    return !records.isEmpty() && current.assignedOffset < current.reportedOffset;
  }

  private long getLimitOffset() {
    return Math.min(state.getAdmittedCount(), state.getScoredCount() + MAX_UNCOMMITTED_MESSAGES);
  }

  private List<SegmentRecord> readRecords(long offset, long limitOffset)
      throws DamagedFileException {
    return offset < limitOffset
        ? state.getMessageLog().read(offset, limitOffset, READ_BYTES)
        : List.of();
  }
}
