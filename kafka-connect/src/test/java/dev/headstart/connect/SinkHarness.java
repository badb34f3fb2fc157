package dev.headstart.connect;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;

/** Runs a sink task between models of Kafka and of a broker, in Connect's order of calls. */
final class SinkHarness implements KafkaMetadata {
  /** A value that a transformation drops. */
  static final String FILTERED = "filtered";

  /** A value that is delivered as null. */
  static final String TOMBSTONE = "tombstone";

  private static final int MAX_POLL_COUNT = 1000;

  record Reply(int status, String body) {}

  private record Batch(long sequence, String body) {}

  final Map<String, String> settings = new HashMap<>();
  final Map<TopicPartition, OffsetAndMetadata> committedOffsets = new ConcurrentHashMap<>();
  final Set<TopicPartition> pausedPartitions = new HashSet<>();
  final Map<TopicPartition, Long> positions = new HashMap<>();
  final List<String> savedLines = new CopyOnWriteArrayList<>();
  final Queue<String> requestTargets = new ConcurrentLinkedQueue<>();
  ErrantRecordReporter reporter;
  long pollTimeoutMs = Long.MAX_VALUE;
  volatile String timelineId = "first";
  volatile int invalidLineStatus = 400;

  /** Whether a request with an age_ms above 999 gets 410. */
  volatile boolean hasForgottenProducers;

  volatile Uuid topicId = new Uuid(1, 1);

  /** Maps a request's path and body to a reply, or to null for the model's. */
  volatile BiFunction<String, String, Reply> interceptor = (path, body) -> null;

  private final Map<TopicPartition, List<String>> logs = new ConcurrentHashMap<>();
  private final Map<String, Batch> latestBatches = new HashMap<>();

  private final Map<TopicPartition, Long> seekOffsets = new HashMap<>();
  private final ExecutorService handlers = Executors.newCachedThreadPool();
  private final HttpServer broker;
  private final ServerSocket silentKafka;
  private HeadstartSinkTask task;

  SinkHarness() throws IOException {
    broker = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    broker.setExecutor(handlers);
    broker.createContext("/", this::handleRequest);
    broker.start();
    silentKafka = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
    settings.put("name", "sink");
    settings.put("headstart.urls", "http://127.0.0.1:" + broker.getAddress().getPort());
    settings.put("headstart.discovery", "false");
    settings.put("headstart.event.topics", "events");
    settings.put(
        "headstart.lag.consumer.bootstrap.servers", "127.0.0.1:" + silentKafka.getLocalPort());
  }

  /** Returns a dead letter's write that is in progress, and succeeds. */
  static Future<Void> createPendingWrite() {
    CompletableFuture<Void> write =
        new CompletableFuture<>() {
          @Override
          public boolean isDone() {
            return false;
          }
        };
    write.complete(null);
    return write;
  }

  void appendRecords(TopicPartition partition, List<String> values) {
    logs.computeIfAbsent(partition, unused -> new CopyOnWriteArrayList<>()).addAll(values);
  }

  void recreateTopic() {
    logs.clear();
    committedOffsets.clear();
    topicId = new Uuid(2, 2);
  }

  /** Starts a task with every partition that has a log. */
  void startTask() {
    startTaskWithoutOpening();
    task.open(List.copyOf(logs.keySet()));
  }

