package dev.headstart.core.net;

import dev.headstart.core.Json;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;

/** Registers one handler for each message type, on its bytes or on its decoded JSON. */
public interface HandlerRegistry {
  void onRequest(
      MessageType type, BiFunction<Connection, byte[], CompletableFuture<byte[]>> handler);

  void onMessage(MessageType type, BiConsumer<Connection, byte[]> handler);

  default <T> void onJsonMessage(
      MessageType type, Class<T> messageType, BiConsumer<Connection, T> handler) {
    onMessage(
        type,
        (connection, payload) -> handler.accept(connection, Json.decode(payload, messageType)));
  }

  default <T> void onJsonRequest(
      MessageType type,
      Class<T> requestType,
      BiFunction<Connection, T, CompletableFuture<?>> handler) {
    onRequest(
        type,
        (connection, payload) ->
            handler.apply(connection, Json.decode(payload, requestType)).thenApply(Json::encode));
  }
}
