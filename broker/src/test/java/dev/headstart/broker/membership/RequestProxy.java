package dev.headstart.broker.membership;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.SecurityConfig;
import dev.headstart.core.net.Connection;
import dev.headstart.core.net.MessageHandlers;
import dev.headstart.core.net.MessageType;
import dev.headstart.core.net.ReconnectingConnection;
import dev.headstart.core.net.Transport;
import dev.headstart.replication.peer.ReplicationMessages;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;

/** Forwards the Raft port's messages one by one, so a test can route or drop them by type. */
final class RequestProxy implements AutoCloseable {
  private static final Set<Integer> ONE_WAY_CODES =
      Set.of(ReplicationMessages.REPORT_CHANGED.code());

  private final Transport transport = Transport.createForBroker(SecurityConfig.DEFAULTS, 1);
  private final Map<BrokerAddress, Connection> connections = new ConcurrentHashMap<>();

  /** Returns a port whose messages go to the broker that {@code router} picks for their code. */
  int openPort(IntFunction<Optional<BrokerAddress>> router) {
    MessageHandlers handlers = new MessageHandlers();
    for (int code = 100; code < 200; code++) {
      MessageType type = MessageType.fromBroker(code, "forwarded");
      handlers.onRequest(
          type,
          (connection, payload) -> {
            CompletableFuture<byte[]> response =
                router
                    .apply(type.code())
                    .map(
                        target ->
                            getConnection(target).request(type, payload, Duration.ofSeconds(20)))
                    .orElseGet(() -> failedFuture(new IOException("dropped by the test")));
            // A one-way message that fails would close its connection.
            return ONE_WAY_CODES.contains(type.code())
                ? response.exceptionally(failure -> new byte[0])
                : response;
          });
    }
    return transport.listen("127.0.0.1", 0, handlers).getPort();
  }

  @Override
  public void close() {
    transport.close();
  }

  private Connection getConnection(BrokerAddress target) {
    return connections.computeIfAbsent(
        target,
        key ->
            ReconnectingConnection.open(
                transport, key.host(), key.getRaftPort(), new MessageHandlers()));
  }
}
