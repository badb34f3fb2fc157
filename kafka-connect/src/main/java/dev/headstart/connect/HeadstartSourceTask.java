package dev.headstart.connect;

import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Role;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.jspecify.annotations.Nullable;

/**
 * Reads its share of the shards and matches on background threads. Connect commits the records of
 * one poll and their source offsets in one transaction, and fences earlier tasks.
 */
@SuppressWarnings("NullAway.Init") // Connect calls start() first.
public final class HeadstartSourceTask extends SourceTask {
  private interface ShardLoop {
    void readShard(int shard) throws IOException, InterruptedException;
  }

  private final TaskThreads threads = new TaskThreads();
  private final RecordQueue queue = new RecordQueue();
  private final BiFunction<List<String>, Map<String, Object>, OutputLog> logFactory;
  private final BiFunction<AbstractConfig, Integer, Runnable> standbyStarter;
  private Runnable standbyStopper = () -> {};
  private ClusterConnection connection;
  private OutputLog log = OutputLog.NONE;

  /** Null if Connect cannot store an offset without writing a record. */
  private @Nullable AuditedOutput output;

  public HeadstartSourceTask() {
    this(KafkaOutputLog::new, MonitorThread::startStandby);
  }

  /**
   * {@code logFactory} takes the topics and client settings, and {@code standbyStarter} is like
   * {@link MonitorThread#startStandby}.
   */
  HeadstartSourceTask(
      BiFunction<List<String>, Map<String, Object>, OutputLog> logFactory,
      BiFunction<AbstractConfig, Integer, Runnable> standbyStarter) {
    this.standbyStarter = standbyStarter;
    this.logFactory = logFactory;
  }

  @Override
  public void start(Map<String, String> properties) {
    AbstractConfig settings =
        new AbstractConfig(HeadstartSourceConnector.SETTINGS, properties, false);
    // A task can start from its stored configuration although the connector has refused that.
    HeadstartSourceConnector.checkAuditSettings(settings);
    int taskIndex = Integer.parseInt(properties.get(HeadstartSourceConnector.TASK_INDEX));
    int taskCount = Integer.parseInt(properties.get(HeadstartSourceConnector.TASK_COUNT));
    IntPredicate isOwned = hash -> AuditCheckpoint.getSlot(hash) % taskCount == taskIndex;
    connection = new ClusterConnection(settings, Role.CONSUME);
    if (context.transactionContext() == null) {
      startReaders(settings, isOwned, context.offsetStorageReader());
      return;
    }
    List<String> topics = HeadstartSourceConnector.listTopics(settings);
    if (HeadstartSourceConnector.isAudited(settings)) {
      log =
          logFactory.apply(
              topics, settings.originalsWithPrefix(HeadstartSourceConnector.AUDIT_CONSUMER_PREFIX));
      standbyStopper = standbyStarter.apply(settings, taskIndex);
    }
    AuditedOutput audited =
        new AuditedOutput(
            properties.getOrDefault("name", ""),
            topics,
            IntStream.range(0, AuditCheckpoint.SLOT_COUNT).filter(isOwned).boxed().toList(),
            log,
            context.offsetStorageReader());
    output = audited;
    var unused =
        threads.startLoop(
            "the audit",
            () -> {
              audited.auditTopics(queue);
              startReaders(settings, isOwned, audited);
              audited.advanceCheckpoints();
            });
  }

  private void startReaders(
      AbstractConfig settings, IntPredicate isOwned, OffsetStorageReader offsets) {
    if (settings.getString(HeadstartSourceConnector.SCORES_TOPIC) != null) {
      ScoreReader reader = new ScoreReader(settings, connection, offsets, queue, output != null);
      startShardLoops("shard ", isOwned, reader::readShard);
    }
    String correctionsTopic = settings.getString(HeadstartSourceConnector.CORRECTIONS_TOPIC);
    if (correctionsTopic != null) {
      CorrectionReader reader =
          new CorrectionReader(correctionsTopic, connection, offsets, queue, output != null);
      startShardLoops("the corrections of shard ", isOwned, reader::readShard);
    }
    if (settings.getString(HeadstartSourceConnector.SERIES_TOPIC) != null) {
      SeriesRowReader reader = new SeriesRowReader(settings, connection, offsets, queue);
      var unused = threads.startLoop("the series", () -> reader.readMatches(isOwned));
    }
  }

  private void startShardLoops(String namePrefix, IntPredicate isOwned, ShardLoop loop) {
    var unused =
        threads.startLoop(
            "listing the shards",
            () ->
                connection.retryCall(HeadstartClient::fetchEndOffsets).keySet().stream()
                    .filter(isOwned::test)
                    .forEach(
                        shard -> {
                          var unusedLoop =
                              threads.startLoop(namePrefix + shard, () -> loop.readShard(shard));
                        }));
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
    if (output == null) {
      return batch.records();
    }
    batch = output.prepareBatch(batch);
    if (batch.isOffsetsOnly()) {
      // Connect still commits the source offsets of an aborted transaction.
      context.transactionContext().abortTransaction();
    } else {
      context.transactionContext().commitTransaction();
    }
    return batch.records();
  }

  boolean hasFailedReader() {
    return threads.hasFailed();
  }

  @Override
  public void stop() {
    threads.close();
    standbyStopper.run();
    log.close();
    if (connection != null) {
      connection.close();
    }
  }

  @Override
  public String version() {
    return ClusterConnection.PLUGIN_VERSION;
  }
}