  void startTaskWithoutOpening() {
    task = new HeadstartSinkTask((clientSettings, groupId) -> this);
    task.initialize(
        (SinkTaskContext)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {SinkTaskContext.class},
                (proxy, method, arguments) -> {
                  switch (method.getName()) {
                    case "pause" ->
                        pausedPartitions.addAll(List.of((TopicPartition[]) arguments[0]));
                    case "resume" ->
                        pausedPartitions.removeAll(List.of((TopicPartition[]) arguments[0]));
                    case "offset" ->
                        seekOffsets.put((TopicPartition) arguments[0], (Long) arguments[1]);
                    case "timeout" -> pollTimeoutMs = (Long) arguments[0];
                    default -> {}
                  }
                  return method.getName().equals("errantRecordReporter") ? reporter : null;
                }));
    task.start(settings);
    seekOffsets.clear();
    logs.keySet().forEach(partition -> positions.put(partition, getCommittedOffset(partition)));
  }

  long getCommittedOffset(TopicPartition partition) {
    return committedOffsets.getOrDefault(partition, new OffsetAndMetadata(0)).offset();
  }

  /** Commits, seeks and delivers one partition's records, until {@code condition} holds. */
  void pollUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      committedOffsets.putAll(task.preCommit(getConsumedOffsets()));
      positions.putAll(seekOffsets);
      seekOffsets.clear();
      TopicPartition partition =
          positions.keySet().stream()
              .filter(candidate -> !pausedPartitions.contains(candidate))
              .filter(candidate -> positions.get(candidate) < fetchEndOffset(candidate))
              .findFirst()
              .orElse(null);
      if (partition == null) {
        task.put(List.of());
        Thread.sleep(5);
      } else {
        deliverRecords(partition);
      }
    }
  }

  /** Stops the task as Connect does. {@code beforeClose} runs after the last preCommit. */
  void stopTask(Runnable beforeClose) {
    Map<TopicPartition, OffsetAndMetadata> offsets = task.preCommit(getConsumedOffsets());
    beforeClose.run();
    task.close(positions.keySet());
    committedOffsets.putAll(offsets);
    task.stop();
  }

  void stopTask() {
    stopTask(() -> {});
  }

  void stopServers() throws IOException {
    if (task != null) {
      task.stop();
    }
    broker.stop(0);
    handlers.shutdownNow();
    silentKafka.close();
  }

  /** Replaces the cluster with an empty one. */
  synchronized void replaceCluster() {
    latestBatches.clear();
    savedLines.clear();
    timelineId = "replaced";
  }

  synchronized void evictProducer(String producer) {
    latestBatches.remove(producer);
  }

  synchronized long getLatestSequence(String producer) {
    return latestBatches.getOrDefault(producer, new Batch(0, "")).sequence();
  }

  @Override
  public Optional<Uuid> findTopicId(String topic) {
    return Optional.of(topicId);
  }

  @Override
  public long fetchEndOffset(TopicPartition partition) {
    return logs.getOrDefault(partition, List.of()).size();
  }

  @Override
  public String fetchCommitMetadata(TopicPartition partition) {
    return committedOffsets.getOrDefault(partition, new OffsetAndMetadata(0)).metadata();
  }

  @Override
  public void close() {}

  private void deliverRecords(TopicPartition partition) {
    long endOffset = Math.min(fetchEndOffset(partition), positions.get(partition) + MAX_POLL_COUNT);
    List<SinkRecord> records = new ArrayList<>();
    for (long offset = positions.get(partition); offset < endOffset; offset++) {
      String value = logs.get(partition).get((int) offset);
      if (!value.equals(FILTERED)) {
        records.add(
            new SinkRecord(
                partition.topic(),
                partition.partition(),
                null,
                null,
                null,
                value.equals(TOMBSTONE) ? null : value,
                offset));
      }
    }
    task.put(records);
    positions.put(partition, endOffset);
  }

  private Map<TopicPartition, OffsetAndMetadata> getConsumedOffsets() {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    positions.forEach((partition, offset) -> offsets.put(partition, new OffsetAndMetadata(offset)));
    return offsets;
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    String target = exchange.getRequestURI().toString();
    requestTargets.add(target);
    Reply reply =
        hasForgottenProducers && target.matches(".*age_ms=\\d{4,}")
            ? new Reply(410, "{\"detail\":\"the outcome is unknown\"}")
            : interceptor.apply(path, body);
    if (reply == null) {
      reply =
          target.contains("timeline=") && !target.contains("timeline=" + timelineId)
              ? new Reply(409, "{\"reason\":\"timeline_changed\"}")
              : createReply(path, body);
    }
    byte[] bytes = reply.body().getBytes(UTF_8);
    exchange.sendResponseHeaders(reply.status(), bytes.length);
    exchange.getResponseBody().write(bytes);
    exchange.close();
  }

  private synchronized Reply createReply(String path, String body) {
    Reply accepted = new Reply(200, "{\"accepted\":1}");
    if (path.equals("/v1/timeline")) {
      return new Reply(200, "{\"id\":\"" + timelineId + "\"}");
    } else if (path.equals("/v1/events")) {
      if (body.matches(".*\"id\":\"[^\"]{257}.*")) {
        return new Reply(400, "{\"detail\":\"the id is too long\"}");
      }
      savedLines.add(body);
      return accepted;
    } else if (!path.startsWith("/v1/producers/")) {
      return new Reply(404, "{}");
    }
    String producer = path.split("/", -1)[3];
    Batch batch = new Batch(Long.parseLong(path.split("/", -1)[5]), body);
    Batch latest = latestBatches.get(producer);
    int invalidIndex = body.lines().toList().indexOf("invalid");
    if (producer.length() > 256) {
      return new Reply(400, "{\"detail\":\"the producer is too long\"}");
    } else if (invalidIndex >= 0) {
      return new Reply(
          invalidLineStatus,
          "{\"detail\":\"invalid JSON\",\"lines\":[" + (invalidIndex + 1) + "]}");
    } else if (latest == null || batch.sequence() > latest.sequence()) {
      latestBatches.put(producer, batch);
      savedLines.addAll(body.lines().filter(line -> line.startsWith("{")).toList());
    } else if (!batch.equals(latest)) {
      return new Reply(409, "{\"latest_sequence\":" + latest.sequence() + "}");
    }

    return accepted;
  }
}
