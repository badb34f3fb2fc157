package dev.headstart.replication.peer;

import dev.headstart.core.net.Connection;
import dev.headstart.core.net.HandlerRegistry;
import dev.headstart.core.net.MessageHandlers;
import dev.headstart.core.net.MessageType;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;

/**
 * Registers the handlers of messages that are sent with {@link ClusterScope#addClusterId}. Another
 * cluster's request fails, and its one-way message is dropped. Thread-safe.
 */
public final class ClusterHandlers implements HandlerRegistry {
  private final MessageHandlers handlers;
  private final ClusterScope cluster;

  ClusterHandlers(MessageHandlers handlers, ClusterScope cluster) {
    this.handlers = handlers;
    this.cluster = cluster;
  }

  @Override
  public void onRequest(
      MessageType type, BiFunction<Connection, byte[], CompletableFuture<byte[]>> handler) {
    handlers.onRequest(
        type, (connection, message) -> handler.apply(connection, cluster.removeClusterId(message)));
  }

  @Override
  public void onMessage(MessageType type, BiConsumer<Connection, byte[]> handler) {
    handlers.onMessage(
        type,
        (connection, message) -> {
          if (ClusterScope.readClusterId(message).equals(cluster.getClusterId())) {
            handler.accept(connection, cluster.removeClusterId(message));
          }
        });
  }
}
