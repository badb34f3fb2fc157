package dev.headstart.broker.shard.leader;

import dev.headstart.broker.shard.state.LogEntry;
import dev.headstart.broker.shard.state.ShardCommand;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Continues the two clocks of a shard's {@link LogEntry}s during one term. Thread-safe.
 *
 * <p>The producer clock stops while any shard commits nothing. A retry reaches this shard only
 * after its home shard has registered it, so during any shard's outage a producer that retries
 * without a pause is indistinguishable from an idle one.
 */
final class LeaderClock {
  /** Twice the interval of an idle shard's entries. */
  private static final long MAX_COMMIT_AGE_MS = 2000;

  private final LongSupplier logClockMs;
  private final LongSupplier oldestCommitAgeMs;
  private final LogEntry.Settings settings;
  private long producerClockMs;
  private long previousEntryMs;

  /**
   * Starts the producer clock at {@code producerClockMs}.
   *
   * @param oldestCommitAgeMs the longest time for which any shard is not known to have committed
   */
  LeaderClock(
      LongSupplier logClockMs,
      long producerClockMs,
      LongSupplier oldestCommitAgeMs,
      LogEntry.Settings settings) {
    this.logClockMs = logClockMs;
    this.producerClockMs = producerClockMs;
    this.oldestCommitAgeMs = oldestCommitAgeMs;
    this.settings = settings;
    previousEntryMs = logClockMs.getAsLong();
  }

  synchronized LogEntry createEntry(List<ShardCommand> commands) {
    long nowMs = logClockMs.getAsLong();
    if (Math.max(nowMs - previousEntryMs, oldestCommitAgeMs.getAsLong()) <= MAX_COMMIT_AGE_MS) {
      producerClockMs += nowMs - previousEntryMs;
    }
    previousEntryMs = nowMs;
    return new LogEntry(nowMs, producerClockMs, settings, commands);
  }
}
