package dev.headstart.broker.shard.routing;

import dev.headstart.broker.shard.codec.BinaryReader;
import dev.headstart.broker.shard.codec.BinaryWriter;
import dev.headstart.core.Json;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The encoding of a request or a response between brokers. */
record Codec<T>(BiConsumer<T, BinaryWriter> encoder, Function<BinaryReader, T> decoder) {
  static <T> Codec<T> ofJson(Class<T> type) {
    return new Codec<>(
        (value, writer) -> writer.writeBytes(Json.encode(value)),
        reader -> Json.decode(reader.readBytes(), type));
  }

  Codec<List<T>> toListCodec() {
    return new Codec<>(
        (values, writer) -> writer.writeList(values, encoder), reader -> reader.readList(decoder));
  }

  Codec<Optional<T>> toOptionalCodec() {
    return new Codec<>(
        (value, writer) -> writer.writeList(value.stream().toList(), encoder),
        reader -> reader.readList(decoder).stream().findFirst());
  }
}
