package dev.headstart.broker.cluster;

import dev.headstart.broker.cluster.core.Poll;
import dev.headstart.broker.cluster.core.PollResponse;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.broker.rpc.Codec;
import dev.headstart.core.Json;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import java.util.Arrays;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a poll or its response as two JSON values: the topology, and the rest. The topology is
 * most of each message and rarely changes, so the latest one's encoding is kept. Thread-safe.
 */
final class PollCodecs {
  @SuppressWarnings("ArrayRecordComponent") // Only the components are compared.
  private record EncodedTopology(@Nullable Topology topology, byte[] json) {}

  private static final EncodedTopology ABSENT = new EncodedTopology(null, new byte[0]);

  private volatile EncodedTopology latest = ABSENT;

  Codec<Poll> createPollCodec() {
    return createCodec(Poll.class, Poll::topology, Poll::withTopology);
  }

  Codec<PollResponse> createResponseCodec() {
    return createCodec(PollResponse.class, PollResponse::topology, PollResponse::withTopology);
  }

  private <T> Codec<T> createCodec(
      Class<T> type,
      Function<T, @Nullable Topology> getTopology,
      BiFunction<T, @Nullable Topology, T> withTopology) {
    return new Codec<>(
        message -> {
          byte[] topology = encodeTopology(getTopology.apply(message));
          byte[] rest = Json.encode(withTopology.apply(message, null));
          BinaryWriter writer = new BinaryWriter(2 * Integer.BYTES + topology.length + rest.length);
          writer.writeBytes(topology);
          writer.writeBytes(rest);
          return writer.toByteArray();
        },
        bytes -> {
          BinaryReader reader = new BinaryReader(bytes);
          Topology topology = decodeTopology(reader.readBytes());
          return withTopology.apply(Json.decode(reader.readBytes(), type), topology);
        });
  }

  private byte[] encodeTopology(@Nullable Topology topology) {
    EncodedTopology encoded = topology == null ? ABSENT : latest;
    if (topology != null && !topology.equals(encoded.topology())) {
      encoded = new EncodedTopology(topology, Json.encode(topology));
      latest = encoded;
    }
    return encoded.json();
  }

  private @Nullable Topology decodeTopology(byte[] json) {
    EncodedTopology encoded = json.length == 0 ? ABSENT : latest;
    return Arrays.equals(json, encoded.json())
        ? encoded.topology()
        : Json.decode(json, Topology.class);
  }
}
