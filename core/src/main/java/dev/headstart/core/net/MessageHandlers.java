package dev.headstart.core.net;

import dev.headstart.core.Json;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;

/**
 * Routes incoming messages by type. Handlers run on the connection's I/O thread, in arrival order,
 * and must not block. They may be registered while connections are open.
 */
public final class MessageHandlers {
  private static final CompletableFuture<byte[]> NO_RESPONSE =
      CompletableFuture.completedFuture(new byte[0]);

  private record Route(
      MessageType type, BiFunction<Connection, byte[], CompletableFuture<byte[]>> handler) {}

  private final Map<Integer, Route> routes = new ConcurrentHashMap<>();

  public void onRequest(
      MessageType type, BiFunction<Connection, byte[], CompletableFuture<byte[]>> handler) {
    Route existing = routes.putIfAbsent(type.code(), new Route(type, handler));
    if (existing != null) {
      throw new IllegalStateException(type + " has the code of " + existing.type());
    }
  }

  public void onMessage(MessageType type, BiConsumer<Connection, byte[]> handler) {
    onRequest(
        type,
        (connection, payload) -> {
          handler.accept(connection, payload);
          return NO_RESPONSE;
        });
  }

  public <T> void onJsonMessage(
      MessageType type, Class<T> messageType, BiConsumer<Connection, T> handler) {
    onMessage(
        type,
        (connection, payload) -> handler.accept(connection, Json.decode(payload, messageType)));
  }

  boolean hasHandler(int code) {
    return routes.containsKey(code);
  }

  CompletableFuture<byte[]> dispatch(
      Connection connection, boolean fromBroker, int code, byte[] payload) {
    Route route = routes.get(code);
    if (route == null) {
      return CompletableFuture.failedFuture(
          new RemoteException(ErrorCode.UNKNOWN_MESSAGE, "no handler for message type " + code));
    }
    if (route.type().brokerOnly() && !fromBroker) {
      return CompletableFuture.failedFuture(
          new RemoteException(
              ErrorCode.UNAUTHORIZED, route.type().name() + " requires a broker certificate"));
    }
    try {
      return route.handler().apply(connection, payload);
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }
}
