package dev.headstart.broker.shard.state;

import dev.headstart.core.record.SegmentRecord;

/**
 * The clocks of the latest {@link LogEntry}, none of which moves back, and the outages that do not
 * count against a retention. The apply thread writes; the getters of the three clocks are
 * thread-safe.
 */
final class ShardClocks {
  private final ExpiryClock recordClock = new ExpiryClock();

  /** Stops with the producer clock, because any shard's outage keeps a key's messages away. */
  private final ExpiryClock keyClock = new ExpiryClock();

  private volatile long clockMs;
  private volatile long producerClockMs;
  private volatile long timeMs = SegmentRecord.NO_TIME;

  void advanceClocks(LogEntry entry) {
    long stepMs = Math.max(0, entry.clockMs() - clockMs);
    long producerStepMs = Math.max(0, entry.producerClockMs() - producerClockMs);
    clockMs = Math.max(clockMs, entry.clockMs());
    producerClockMs = Math.max(producerClockMs, entry.producerClockMs());
    timeMs = Math.max(timeMs, entry.timeMs());
    if (entry.getRules().excludesOutages()) {
      recordClock.addOutage(clockMs, Math.min(stepMs, entry.outageMs() - getOutageMs()));
      keyClock.addOutage(clockMs, stepMs - producerStepMs);
    }
  }

  long getClockMs() {
    return clockMs;
  }

  long getProducerClockMs() {
    return producerClockMs;
  }

  long getTimeMs() {
    return timeMs;
  }

  long getOutageMs() {
    return recordClock.getOutageMs();
  }

  /** Returns the log clock of a record that is {@code ageMs} old, without this shard's outages. */
  long computeRecordCutoffMs(long ageMs) {
    return recordClock.computeCutoffMs(clockMs, ageMs);
  }

  /** Returns the log clock of a key that has been idle for {@code ageMs}, without any outage. */
  long computeKeyCutoffMs(long ageMs) {
    return keyClock.computeCutoffMs(clockMs, ageMs);
  }

  void captureState(Checkpoint.Builder checkpoint) {
    checkpoint.addSection(
        CheckpointSection.CLOCKS,
        writer -> {
          writer.writeLong(clockMs);
          writer.writeLong(producerClockMs);
          writer.writeLong(timeMs);
        });
    checkpoint.addSection(CheckpointSection.RECORD_CLOCK, recordClock::writeTo);
    checkpoint.addSection(CheckpointSection.KEY_CLOCK, keyClock::writeTo);
  }

  void restoreState(Checkpoint checkpoint) {
    checkpoint.readSection(
        CheckpointSection.CLOCKS,
        reader -> {
          clockMs = reader.readLong();
          producerClockMs = reader.readLong();
          timeMs = reader.readLong();
        });
    checkpoint.readSection(CheckpointSection.RECORD_CLOCK, recordClock::restoreFrom);
    checkpoint.readSection(CheckpointSection.KEY_CLOCK, keyClock::restoreFrom);
  }
}
