package dev.headstart.core.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.config.SecurityConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TransportTest {
  private static final String HOST = "127.0.0.1";
  private static final Duration TIMEOUT = Duration.ofSeconds(50);
  private static final MessageType ECHO = MessageType.fromBroker(1, "echo");
  private static final MessageType UNANSWERED = MessageType.fromBroker(2, "unanswered");
  private static final byte[] PAYLOAD = {1, 2, 3};

  @AutoClose final Transport transport = Transport.createForBroker(SecurityConfig.DEFAULTS, 2);
  private final MessageHandlers handlers = new MessageHandlers();
  private final Listener listener = transport.listen(HOST, 0, handlers);
  private final Connection connection =
      transport.connect(HOST, listener.getPort(), new MessageHandlers()).join();

  @BeforeEach
  void registerHandlers() {
    handlers.onRequest(ECHO, (peer, payload) -> CompletableFuture.completedFuture(payload));
    handlers.onRequest(UNANSWERED, (peer, payload) -> new CompletableFuture<>());
  }

  @Test
  void staysUsableAfterTimeoutAndRemoteFailure() {
    assertThatThrownBy(connection.request(UNANSWERED, PAYLOAD, Duration.ofMillis(20))::join)
        .hasCauseInstanceOf(TimeoutException.class);
    assertThatThrownBy(
            connection.request(MessageType.fromBroker(9, "unknown"), PAYLOAD, TIMEOUT)::join)
        .hasCauseInstanceOf(RemoteException.class);
    assertThat(connection.request(ECHO, PAYLOAD, TIMEOUT).join()).isEqualTo(PAYLOAD);
  }

  @Test
  void failsPendingRequestWhenPeerCloses() {
    CompletableFuture<byte[]> response = connection.request(UNANSWERED, PAYLOAD, TIMEOUT);
    listener.close();
    assertThatThrownBy(response::join).hasCauseInstanceOf(IOException.class);
  }

  @Test
  void reconnectsAfterAFailedHandshakeAndAfterConnectionLoss() throws InterruptedException {
    BlockingQueue<Connection> established = new LinkedBlockingQueue<>();
    AtomicInteger attemptCount = new AtomicInteger();
    try (Reconnector reconnector =
        Reconnector.start(
            transport,
            HOST,
            listener.getPort(),
            handlers,
            opened ->
                attemptCount.incrementAndGet() == 1
                    ? CompletableFuture.failedFuture(new IOException("refused"))
                    : CompletableFuture.completedFuture(established.add(opened)))) {
      for (int round = 0; round < 3; round++) {
        assertThat(established.take().request(ECHO, PAYLOAD, TIMEOUT).join()).isEqualTo(PAYLOAD);
        reconnector.reconnect();
      }
    }
  }

  @Test
  void closesConnectionWhosePeerDoesNotRead() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Connection stalled = transport.connect(HOST, server.getLocalPort(), handlers).join();
      CompletableFuture<Boolean> closed = new CompletableFuture<>();
      stalled.onClose(() -> closed.complete(true));
      byte[] mebibyte = new byte[1 << 20];
      for (int i = 0; i < 128; i++) {
        stalled.send(ECHO, mebibyte);
      }
      assertThat(closed).succeedsWithin(TIMEOUT);
    }
  }
}
