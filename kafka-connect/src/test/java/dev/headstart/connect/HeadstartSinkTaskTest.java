package dev.headstart.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs the task against a stub broker, in a context without a dead-letter topic. */
@Timeout(60)
class HeadstartSinkTaskTest {
  private static final TopicPartition BURSTING = new TopicPartition("messages", 0);
  private static final TopicPartition QUIET = new TopicPartition("messages", 1);
  private static final OffsetAndMetadata END_OFFSET = new OffsetAndMetadata(8);

  private final HeadstartSinkTask task = new HeadstartSinkTask();
  private final Set<TopicPartition> pausedPartitions = new HashSet<>();
  private final Set<String> requestPaths = ConcurrentHashMap.newKeySet();
  private HttpServer broker;
  private ServerSocket silentKafka;
  private volatile boolean refusing = true;

  @BeforeEach
  void startTask() throws IOException {
    broker = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    broker.createContext("/", this::answerBatch);
    broker.start();
    silentKafka = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
    task.initialize(
        (SinkTaskContext)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {SinkTaskContext.class},
                (proxy, method, arguments) -> {
                  if (method.getName().equals("pause")) {
                    pausedPartitions.addAll(List.of((TopicPartition[]) arguments[0]));
                  } else if (method.getName().equals("resume")) {
                    pausedPartitions.removeAll(List.of((TopicPartition[]) arguments[0]));
                  }
                  return null;
                }));
    task.start(
        Map.of(
            "name",
            "sink",
            "headstart.urls",
            "http://127.0.0.1:" + broker.getAddress().getPort(),
            "headstart.discovery",
            "false",
            "headstart.lag.consumer.bootstrap.servers",
            "127.0.0.1:" + silentKafka.getLocalPort()));
    task.open(List.of(BURSTING, QUIET));
  }

  @AfterEach
  void stopTask() throws IOException {
    task.stop();
    broker.stop(0);
    silentKafka.close();
  }

  @Test
  void pausesOnlyTheRefusedPartitionAndCommitsOnlySavedOffsets() throws InterruptedException {
    String message = "{\"match\": \"m1\", \"text\": \"goal\"}";
    task.put(List.of(createRecord(BURSTING, message), createRecord(QUIET, message)));
    pollUntil(() -> !pausedPartitions.isEmpty() && !getCommittableOffsets().isEmpty());
    assertThat(pausedPartitions).containsExactly(BURSTING);
    assertThat(getCommittableOffsets()).isEqualTo(Map.of(QUIET, END_OFFSET));

    refusing = false;
    pollUntil(
        () ->
            pausedPartitions.isEmpty() && END_OFFSET.equals(getCommittableOffsets().get(BURSTING)));
  }

  @Test
  void failsAtAnInvalidRecordWithoutCommittingIt() {
    task.put(List.of(createRecord(QUIET, null)));

    assertThatThrownBy(() -> pollUntil(() -> false))
        .hasMessageContainingAll("messages-1", "offset 7", "errors.deadletterqueue.topic.name");
    assertThat(getCommittableOffsets()).isEmpty();
  }

  @Test
  void storesTheCommittedOffsetBeforeItClosesAPartition() throws InterruptedException {
    task.put(List.of(createRecord(QUIET, "{\"match\": \"m1\", \"text\": \"goal\"}")));
    pollUntil(() -> !getCommittableOffsets().isEmpty());

    task.close(List.of(QUIET));

    assertThat(requestPaths).contains("/v1/producers/kafka:sink:messages-1:end/batches/8");
  }

  private void answerBatch(HttpExchange exchange) throws IOException {
    boolean isEmpty = exchange.getRequestBody().readAllBytes().length == 0;
    String path = exchange.getRequestURI().getPath();
    requestPaths.add(path);
    // A broker never refuses an empty batch.
    boolean refused = refusing && !isEmpty && path.contains(BURSTING.toString());
    byte[] body = (refused ? "{\"retry_after_ms\": 10}" : "{\"accepted\": 1}").getBytes(UTF_8);
    exchange.sendResponseHeaders(refused ? 429 : 200, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }

  private Map<TopicPartition, OffsetAndMetadata> getCommittableOffsets() {
    return task.preCommit(Map.of(BURSTING, END_OFFSET, QUIET, END_OFFSET));
  }

  private void pollUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      task.put(List.of());
      Thread.sleep(5);
    }
  }

  private static SinkRecord createRecord(TopicPartition partition, String value) {
    return new SinkRecord(partition.topic(), partition.partition(), null, null, null, value, 7);
  }
}
