package dev.headstart.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class SinkAcknowledgementTest {
  private static final TopicPartition PARTITION = new TopicPartition("messages", 0);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"202|{\"observed\":1}|headstart.shadow", "200|<html>|not an acknowledgement"})
  void failsOnASuccessThatSavedNothing(int status, String answer, String expectedMessage) {
    assertThatThrownBy(() -> forwardRecord(status, answer, false))
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"200|{\"accepted\":1}|false", "202|{\"observed\":1}|true"})
  void commitsAnAcknowledgedRecord(int status, String answer, boolean allowsShadow)
      throws Exception {
    assertThat(forwardRecord(status, answer, allowsShadow)).isEqualTo(1);
  }

  /** Returns the offset that a task commits after a server has answered its only record. */
  private static long forwardRecord(int status, String answer, boolean allowsShadow)
      throws IOException, InterruptedException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(status, answer.length());
          exchange.getResponseBody().write(answer.getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    String address = "127.0.0.1:" + server.getAddress().getPort();
    HeadstartSinkTask task = new HeadstartSinkTask();
    // A request in Kafka's protocol would block the HTTP server's only thread.
    try (ServerSocket silentKafka = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      task.initialize(
          (SinkTaskContext)
              Proxy.newProxyInstance(
                  SinkTaskContext.class.getClassLoader(),
                  new Class<?>[] {SinkTaskContext.class},
                  (proxy, method, arguments) -> null));
      task.start(
          Map.of(
              "name",
              "sink",
              "headstart.urls",
              "http://" + address,
              "headstart.discovery",
              "false",
              "headstart.shadow",
              String.valueOf(allowsShadow),
              "headstart.lag.consumer.bootstrap.servers",
              "127.0.0.1:" + silentKafka.getLocalPort()));
      task.open(List.of(PARTITION));
      task.put(
          List.of(
              new SinkRecord(
                  "messages", 0, null, null, null, "{\"match\":\"m1\",\"text\":\"goal\"}", 0)));
      while (true) {
        task.put(List.of());
        OffsetAndMetadata committed =
            task.preCommit(Map.of(PARTITION, new OffsetAndMetadata(1))).get(PARTITION);
        if (committed != null) {
          return committed.offset();
        }
        Thread.sleep(10);
      }
    } finally {
      task.stop();
      server.stop(0);
    }
  }
}
