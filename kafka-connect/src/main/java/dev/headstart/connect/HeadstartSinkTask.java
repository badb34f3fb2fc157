package dev.headstart.connect;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.headstart.client.Acknowledgement;
import dev.headstart.client.HeadstartClient.TargetSource;
import dev.headstart.client.RequestRejectedException;
import dev.headstart.client.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;

/**
 * Hands each partition's records to a thread of its own, so that a refused partition delays no
 * other, and pauses the partitions that are refused or exceed a memory limit.
 */
@SuppressWarnings("NullAway.Init") // Connect calls start() first.
public final class HeadstartSinkTask extends SinkTask {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final long POLL_TIMEOUT_MS = 20;

  /** A successor skips saved records anyway; frequent commits keep Kafka's lag metrics true. */
  private static final long COMMIT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private static final long CLOSE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  private static final long CHECK_INTERVAL_MS = 1000;

  /** Limits the records of all partitions. One poll, and a batch being rebuilt, may exceed it. */
  static final long MAX_HEAP_BYTES = 48 << 20;

  /** Shared equally beyond {@link #MAX_HEAP_BYTES}, so that refused partitions stop no other. */
  private static final long RESERVE_HEAP_BYTES = 12 << 20;

  /**
   * The reserve ends once this many partitions hold records, because Kafka's consumer also keeps a
   * fetch of about 1 MiB for each paused one.
   */
  private static final int MAX_RESERVE_PARTITION_COUNT = 128;

  private record Assignment(
      PartitionBuffer buffer,
      CommitWatermark watermark,
      ContinuityCheck continuity,
      Future<?> forwarder) {}

  private final BiFunction<Map<String, Object>, String, KafkaMetadata> kafkaFactory;
  private final TaskThreads threads = new TaskThreads();
  private final Map<TopicPartition, Assignment> assignments = new ConcurrentHashMap<>();
  private final Set<TopicPartition> pausedPartitions = new HashSet<>();
  private ClusterConnection connection;
  private KafkaMetadata kafka;
  private LagReporter lagReporter;
  private DeadLetterQueue deadLetters;
  private List<String> eventTopics;
  private String producerPrefix;
  private boolean allowsShadow;
  private long lastCommitNs = System.nanoTime();

  /** The argument and the result of {@link #preCommit}, until the next {@link #put}. */
  private Map<TopicPartition, OffsetAndMetadata> consumedOffsets = Map.of();

  private Map<TopicPartition, OffsetAndMetadata> commitOffsets = new HashMap<>();

  public HeadstartSinkTask() {
    this(KafkaAdmin::new);
  }

  /** {@code kafkaFactory} takes client settings and the consumer group's id. */
  HeadstartSinkTask(BiFunction<Map<String, Object>, String, KafkaMetadata> kafkaFactory) {
    this.kafkaFactory = kafkaFactory;
  }

  @Override
  public void start(Map<String, String> properties) {
    AbstractConfig settings =
        new AbstractConfig(HeadstartSinkConnector.SETTINGS, properties, false);
    eventTopics = settings.getList(HeadstartSinkConnector.EVENT_TOPICS);
    producerPrefix =
        Objects.requireNonNullElse(
            settings.getString(HeadstartSinkConnector.PRODUCER_PREFIX), properties.get("name"));
    allowsShadow = settings.getBoolean(HeadstartSinkConnector.SHADOW);
    boolean hasDeadLetterTopic =
        !Objects.requireNonNullElse(properties.get(HeadstartSinkConnector.DEAD_LETTER_TOPIC), "")
            .isBlank();
    deadLetters = new DeadLetterQueue(hasDeadLetterTopic ? context.errantRecordReporter() : null);
    connection = new ClusterConnection(settings, Role.PRODUCE);
    Map<String, Object> clientSettings =
        settings.originalsWithPrefix(HeadstartSinkConnector.LAG_CONSUMER_PREFIX);
    kafka =
        kafkaFactory.apply(
            clientSettings,
            properties.getOrDefault(
                "consumer.override.group.id", "connect-" + properties.get("name")));
    lagReporter = new LagReporter(connection, clientSettings);
    var unused = threads.startLoop("the lag consumer", lagReporter::reportLag);

    unused = threads.startLoop("the timeline check", this::checkTimeline);
    unused = threads.startLoop("the topic check", this::checkTopics);

    // Without records, Connect would first call put() after offset.flush.interval.ms.
    context.timeout(POLL_TIMEOUT_MS);
  }

