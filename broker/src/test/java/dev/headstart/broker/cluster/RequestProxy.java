package dev.headstart.broker.cluster;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.SecurityConfig;
import dev.headstart.core.net.Connection;
import dev.headstart.core.net.MessageHandlers;
import dev.headstart.core.net.MessageType;
import dev.headstart.core.net.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;

/** Forwards the Raft port's requests one by one, so a test can route or drop them by type. */
final class RequestProxy implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final Transport transport = Transport.createForBroker(SecurityConfig.DEFAULTS, 1);
  private final Map<Connection, BrokerAddress> targetByClient = new ConcurrentHashMap<>();
  private final Map<Connection, CompletableFuture<Connection>> upstreamByClient =
      new ConcurrentHashMap<>();

  /**
   * Returns a port that drops the requests for whose code {@code router} picks no broker. A
   * connection closes when it picks another broker, as when an address moves to another machine.
   */
  int openPort(IntFunction<Optional<BrokerAddress>> router) {
    MessageHandlers handlers = new MessageHandlers();
    for (int code = 0; code < 200; code++) {
      MessageType type = MessageType.fromBroker(code, "forwarded");
      handlers.onRequest(
          type,
          (client, payload) ->
              router
                  .apply(type.code())
                  .map(target -> getUpstream(client, target))
                  .orElseGet(() -> failedFuture(new IOException("dropped by the test")))
                  .thenCompose(upstream -> upstream.request(type, payload, TIMEOUT)));
    }
    return transport.listen("127.0.0.1", 0, handlers).getPort();
  }

  @Override
  public void close() {
    transport.close();
  }

  private CompletableFuture<Connection> getUpstream(Connection client, BrokerAddress target) {
    if (!targetByClient.computeIfAbsent(client, key -> target).equals(target)) {
      client.close();
      return failedFuture(new IOException("the address was reassigned"));
    }
    return upstreamByClient.computeIfAbsent(
        client,
        key ->
            transport
                .connect(target.host(), target.getRaftPort(), new MessageHandlers())
                .thenApply(
                    upstream -> {
                      upstream.onClose(client::close);
                      client.onClose(upstream::close);
                      return upstream;
                    }));
  }
}
