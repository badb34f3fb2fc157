package dev.headstart.connect;

import dev.headstart.client.HeadstartClient;
import dev.headstart.client.OffsetSequenceException;
import dev.headstart.client.RequestRejectedException;
import dev.headstart.client.ScoreConsumer;
import dev.headstart.client.ScorePosition;
import dev.headstart.client.ScoredMessage;
import dev.headstart.client.Subscription;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.storage.OffsetStorageReader;

/**
 * Queues each shard's scored records, from its stored source offset. Thread-safe.
 *
 * @param canStoreOffsets whether Connect can store an offset without writing a record
 */
record ScoreReader(
    AbstractConfig settings,
    ClusterConnection connection,
    OffsetStorageReader offsets,
    RecordQueue queue,
    boolean canStoreOffsets) {
  static final String NEXT_OFFSET = "next_offset";

  /** No earlier record of the shard has a later time. */
  static final String RECEIVED_MS = "received_ms";

  private static final long IDLE_STORE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

  void readShard(int shard) throws IOException, InterruptedException {
    Map<String, Object> stored = offsets.offset(Map.of("shard", shard));
    AtomicReference<String> position =
        new AtomicReference<>(
            stored == null ? storeStartPosition(shard) : formatPosition(shard, stored));
    try {
      connection.retryCall(client -> followShard(client, shard, position));
    } catch (RequestRejectedException e) {
      if (e.getStatus() == 410) {
        throw new ConnectException(
            "%s; stop the connector, reset the offset of {\"shard\": %d}, and set %s=earliest"
                .formatted(e.getMessage(), shard, HeadstartSourceConnector.START_POSITION),
            e);
      } else if (e.getStatus() != 409) {
        throw e;
      }
      throw new ConnectException(
          "%s; stop the connector, and set the offset of {\"shard\": %d} to {\"%s\": OFFSET, \"%s\": TIME}, given that position as SHARD:OFFSET@TIME"
              .formatted(e.getDetail(), shard, NEXT_OFFSET, RECEIVED_MS),
          e);
    }
  }

  /** Stores the start at once, because the next task would resolve it to a later offset. */
  private String storeStartPosition(int shard) throws IOException, InterruptedException {
    String from = settings.getString(HeadstartSourceConnector.START_POSITION);
    if (!canStoreOffsets) {
      if (from.equals("latest")) {
        throw new ConnectException(
            HeadstartSourceConnector.START_POSITION
                + "=latest cannot store this shard's start, so a restart would skip scores; set transaction.boundary=connector on workers with exactly.once.source.support, or set the shard's offset");
      }
      return from;
    }
    ScorePosition start =
        connection.retryCall(
            client -> {
              try (ScoreConsumer consumer = openConsumer(client, shard, from)) {
                return consumer.getPosition();
              }
            });
    queue.addOffsetRecords(List.of(createOffsetRecord(shard, start)));
    return start.toString();
  }

  private Void followShard(HeadstartClient client, int shard, AtomicReference<String> resumeFrom)
      throws IOException, InterruptedException {
    try (ScoreConsumer consumer =
        openConsumer(client, shard, Objects.requireNonNull(resumeFrom.get()))) {
      long storedNs = System.nanoTime();
      long storedOffset = consumer.getPosition().getOffset(shard);
      while (!Thread.interrupted()) {
        ScorePosition position = consumer.getPosition();
        resumeFrom.set(position.toString());
        List<SourceRecord> records = new ArrayList<>();
        List<ScoredMessage> messages = consumer.pollMessages();
        for (ScoredMessage message : messages) {
          position.advancePast(message);

          var key = new SourceRecords.RecordKey(message.match(), message.player());
          records.add(createRecord(shard, position, key, message));
        }
        // A tenant's stream passes the others' records, and retention would remove its last offset.
        if (records.isEmpty()
            && canStoreOffsets
            && position.getOffset(shard) > storedOffset
            && System.nanoTime() - storedNs >= IDLE_STORE_INTERVAL_NS) {
          records.add(SourceRecords.toProgressRecord(createOffsetRecord(shard, position)));
        }
        queue.addRecords(records);
        if (!records.isEmpty()) {
          storedNs = System.nanoTime();
          storedOffset = position.getOffset(shard);
        }
      }
      throw new InterruptedException();
    } catch (OffsetSequenceException e) {
      throw new ConnectException(e.getMessage(), e);
    }
  }

  private SourceRecord createOffsetRecord(int shard, ScorePosition position) throws IOException {
    return createRecord(shard, position, new SourceRecords.RecordKey("", null), Map.of());
  }

  private SourceRecord createRecord(
      int shard, ScorePosition position, SourceRecords.RecordKey key, Object value)
      throws IOException {
    Map<String, Object> offset = new HashMap<>();
    offset.put(NEXT_OFFSET, position.getOffset(shard));
    position.findTimeMs(shard).ifPresent(timeMs -> offset.put(RECEIVED_MS, timeMs));
    return SourceRecords.createRecord(
        Map.of("shard", shard),
        offset,
        settings.getString(HeadstartSourceConnector.SCORES_TOPIC),
        key,
        value);
  }

  private static ScoreConsumer openConsumer(HeadstartClient client, int shard, String from)
      throws IOException {
    return client.openConsumer(Subscription.startFrom(from).withShards(List.of(shard)));
  }

  private static String formatPosition(int shard, Map<String, Object> stored) {
    Object timeMs = stored.get(RECEIVED_MS);
    return shard + ":" + stored.get(NEXT_OFFSET) + (timeMs == null ? "" : "@" + timeMs);
  }
}
