package dev.headstart.connect;

import dev.headstart.client.Acknowledgement;
import dev.headstart.client.RequestRejectedException;
import dev.headstart.client.Role;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;

/**
 * Hands each partition's records to a thread of its own, so that a refused partition delays no
 * other, and pauses the partitions that are refused or have a full buffer.
 */
@SuppressWarnings("NullAway.Init") // Connect calls start() first.
public final class HeadstartSinkTask extends SinkTask {
  private static final long POLL_TIMEOUT_MS = 20;

  /** A successor skips saved records anyway; frequent commits keep Kafka's lag metrics true. */
  private static final long COMMIT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private static final long CLOSE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  private record Assignment(
      PartitionBuffer buffer, CommitWatermark watermark, Future<?> forwarder) {}

  private final TaskThreads threads = new TaskThreads();
  private final Map<TopicPartition, Assignment> assignments = new HashMap<>();
  private final Set<TopicPartition> pausedPartitions = new HashSet<>();
  private ClusterConnection connection;
  private LagReporter lagReporter;
  private DeadLetterQueue deadLetters;
  private List<String> eventTopics;
  private String producerPrefix;
  private boolean allowsShadow;
  private long lastCommitNs = System.nanoTime();

  @Override
  public void start(Map<String, String> properties) {
    AbstractConfig settings =
        new AbstractConfig(HeadstartSinkConnector.SETTINGS, properties, false);
    eventTopics = settings.getList(HeadstartSinkConnector.EVENT_TOPICS);
    producerPrefix =
        Objects.requireNonNullElse(
            settings.getString(HeadstartSinkConnector.PRODUCER_PREFIX), properties.get("name"));
    allowsShadow = settings.getBoolean(HeadstartSinkConnector.SHADOW);
    deadLetters = new DeadLetterQueue(context.errantRecordReporter());
    connection = new ClusterConnection(settings, Role.PRODUCE);
    lagReporter =
        new LagReporter(
            connection, settings.originalsWithPrefix(HeadstartSinkConnector.LAG_CONSUMER_PREFIX));
    var unused = threads.startLoop("the lag consumer", lagReporter::reportLag);
  }

  @Override
  public void open(Collection<TopicPartition> partitions) {
    close(partitions);
    // Connect remembers a pause across a rebalance.
    context.resume(partitions.toArray(TopicPartition[]::new));
    for (TopicPartition partition : partitions) {
      PartitionBuffer buffer = new PartitionBuffer();
      String producerId = "kafka:" + producerPrefix + ":" + partition;
      CommitWatermark watermark = new CommitWatermark(producerId, this::sendBatch, threads);
      TaskThreads.Loop forwarder =
          eventTopics.contains(partition.topic())
              ? new EventForwarder(producerId, buffer, connection, deadLetters)
              : new MessageForwarder(
                  producerId,
                  buffer,
                  lagReporter.addPartition(partition),
                  this::sendBatch,
                  deadLetters,
                  watermark);
      assignments.put(
          partition,
          new Assignment(buffer, watermark, threads.startLoop(partition.toString(), forwarder)));
    }
  }

  @Override
  public void put(Collection<SinkRecord> records) {
    threads.throwIfFailed();
    deadLetters.runPendingReports();
    List<SinkRecord> all = List.copyOf(records);
    for (int start = 0, end = 1; start < all.size(); start = end++) {
      TopicPartition partition = getPartition(all.get(start));
      while (end < all.size() && getPartition(all.get(end)).equals(partition)) {
        end++;
      }
      Objects.requireNonNull(assignments.get(partition))
          .buffer()
          .addRecords(all.subList(start, end));
    }
    assignments.forEach((partition, assignment) -> controlConsumer(partition, assignment.buffer()));
    if (System.nanoTime() - lastCommitNs >= COMMIT_INTERVAL_NS) {
      lastCommitNs = System.nanoTime();
      context.requestCommit();
    }
    context.timeout(POLL_TIMEOUT_MS);
  }

  /** Each offset is the end of a saved batch, as {@link MessageForwarder} requires. */
  @Override
  public Map<TopicPartition, OffsetAndMetadata> preCommit(
      Map<TopicPartition, OffsetAndMetadata> consumedOffsets) {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    assignments.forEach(
        (partition, assignment) -> {
          OptionalLong offset = assignment.buffer().findSavedOffset();
          if (consumedOffsets.containsKey(partition) && offset.isPresent()) {
            offsets.put(partition, new OffsetAndMetadata(offset.getAsLong()));
            if (!eventTopics.contains(partition.topic())) {
              assignment.watermark().startWrite(offset.getAsLong());
            }
          }
        });
    return offsets;
  }

  @Override
  public void close(Collection<TopicPartition> partitions) {
    long deadlineNs = System.nanoTime() + CLOSE_TIMEOUT_NS;
    for (TopicPartition partition : partitions) {
      Assignment assignment = assignments.remove(partition);
      if (assignment != null) {
        assignment.forwarder().cancel(true);
        assignment.watermark().awaitWrite(deadlineNs);
      }
      lagReporter.removePartition(partition);
      pausedPartitions.remove(partition);
    }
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

  /** A 2xx from a shadow cluster or from another server must not advance the committed offset. */
  private void sendBatch(String method, String target, byte[] body)
      throws RequestRejectedException, InterruptedException {
    Acknowledgement acknowledgement =
        Acknowledgement.parseBody(connection.sendRequest(method, target, body)).orElse(null);
    if (acknowledgement == null) {
      throw new ConnectException(
          "the response to " + target + " is not an acknowledgement of a Headstart broker");
    } else if (acknowledgement.isShadow() && !allowsShadow) {
      throw new ConnectException(
          "this is a shadow cluster, which saves no message; to mirror the topic to it, set "
              + HeadstartSinkConnector.SHADOW
              + "=true");
    }
  }

  private void controlConsumer(TopicPartition partition, PartitionBuffer buffer) {
    buffer.pollSeekOffset().ifPresent(offset -> context.offset(partition, offset));
    if (buffer.needsPause()) {
      if (pausedPartitions.add(partition)) {
        context.pause(partition);
      }
    } else if (pausedPartitions.remove(partition)) {
      context.resume(partition);
    }
  }

  private static TopicPartition getPartition(SinkRecord record) {
    return new TopicPartition(record.originalTopic(), record.originalKafkaPartition());
  }
}
