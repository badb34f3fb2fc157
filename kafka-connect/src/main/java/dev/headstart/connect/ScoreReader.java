package dev.headstart.connect;

import dev.headstart.client.HeadstartClient;
import dev.headstart.client.OffsetSequenceException;
import dev.headstart.client.RequestRejectedException;
import dev.headstart.client.ScoreConsumer;
import dev.headstart.client.ScoredMessage;
import dev.headstart.client.Subscription;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.storage.OffsetStorageReader;

/** Queues each shard's scored records, from its stored source offset. Thread-safe. */
record ScoreReader(
    AbstractConfig settings,
    ClusterConnection connection,
    OffsetStorageReader offsets,
    RecordQueue queue) {
  private static final String NEXT_OFFSET = "next_offset";

  void readShard(int shard) throws RequestRejectedException, InterruptedException {
    Map<String, Object> stored = offsets.offset(Map.of("shard", shard));
    AtomicReference<String> position =
        new AtomicReference<>(
            stored == null
                ? settings.getString(HeadstartSourceConnector.START_POSITION)
                : shard + ":" + stored.get(NEXT_OFFSET));
    connection.retryCall(client -> followShard(client, shard, position));
  }

  private Void followShard(HeadstartClient client, int shard, AtomicReference<String> position)
      throws IOException, InterruptedException {
    String topic = settings.getString(HeadstartSourceConnector.SCORES_TOPIC);
    Map<String, Integer> sourcePartition = Map.of("shard", shard);
    try (ScoreConsumer consumer =
        client.openConsumer(
            Subscription.startFrom(Objects.requireNonNull(position.get()))
                .withShards(List.of(shard)))) {
      while (!Thread.interrupted()) {
        position.set(consumer.formatPosition());
        List<SourceRecord> records = new ArrayList<>();
        for (ScoredMessage message : consumer.pollMessages()) {
          records.add(
              SourceRecords.createRecord(
                  sourcePartition,
                  Map.of(NEXT_OFFSET, message.offset() + 1),
                  topic,
                  new SourceRecords.RecordKey(message.match(), message.player()),
                  message));
        }
        queue.addRecords(records);
      }
      throw new InterruptedException();
    } catch (OffsetSequenceException e) {
      throw new ConnectException(e.getMessage(), e);
    }
  }
}
