package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.codec.BinaryReader;
import dev.headstart.broker.shard.codec.BinaryWriter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The latest batch of each producer. A producer has one batch in flight, so one record for each is
 * enough to recognize every retry. The apply thread writes; any thread reads.
 */
public final class ProducerTable {
  /** A row is recent for this fraction of the retention. */
  private static final int RECENT_DIVISOR = 64;

  /** In order of {@code clockMs}, oldest first. */
  private final Map<String, Row> rows = new LinkedHashMap<>();

  private long recentSinceMs = Long.MAX_VALUE;

  /** A batch with the log clock of its latest attempt. */
  record Row(BatchId batch, long clockMs) {
    static Row readFrom(BinaryReader reader) {
      return new Row(BatchCodec.readBatch(reader), reader.readLong());
    }

    void writeTo(BinaryWriter writer) {
      BatchCodec.writeBatch(batch, writer);
      writer.writeLong(clockMs);
    }
  }

  public synchronized Optional<BatchId> findLatestBatch(String producer) {
    return Optional.ofNullable(rows.get(producer)).map(Row::batch);
  }

  /**
   * Returns whether {@code batch} is its producer's latest, and was recorded so recently that a
   * retry need not pass through the log to postpone the row's expiry.
   */
  public synchronized boolean isRecentBatch(BatchId batch) {
    Row latest = rows.get(batch.producer());
    return latest != null && latest.batch().equals(batch) && latest.clockMs() >= recentSinceMs;
  }

  public synchronized int getProducerCount() {
    return rows.size();
  }

  synchronized Registration register(BatchId batch, long clockMs, int maxProducers) {
    Row latest = rows.get(batch.producer());
    if (latest == null && rows.size() >= maxProducers) {
      return new Registration(Registration.Outcome.PRODUCER_LIMIT, -1);
    }
    boolean isRetry = latest != null && latest.batch().equals(batch);
    if (latest != null && !isRetry && batch.sequence() <= latest.batch().sequence()) {
      return new Registration(Registration.Outcome.CONFLICT, latest.batch().sequence());
    }
    putRow(new Row(batch, clockMs));
    return new Registration(
        isRetry ? Registration.Outcome.RETRY : Registration.Outcome.NEW, batch.sequence());
  }

  synchronized void putRow(Row row) {
    rows.remove(row.batch().producer());
    rows.put(row.batch().producer(), row);
  }

  /** Removes the producers whose latest attempt is at least {@code retentionMs} old. */
  synchronized void expireRows(long clockMs, long retentionMs) {
    recentSinceMs = clockMs - retentionMs / RECENT_DIVISOR;
    Iterator<Row> iterator = rows.values().iterator();
    while (iterator.hasNext() && iterator.next().clockMs() <= clockMs - retentionMs) {
      iterator.remove();
    }
  }

  synchronized List<Row> copyRows() {
    return new ArrayList<>(rows.values());
  }
}
