package dev.headstart.core.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.config.SecurityConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeoutException;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SocketDialerTest {
  private static final String HOST = "127.0.0.1";
  private static final Duration TIMEOUT = Duration.ofSeconds(50);
  private static final MessageType ECHO = MessageType.fromAnyNode(1, "echo");
  private static final MessageType UNANSWERED = MessageType.fromAnyNode(2, "unanswered");
  private static final MessageType UNHANDLED = MessageType.fromAnyNode(3, "unhandled");

  @Test
  void exchangesFramesWithATransportAndReconnects() throws InterruptedException {
    MessageHandlers handlers = new MessageHandlers();
    handlers.onRequest(ECHO, (peer, payload) -> CompletableFuture.completedFuture(payload));
    handlers.onRequest(UNANSWERED, (peer, payload) -> new CompletableFuture<>());
    BlockingQueue<Connection> connections = new LinkedBlockingQueue<>();
    byte[] payload = new byte[100_000];
    new Random(1).nextBytes(payload);
    try (Transport transport = Transport.createForBroker(SecurityConfig.DEFAULTS, 1);
        Dialer dialer = new SocketDialer(SecurityConfig.DEFAULTS)) {
      Reconnector.start(
          dialer,
          HOST,
          transport.listen(HOST, 0, handlers).getPort(),
          new MessageHandlers(),
          opened -> CompletableFuture.completedFuture(connections.add(opened)));
      Connection first = connections.take();

      assertThatThrownBy(first.request(UNANSWERED, payload, Duration.ofMillis(20))::join)
          .hasCauseInstanceOf(TimeoutException.class);
      assertThatThrownBy(first.request(UNHANDLED, payload, TIMEOUT)::join)
          .hasCauseInstanceOf(RemoteException.class);
      CompletableFuture<byte[]> pending = first.request(UNANSWERED, payload, TIMEOUT);
      first.send(UNHANDLED, payload);
      assertThatThrownBy(pending::join).hasCauseInstanceOf(IOException.class);
      assertThat(connections.take().request(ECHO, payload, TIMEOUT).join()).isEqualTo(payload);
    }
  }

  @Property(seed = "6", tries = 100)
  void closesTheConnectionOnMalformedFrames(@ForAll Random random) throws IOException {
    byte[] bytes = new byte[64];
    random.nextBytes(bytes);
    ByteBuffer.wrap(bytes)
        .putInt(random.nextBoolean() ? random.nextInt(-2, 60) : random.nextInt())
        .put((byte) random.nextInt(5));
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket client = new Socket(server.getInetAddress(), server.getLocalPort());
        Dialer dialer = new SocketDialer(SecurityConfig.DEFAULTS)) {
      try (Socket peer = server.accept()) {
        peer.getOutputStream().write(bytes);
      }
      SocketConnection connection = new SocketConnection(client, client, dialer.getTimer());

      assertThatThrownBy(() -> connection.readFrames(new MessageHandlers(), opened -> {}))
          .isInstanceOfAny(IOException.class, CompletionException.class);
      assertThat(connection.isOpen()).isFalse();
    }
  }
}
