package dev.headstart.connect;

import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Role;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.apache.kafka.connect.source.TransactionContext;
import org.jspecify.annotations.Nullable;

/**
 * Reads its share of the shards and matches on background threads. Connect commits the records of
 * one poll and their source offsets in one transaction, and fences earlier tasks.
 */
@SuppressWarnings("NullAway.Init") // Connect calls start() first.
public final class HeadstartSourceTask extends SourceTask {
  private final TaskThreads threads = new TaskThreads();
  private final RecordQueue queue = new RecordQueue();
  private ClusterConnection connection;
  private @Nullable TransactionAudit audit;

  @Override
  public void start(Map<String, String> properties) {
    AbstractConfig settings =
        new AbstractConfig(HeadstartSourceConnector.SETTINGS, properties, false);
    int taskIndex = Integer.parseInt(properties.get(HeadstartSourceConnector.TASK_INDEX));
    int taskCount = Integer.parseInt(properties.get(HeadstartSourceConnector.TASK_COUNT));
    IntPredicate isOwned = hash -> Math.floorMod(hash, taskCount) == taskIndex;
    connection = new ClusterConnection(settings, Role.CONSUME);
    if (settings.getString(HeadstartSourceConnector.SCORES_TOPIC) != null) {
      if (!settings.getString(HeadstartSourceConnector.AUDIT_SERVERS).isBlank()) {
        audit =
            new TransactionAudit(
                settings.getString(HeadstartSourceConnector.SCORES_TOPIC),
                settings.originalsWithPrefix(HeadstartSourceConnector.AUDIT_CONSUMER_PREFIX));
      }
      ScoreReader reader =
          new ScoreReader(
              settings,
              connection,
              context.offsetStorageReader(),
              queue,
              context.transactionContext() != null,
              audit);
      var unused =
          threads.startLoop(
              "listing the shards",
              () ->
                  connection.retryCall(HeadstartClient::fetchEndOffsets).keySet().stream()
                      .filter(isOwned::test)
                      .forEach(
                          shard -> {
                            var unusedLoop =
                                threads.startLoop("shard " + shard, () -> reader.readShard(shard));
                          }));
    }
    if (settings.getString(HeadstartSourceConnector.SERIES_TOPIC) != null) {
      SeriesReader reader =
          new SeriesReader(settings, connection, context.offsetStorageReader(), queue);
      var unused = threads.startLoop("the series", () -> reader.readMatches(isOwned));
    }
  }

  @Override
  public List<SourceRecord> poll() throws InterruptedException {
    if (hasFailedReader()) {
      // An error names a reader's position, so the stored offsets must reach it first.
      queue.close();
      if (queue.isDrained()) {
        threads.throwIfFailed();
      }
    }
    RecordQueue.Batch batch = queue.takeRecords(100);
    TransactionContext transaction = context.transactionContext();
    if (transaction != null && batch.isOffsetsOnly()) {
      // Connect still commits the source offsets of an aborted transaction.
      transaction.abortTransaction();
    } else if (transaction != null) {
      transaction.commitTransaction();
    }
    return audit == null || batch.isOffsetsOnly()
        ? batch.records()
        : TransactionAudit.stampRecords(batch.records(), System.currentTimeMillis());
  }

  boolean hasFailedReader() {
    return threads.hasFailed();
  }

  @Override
  public void stop() {
    threads.close();
    if (connection != null) {
      connection.close();
    }
  }

  @Override
  public String version() {
    return ClusterConnection.PLUGIN_VERSION;
  }
}