  @Override
  public void open(Collection<TopicPartition> partitions) {
    close(partitions);
    // Connect remembers a pause across a rebalance.
    context.resume(partitions.toArray(TopicPartition[]::new));
    for (TopicPartition partition : partitions) {
      PartitionBuffer buffer = new PartitionBuffer();
      String producerId = "kafka:" + producerPrefix + ":" + partition;
      ContinuityCheck continuity =
          new ContinuityCheck(
              partition,
              "kafka:" + producerPrefix + ":" + partition.topic() + ":id",
              kafka,
              this::sendBatch);
      CommitWatermark watermark =
          new CommitWatermark(producerId, new ProducerSender(this::sendBatch, continuity), threads);
      TaskThreads.Loop forwarder =
          eventTopics.contains(partition.topic())
              ? new EventForwarder(producerId, buffer, connection, deadLetters, watermark)
              : new MessageForwarder(
                  producerId,
                  buffer,
                  lagReporter.addPartition(partition),
                  new ProducerSender(this::sendBatch, continuity),
                  deadLetters,
                  watermark,
                  () -> kafka.fetchEndOffset(partition));
      Future<?> loop =
          threads.startLoop(
              partition.toString(),
              () -> {
                continuity.checkStoredIds(this::fetchTimelineId);
                watermark.restoreOffset(continuity.getCommittedWatermark());
                forwarder.run();
              });
      assignments.put(partition, new Assignment(buffer, watermark, continuity, loop));
    }
  }

