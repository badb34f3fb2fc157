package dev.headstart.broker.shard.state;

import static dev.headstart.broker.shard.state.ProducerActivity.MIN_WAIT_MS;

import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.RequestIds;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.control.Refusal;
import dev.headstart.core.history.ProducerWait;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The part of {@link ProducerActivity} for the requests of {@link RequestIds}. Their senders cannot
 * be told apart, so each request counts as a producer's first batch. Not thread-safe.
 */
final class RequestActivity {
  /** The retry of a request that this limit has removed counts as offered again. */
  private static final int MAX_REFUSAL_COUNT = 1 << 15;

  private static final long MAX_WAIT_MS = 3_600_000;

  /**
   * @param waitStartMs the time from which the sender's wait counts, or 0 if it does not
   */
  private record Row(BatchId request, long refusedMs, long waitStartMs) {
    static Row readFrom(BinaryReader reader) {
      return new Row(BatchCodec.readBatch(reader), reader.readLong(), reader.readLong());
    }

    void writeTo(BinaryWriter writer) {
      BatchCodec.writeBatch(request, writer);
      writer.writeLong(refusedMs);
      writer.writeLong(waitStartMs);
    }

    boolean isRefusalOf(BatchId other) {
      return request.sequence() == other.sequence() && request.mayHaveSameBody(other);
    }
  }

  private final IngressLog log;

  /** The refused requests, oldest first. */
  private final Map<String, Row> rowsById = new LinkedHashMap<>();

  RequestActivity(IngressLog log) {
    this.log = log;
  }

  long findRefusalMs(BatchId request) {
    Row row = rowsById.get(request.producer());
    return row != null && row.isRefusalOf(request) ? row.refusedMs : 0;
  }

  /** A refusal precedes its key's registration, so it is gone when the key can be used again. */
  void expireRefusals(long throughMs) {
    Iterator<Row> rows = rowsById.values().iterator();
    while (rows.hasNext()
        && (rows.next().refusedMs <= throughMs || rowsById.size() > MAX_REFUSAL_COUNT)) {
      rows.remove();
    }
  }

  void addRegistration(BatchAttempt attempt, long nowMs) {
    long refusedMs = findEarlierRefusalMs(attempt, nowMs);
    recordWaits(attempt, nowMs);
    if (refusedMs != 0) {
      putRow(new Row(attempt.id(), refusedMs, 0));
    }
  }

  /** Returns whether this is the first refusal of the attempt's messages. */
  boolean addRefusal(BatchAttempt attempt, Refusal.Reason reason, long nowMs) {
    long refusedMs = findEarlierRefusalMs(attempt, nowMs);
    // As for a producer, the time above a ceiling or a quota is no wait.
    if (reason != Refusal.Reason.QUOTA) {
      recordWaits(attempt, nowMs);
    }
    long waitStartMs = findWaitStartMs(attempt.id());
    if (waitStartMs == 0 || reason == Refusal.Reason.CEILING) {
      waitStartMs = nowMs;
    }
    putRow(
        new Row(
            attempt.id(),
            refusedMs == 0 ? nowMs : refusedMs,
            reason == Refusal.Reason.QUOTA ? 0 : waitStartMs));
    return refusedMs == 0;
  }

  void addAcknowledgement(ShardCommand.RecordWait wait, long nowMs) {
    addBlockage(wait.startMs(), Math.min(wait.endMs(), nowMs), wait.matchMask());
  }

  private long findEarlierRefusalMs(BatchAttempt attempt, long nowMs) {
    long claimedMs = attempt.summary().refusedMs();
    return claimedMs > 0 ? Math.min(claimedMs, nowMs) : findRefusalMs(attempt.id());
  }

  private long findWaitStartMs(BatchId request) {
    Row row = rowsById.get(request.producer());
    return row != null && row.isRefusalOf(request) ? row.waitStartMs : 0;
  }

  /** A row that replaces one of an earlier refusal moves to the end. */
  private void putRow(Row row) {
    String id = row.request.producer();
    Row replaced = rowsById.put(id, row);
    if (replaced != null && replaced.refusedMs != row.refusedMs) {
      rowsById.remove(id);
      rowsById.put(id, row);
    }
  }

  private void recordWaits(BatchAttempt attempt, long nowMs) {
    long matchMask = attempt.summary().matchMask();
    if (attempt.ageMs() == BatchAttempt.NO_AGE && matchMask != 0) {
      log.addWait(new ProducerWait(ProducerWait.Kind.FIRST, 0, nowMs, nowMs, 0, matchMask));
    }
    long waitStartMs = findWaitStartMs(attempt.id());
    addBlockage(
        waitStartMs > 0 ? waitStartMs : nowMs - Math.min(Math.max(0, attempt.ageMs()), MAX_WAIT_MS),
        nowMs,
        matchMask);
  }

  private void addBlockage(long startMs, long endMs, long matchMask) {
    if (endMs - startMs > MIN_WAIT_MS && matchMask != 0) {
      log.addWait(
          new ProducerWait(
              ProducerWait.Kind.BLOCKED, Long.hashCode(matchMask), startMs, endMs, 0, matchMask));
    }
  }

  void captureState(Checkpoint.Builder checkpoint) {
    checkpoint.addRows(
        CheckpointSection.REFUSED_REQUESTS, List.copyOf(rowsById.values()), Row::writeTo);
  }

  void restoreState(Checkpoint checkpoint) {
    checkpoint.readSection(
        CheckpointSection.REFUSED_REQUESTS,
        reader -> reader.readList(Row::readFrom).forEach(this::putRow));
  }
}
