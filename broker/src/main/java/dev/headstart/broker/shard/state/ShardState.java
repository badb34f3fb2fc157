package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.OffsetRange;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.RetentionOverride;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.replication.StateSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The state of one shard, as a function of its log: it reads no clock and no configuration, and
 * starts no thread. One thread calls {@link #apply} and {@link #captureSnapshot}; the getters are
 * thread-safe.
 */
public final class ShardState {
  /** A segment spans this fraction of the retention at most, which bounds how late it expires. */
  private static final int SEGMENTS_PER_RETENTION = 8;

  private static final int SCORE_CACHE_DIVISOR = 8;
  private static final Registration APPLIED = new Registration(Registration.Outcome.NEW, -1);

  /** The producers whose home is this shard. */
  private final ProducerTable registeredBatches = new ProducerTable();

  /** The producers that have messages on this shard. */
  private final ProducerTable appendedBatches = new ProducerTable();

  private final KeyTable keys = new KeyTable();
  private final SegmentLog messages;
  private final SegmentLog scores;
  private final MessageScanner scanner;
  private final ScoreApplier scoreApplier;
  private volatile long clockMs;
  private volatile RetentionOverride retention = RetentionOverride.NONE;
  private volatile long oldestUnscoredClockMs = Long.MAX_VALUE;

  /** Restores {@code snapshot}, whose files are in {@code directory}, or the initial state. */
  public ShardState(
      Path directory, long cacheBytes, FileRepairer repairer, Optional<StateSnapshot> snapshot) {
    long scoreCacheBytes = cacheBytes / SCORE_CACHE_DIVISOR;
    messages = new SegmentLog(directory, "messages", cacheBytes - scoreCacheBytes);
    scores = new SegmentLog(directory, "scores", scoreCacheBytes);
    if (snapshot.isPresent()) {
      Checkpoint checkpoint = Checkpoint.decode(snapshot.get().checkpoint());
      clockMs = checkpoint.clockMs();
      retention = checkpoint.retention();
      checkpoint.registeredBatches().forEach(registeredBatches::putRow);
      checkpoint.appendedBatches().forEach(appendedBatches::putRow);
      checkpoint.keys().forEach(keys::putRow);
      messages.restoreIndex(checkpoint.messageIndex());
      scores.restoreIndex(checkpoint.scoreIndex());
    }
    scanner = new MessageScanner(messages, repairer, scores.getEndOffset());
    scoreApplier = new ScoreApplier(scanner, scores, keys);
  }

  /**
   * Applies {@code entry} and returns one result for each command. It reads the disk only to score
   * a backlog that exceeds the cache.
   */
  public List<Registration> apply(LogEntry entry) throws IOException {
    long previousClockMs = clockMs;
    clockMs = Math.max(previousClockMs, entry.clockMs());
    List<Registration> results = new ArrayList<>(entry.commands().size());
    for (ShardCommand command : entry.commands()) {
      results.add(applyCommand(command, entry.settings()));
    }
    expireData(entry.settings());
    oldestUnscoredClockMs =
        getScoredCount() < getAdmittedCount() ? scanner.peekClockMs() : Long.MAX_VALUE;
    return results;
  }

  /**
   * Captures the state. The supplier encodes it, on any thread. The snapshot is valid once both
   * logs have written their pending records.
   */
  public Supplier<StateSnapshot> captureSnapshot() {
    Checkpoint checkpoint =
        new Checkpoint(
            clockMs,
            retention,
            registeredBatches.copyRows(),
            appendedBatches.copyRows(),
            keys.copyRows(),
            messages.encodeIndex(),
            scores.encodeIndex());
    List<StateSnapshot.FilePrefix> files = new ArrayList<>(messages.listFilesForSnapshot());
    files.addAll(scores.listFilesForSnapshot());
    return () -> new StateSnapshot(checkpoint.encode(), files);
  }

  public ProducerTable getRegisteredBatches() {
    return registeredBatches;
  }

  public ProducerTable getAppendedBatches() {
    return appendedBatches;
  }

  public KeyTable getKeys() {
    return keys;
  }

  public SegmentLog getMessageLog() {
    return messages;
  }

  public SegmentLog getScoreLog() {
    return scores;
  }

  public long getAdmittedCount() {
    return messages.getEndOffset();
  }

  public long getScoredCount() {
    return scores.getEndOffset();
  }

  public OffsetRange getOffsets() {
    return new OffsetRange(scores.getFirstOffset(), scores.getEndOffset());
  }

  public long getClockMs() {
    return clockMs;
  }

  /** Returns the log clock of the oldest unscored message, or {@code Long.MAX_VALUE}. */
  public long getOldestUnscoredClockMs() {
    return oldestUnscoredClockMs;
  }

  public RetentionOverride getRetentionOverride() {
    return retention;
  }

  private long getRetentionMs(LogEntry.Settings settings) {
    return retention.resolveRetentionMs(settings.retentionMs());
  }

  private Registration applyCommand(ShardCommand command, LogEntry.Settings settings)
      throws IOException {
    SegmentLog.RollPolicy policy =
        new SegmentLog.RollPolicy(
            settings.segmentBytes(), getRetentionMs(settings) / SEGMENTS_PER_RETENTION);
    if (command instanceof ShardCommand.Register register) {
      return registeredBatches.register(register.batch(), clockMs, settings.maxProducers());
    } else if (command instanceof ShardCommand.Append append) {
      // Only registered producers append, so the limits of the home shards bound this table.
      Registration result = appendedBatches.register(append.batch(), clockMs, Integer.MAX_VALUE);
      if (result.outcome() == Registration.Outcome.NEW) {
        for (ShardBlock.Chunk chunk : append.chunks()) {
          messages.append(chunk.messageCount(), clockMs, chunk.compressedMessages(), policy);
        }
      }
      return result;
    } else if (command instanceof ShardCommand.Scores newScores
        && newScores.getEndOffset() <= getAdmittedCount()) {
      scoreApplier.applyScores(newScores, clockMs, policy);
    } else if (command instanceof ShardCommand.SetRetention change
        && !retention.version().isAfter(change.retention().version())) {
      retention = change.retention();
    }
    return APPLIED;
  }

  private void expireData(LogEntry.Settings settings) {
    long retentionMs = getRetentionMs(settings);
    scores.dropThroughClock(clockMs - retentionMs);
    long earliestOffset = scores.getFirstOffset();
    messages.dropBeforeOffset(earliestOffset);
    long stateRetentionMs = Math.max(retentionMs, settings.minStateRetentionMs());
    registeredBatches.expireRows(clockMs, stateRetentionMs);
    appendedBatches.expireRows(clockMs, stateRetentionMs);
    keys.expireRows(clockMs - stateRetentionMs, earliestOffset);
  }
}
