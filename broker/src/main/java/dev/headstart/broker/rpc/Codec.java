package dev.headstart.broker.rpc;

import dev.headstart.core.Json;
import java.util.function.Function;

/** The encoding of a request or a response. */
public record Codec<T>(Function<T, byte[]> encoder, Function<byte[], T> decoder) {
  /** Passes the array on without a copy. */
  public static final Codec<byte[]> BYTES = new Codec<>(bytes -> bytes, bytes -> bytes);

  public static <T> Codec<T> ofJson(Class<T> type) {
    return new Codec<>(Json::encode, bytes -> Json.decode(bytes, type));
  }
}
