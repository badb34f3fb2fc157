package dev.headstart.broker.shard.leader;

import dev.headstart.broker.dispatch.Feed;
import dev.headstart.broker.shard.segment.DamagedFileException;
import dev.headstart.broker.shard.state.FileRepairer;
import dev.headstart.broker.shard.state.ShardState;
import dev.headstart.core.record.MessageChunks;
import dev.headstart.core.record.SegmentRecord;
import dev.headstart.core.task.LoopGuard;
import dev.headstart.replication.GroupId;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Offers a shard's unscored messages to the dispatcher during one leadership. It reads them from
 * the message log on its own thread, so new messages, a backlog on disk and the messages that an
 * earlier leader left unscored all take the same path.
 */
final class FeedWriter implements AutoCloseable {
  private static final int READ_BYTES = 256 << 10;

  /** Bounds the scores that wait in memory while the log commits nothing. */
  private static final long MAX_UNCOMMITTED_MESSAGES = 1 << 20;

  private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ShardState state;
  private final Feed feed;
  private final FileRepairer repairer;
  private final LatencyTracker latency;
  private final Thread thread;
  private long nextOffset;
  private volatile boolean isClosed;

  FeedWriter(
      GroupId group, ShardState state, Feed feed, FileRepairer repairer, LatencyTracker latency) {
    this.state = state;
    this.feed = feed;
    this.repairer = repairer;
    this.latency = latency;
    nextOffset = state.getScoredCount();
    thread = LoopGuard.createThread(group + "-feed", this::runLoop, () -> isClosed);
    thread.start();
  }

  /** Signals that messages or scores have been committed. */
  void wakeUp() {
    LockSupport.unpark(thread);
  }

  @Override
  public void close() {
    isClosed = true;
    feed.close();
    wakeUp();
  }

  private void runLoop() {
    while (!isClosed) {
      if (!offerRecords()) {
        LockSupport.parkNanos(RETRY_INTERVAL_NS);
      }
    }
  }

  /** Returns false if nothing more can be offered now. */
  private boolean offerRecords() {
    long limitOffset =
        Math.min(state.getAdmittedCount(), state.getScoredCount() + MAX_UNCOMMITTED_MESSAGES);
    if (nextOffset >= limitOffset) {
      return false;
    }
    try {
      List<SegmentRecord> records = state.getMessageLog().read(nextOffset, limitOffset, READ_BYTES);
      for (SegmentRecord record : records) {
        if (!offerRecord(record)) {
          return false;
        }
      }
      return !records.isEmpty();
    } catch (DamagedFileException e) {
      repairer.startRepair(e);
      return false;
    }
  }

  private boolean offerRecord(SegmentRecord record) {
    byte[] chunk = record.decompressPayload();
    int start =
        MessageChunks.openCursor(chunk, nextOffset - record.getFirstOffset()).getMessageEnd();
    int count = (int) (record.getEndOffset() - nextOffset);
    if (!feed.offer(nextOffset, count, chunk, start, chunk.length - start)) {
      return false;
    }
    nextOffset = record.getEndOffset();
    latency.addAdmission(nextOffset, count, record.getClockMs());
    return true;
  }
}
