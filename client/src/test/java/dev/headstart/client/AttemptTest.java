package dev.headstart.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.apache.hc.client5.http.classic.HttpClient;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The timeout is longer than each test, so only the evidence can end an attempt. */
@Timeout(60)
class AttemptTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final Request WRITE =
      new Request(
          Role.PRODUCE, "PUT", "/", new ByteArrayEntity(new byte[1], ContentType.TEXT_PLAIN));

  @Test
  void anyFailureAfterACancellationIsAFailedAttempt() throws IOException {
    try (StubBroker broker = new StubBroker(StubBroker.ACCEPTED);
        HttpTransport transport = new HttpTransport(StubBroker.createConfig(broker));
        Attempt attempt =
            transport.createAttempt(transport.endpoints.listEndpoints().get(0), WRITE, TIMEOUT)) {
      InvocationHandler cancelWhileConnecting =
          (proxy, method, arguments) -> {
            // The transport's timer may discount a pause of this process at any moment.
            attempt.checkTimeout(System.nanoTime() + 2 * TIMEOUT.toNanos(), transport.endpoints);
            throw new NullPointerException("Connection");
          };
      HttpClient http =
          (HttpClient)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {HttpClient.class},
                  cancelWhileConnecting);

      assertThatThrownBy(() -> attempt.sendRequest(http))
          .isInstanceOf(SocketTimeoutException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void writeEndsEarlyOnlyIfAnotherBrokerHasAcknowledgedForAWhile(boolean isLasting)
      throws IOException {
    try (StubBroker first = new StubBroker(StubBroker.ACCEPTED);
        StubBroker second = new StubBroker(StubBroker.ACCEPTED);
        HttpTransport transport =
            new HttpTransport(ClientConfig.of(List.of(first.getUrl(), second.getUrl())));
        Attempt attempt =
            transport.createAttempt(transport.endpoints.listEndpoints().get(0), WRITE, TIMEOUT)) {
      long laterNs = System.nanoTime() + TIMEOUT.toNanos() * 3 / 4;
      long firstWriteNs = isLasting ? laterNs - TIMEOUT.toNanos() / 2 : laterNs;
      for (long timeNs = firstWriteNs; timeNs - laterNs <= 0; timeNs += 100_000_000) {
        transport.endpoints.listEndpoints().get(1).recordWrite(timeNs);
      }

      attempt.checkTimeout(laterNs, transport.endpoints);

      if (isLasting) {
        assertThatThrownBy(() -> transport.startAttempt(attempt))
            .isInstanceOf(SocketTimeoutException.class);
      } else {
        assertThat(transport.startAttempt(attempt)).isEqualTo(200);
      }
    }
  }

  @Test
  void uploadMayExceedTheLongestTimeoutWhileItProgresses() throws IOException {
    byte[] body = new byte[48 << 20];
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    ExecutorService handlers = Executors.newCachedThreadPool();
    server.setExecutor(handlers);
    server.createContext(
        "/",
        exchange -> {
          while (exchange.getRequestBody().readNBytes(1 << 20).length > 0) {
            LockSupport.parkNanos(50_000_000);
          }
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write("{\"accepted\":1}".getBytes(StandardCharsets.UTF_8));
          exchange.close();
        });
    server.start();
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (HttpTransport transport = new HttpTransport(ClientConfig.of(List.of(url)))) {
      // The upload takes 2.4 s, and the timeout doubles to 1.6 s at most.
      Response response =
          new Failover(transport, Affinity.createRandom(), Duration.ofSeconds(40))
              .sendRequest(
                  new Request(
                      Role.PRODUCE, "PUT", "/", new ByteArrayEntity(body, ContentType.TEXT_PLAIN)),
                  Duration.ofMillis(100),
                  () -> {});

      assertThat(response.status).isEqualTo(200);
    } finally {
      server.stop(0);
      handlers.shutdownNow();
    }
  }

  @Test
  void silentStreamEndsAfterHalfItsTimeoutIfAnotherBrokerAnswersPolls() throws IOException {
    StubBroker.Reply oneByte =
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write('\n');
          exchange.getResponseBody().flush();
          StubBroker.SILENCE.writeTo(exchange);
        };
    try (StubBroker silent = new StubBroker(oneByte);
        StubBroker healthy = new StubBroker(StubBroker.ACCEPTED);
        HttpTransport transport =
            new HttpTransport(ClientConfig.of(List.of(silent.getUrl(), healthy.getUrl())));
        Attempt attempt =
            transport.createAttempt(
                transport.endpoints.listEndpoints().get(0),
                Request.ofGet(Role.CONSUME, "/"),
                TIMEOUT)) {
      transport.startAttempt(attempt);
      attempt.readBytes(new byte[1], 0, 1, TIMEOUT);
      CompletableFuture<?> checks =
          CompletableFuture.runAsync(
              () -> {
                while (!transport.isClosed()) {
                  long laterNs = System.nanoTime() + TIMEOUT.toNanos() * 3 / 4;
                  transport.endpoints.listEndpoints().get(1).recordPoll(laterNs);
                  attempt.checkTimeout(laterNs, transport.endpoints);
                  LockSupport.parkNanos(1_000_000);
                }
              },
              task -> new Thread(task).start());

      assertThatThrownBy(() -> attempt.readBytes(new byte[1], 0, 1, TIMEOUT))
          .isInstanceOf(SocketTimeoutException.class);
      assertThat(checks).isNotCompletedExceptionally();
    }
  }
}