  @Override
  public void put(Collection<SinkRecord> records) {
    consumedOffsets = Map.of();
    threads.throwIfFailed();
    deadLetters.runPendingReports();
    boolean usesReserve = sumHeapBytes() >= MAX_HEAP_BYTES;
    List<SinkRecord> all = List.copyOf(records);
    for (int start = 0, end = 1; start < all.size(); start = end++) {
      TopicPartition partition = getPartition(all.get(start));
      while (end < all.size() && getPartition(all.get(end)).equals(partition)) {
        end++;
      }
      if (!assignments.containsKey(partition)) {
        // A wakeup during the assignment skips open(). Only a seek makes Connect commit it later.
        open(List.of(partition));
        getBuffer(partition).skipToOffset(all.get(start).originalKafkaOffset());
      }
      PartitionBuffer buffer = getBuffer(partition);
      buffer.addRecords(
          all.subList(start, end),
          usesReserve && !buffer.needsRecordsForRebuild()
              ? RESERVE_HEAP_BYTES / assignments.size()
              : Long.MAX_VALUE);
    }
    long heapBytes = sumHeapBytes();
    boolean hasReserve =
        assignments.values().stream().filter(assignment -> !assignment.buffer().isEmpty()).count()
            < MAX_RESERVE_PARTITION_COUNT;
    assignments.forEach(
        (partition, assignment) ->
            controlConsumer(partition, assignment.buffer(), heapBytes, hasReserve));
    if (System.nanoTime() - lastCommitNs >= COMMIT_INTERVAL_NS) {
      lastCommitNs = System.nanoTime();
      context.requestCommit();
    }
    context.timeout(POLL_TIMEOUT_MS);
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> preCommit(
      Map<TopicPartition, OffsetAndMetadata> currentOffsets) {
    consumedOffsets = currentOffsets;
    commitOffsets = new HashMap<>();
    updateCommitOffsets();
    return commitOffsets;
  }

  /**
   * Lets the batches in flight finish, and adds them to the result of the last {@link #preCommit}.
   * Connect does not tell that method that the partitions close, but reads its result only after
   * this one returns.
   */
  @Override
  public void close(Collection<TopicPartition> partitions) {
    List<Assignment> closing =
        partitions.stream().map(assignments::get).filter(Objects::nonNull).toList();
    if (closing.isEmpty()) {
      return;
    }
    closing.forEach(assignment -> assignment.buffer().close());
    long batchDeadlineNs = System.nanoTime() + CLOSE_TIMEOUT_NS;
    while (!closing.stream().allMatch(assignment -> assignment.forwarder().isDone())
        && System.nanoTime() < batchDeadlineNs) {
      deadLetters.runPendingReports();
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
    }
    closing.forEach(assignment -> assignment.forwarder().cancel(true));
    updateCommitOffsets();
    // Connect skips an unchanged commit, and with group.protocol=consumer then fails the task.
    commitOffsets.replaceAll(
        (partition, commit) -> new OffsetAndMetadata(commit.offset(), commit.metadata() + " "));
    consumedOffsets = Map.of();
    long watermarkDeadlineNs = batchDeadlineNs + CLOSE_TIMEOUT_NS / 2;
    closing.forEach(assignment -> assignment.watermark().awaitWrite(watermarkDeadlineNs));
    for (TopicPartition partition : partitions) {
      assignments.remove(partition);
      lagReporter.removePartition(partition);
      pausedPartitions.remove(partition);
    }
  }

  @Override
  public void stop() {
    threads.close();
    if (kafka != null) {
      kafka.close();
    }
    if (connection != null) {
      connection.close();
    }
  }

  @Override
  public String version() {
    return ClusterConnection.PLUGIN_VERSION;
  }

  /** Commits all partitions or none, because Connect commits an omitted one without metadata. */
  private void updateCommitOffsets() {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    for (Map.Entry<TopicPartition, OffsetAndMetadata> consumed : consumedOffsets.entrySet()) {
      Assignment assignment = assignments.get(consumed.getKey());
      if (assignment != null) {
        OptionalLong offset =
            assignment.buffer().recordConsumedOffset(consumed.getValue().offset());
        OptionalLong savedOffset = assignment.buffer().findSavedOffset();
        if (savedOffset.isPresent()) {
          assignment
              .continuity()
              .setCommittedWatermark(assignment.watermark().formatOffset(savedOffset.getAsLong()));
        }
        String metadata = assignment.continuity().findCommitMetadata();
        if (metadata == null || offset.isEmpty()) {
          return;
        }
        savedOffset.ifPresent(assignment.watermark()::startWrite);
        offsets.put(consumed.getKey(), new OffsetAndMetadata(offset.getAsLong(), metadata));
      }
    }
    commitOffsets.putAll(offsets);
  }

  /** A batch learns of a loss by itself, but an idle task sends none. */
  private void checkTimeline() throws RequestRejectedException, InterruptedException {
    while (true) {
      Thread.sleep(CHECK_INTERVAL_MS);
      String timelineId = fetchTimelineId();
      assignments
          .values()
          .forEach(assignment -> assignment.continuity().checkTimelineId(timelineId));
    }
  }

  private void checkTopics() throws InterruptedException {
    while (true) {
      Thread.sleep(CHECK_INTERVAL_MS);
      Map<String, Optional<Uuid>> topicIds = new HashMap<>();
      for (Map.Entry<TopicPartition, Assignment> entry : assignments.entrySet()) {
        String topic = entry.getKey().topic();
        ContinuityCheck continuity = entry.getValue().continuity();
        if (!topicIds.containsKey(topic)) {
          topicIds.put(topic, kafka.findTopicId(topic));
        }
        Objects.requireNonNull(topicIds.get(topic)).ifPresent(continuity::checkTopicId);
      }
    }
  }

  private String fetchTimelineId() throws RequestRejectedException, InterruptedException {
    byte[] body = connection.sendRequest("GET", "/v1/timeline", null);
    try {
      return MAPPER.readTree(body).required("id").asText();
    } catch (IOException | IllegalArgumentException e) {
      throw new ConnectException("the response to /v1/timeline is not from a Headstart broker", e);
    }
  }

  /** A 2xx from a shadow cluster or from another server must not advance the committed offset. */
  private void sendBatch(long sequence, TargetSource target, byte[] body, Duration minTimeout)
      throws RequestRejectedException, InterruptedException {
    Acknowledgement acknowledgement =
        Acknowledgement.parseBody(connection.putBatch(sequence, target, body, minTimeout))
            .orElse(null);
    if (acknowledgement == null) {
      throw new ConnectException(
          "the response to a batch is not an acknowledgement of a Headstart broker");
    } else if (acknowledgement.isShadow() && !allowsShadow) {
      throw new ConnectException(
          "this is a shadow cluster, which saves no message; to mirror the topic to it, set "
              + HeadstartSinkConnector.SHADOW
              + "=true");
    }
  }

  /** Half of the heap limit is shared equally, so that a burst leaves other partitions room. */
  private void controlConsumer(
      TopicPartition partition, PartitionBuffer buffer, long taskHeapBytes, boolean hasReserve) {
    boolean exceedsShare =
        taskHeapBytes >= MAX_HEAP_BYTES / 2
            && buffer.getHeapBytes() >= MAX_HEAP_BYTES / 2 / assignments.size();
    boolean mayUseReserve = hasReserve && buffer.isEmpty();
    boolean lacksMemory = exceedsShare || (taskHeapBytes >= MAX_HEAP_BYTES && !mayUseReserve);
    buffer.pollSeekOffset().ifPresent(offset -> context.offset(partition, offset));
    if (buffer.needsPause() || (lacksMemory && !buffer.needsRecordsForRebuild())) {
      if (pausedPartitions.add(partition)) {
        context.pause(partition);
      }
    } else if (pausedPartitions.remove(partition)) {
      context.resume(partition);
    }
  }

  private long sumHeapBytes() {
    return assignments.values().stream()
        .mapToLong(assignment -> assignment.buffer().getHeapBytes())
        .sum();
  }

  private PartitionBuffer getBuffer(TopicPartition partition) {
    return Objects.requireNonNull(assignments.get(partition)).buffer();
  }

  private static TopicPartition getPartition(SinkRecord record) {
    return new TopicPartition(record.originalTopic(), record.originalKafkaPartition());
  }
}
