package dev.headstart.broker.shard.lane;

import dev.headstart.broker.rpc.Codec;
import dev.headstart.broker.rpc.RpcMethod;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.net.TrafficClass;
import dev.headstart.core.record.ChunkReference;
import java.util.List;
import java.util.Optional;

/** The calls to a lane's replicas. */
final class LaneMethods {
  /** A repeated request stores its frames again, which only leaves unreferenced ones. */
  record StoreRequest(int lane, long minPosition, List<byte[]> frames) {
    byte[] encode() {
      BinaryWriter writer =
          new BinaryWriter(2 * Integer.BYTES + Long.BYTES + LaneEntry.countBytes(frames));
      writer.writeInt(lane);
      writer.writeLong(minPosition);
      writer.writeList(frames, (frame, output) -> output.writeBytes(frame));
      return writer.toByteArray();
    }

    static StoreRequest decode(byte[] bytes) {
      BinaryReader reader = new BinaryReader(bytes);
      return new StoreRequest(
          reader.readInt(), reader.readLong(), reader.readList(BinaryReader::readBytes));
    }
  }

  /** {@code references} is not empty, and all name one lane. */
  record FetchRequest(List<ChunkReference> references) {
    int getLane() {
      return references.get(0).lane();
    }

    byte[] encode() {
      BinaryWriter writer = new BinaryWriter(32 * references.size());
      writer.writeList(references, ChunkReference::writeTo);
      return writer.toByteArray();
    }

    static FetchRequest decode(byte[] bytes) {
      return new FetchRequest(new BinaryReader(bytes).readList(ChunkReference::readFrom));
    }
  }

  /**
   * The answer of one replica.
   *
   * @param frames one for each reference; empty if the replica lacks it
   * @param isFinal whether no replica will ever have the frames that this one lacks
   */
  record FetchResponse(List<Optional<byte[]>> frames, boolean isFinal) {
    private static final byte[] ABSENT = {};

    boolean isComplete() {
      return frames.stream().allMatch(Optional::isPresent);
    }

    byte[] encode() {
      List<byte[]> encoded = frames.stream().map(frame -> frame.orElse(ABSENT)).toList();
      BinaryWriter writer =
          new BinaryWriter(Integer.BYTES + LaneEntry.countBytes(encoded) + Byte.BYTES);
      writer.writeList(encoded, (frame, output) -> output.writeBytes(frame));
      writer.writeByte(isFinal ? 1 : 0);
      return writer.toByteArray();
    }

    static FetchResponse decode(byte[] bytes) {
      BinaryReader reader = new BinaryReader(bytes);
      return new FetchResponse(
          reader.readList(
              input -> Optional.of(input.readBytes()).filter(frame -> frame.length > 0)),
          reader.readByte() == 1);
    }
  }

  /** Returns the position of the first frame, once a majority has synced all. For the leader. */
  static final RpcMethod<StoreRequest, Long> STORE_FRAMES =
      RpcMethod.of(
          600,
          "lane-store",
          TrafficClass.WRITE,
          new Codec<>(StoreRequest::encode, StoreRequest::decode),
          Codec.ofJson(Long.class));

  static final RpcMethod<FetchRequest, FetchResponse> FETCH_FRAMES =
      RpcMethod.of(
          601,
          "lane-fetch",
          TrafficClass.READ,
          new Codec<>(FetchRequest::encode, FetchRequest::decode),
          new Codec<>(FetchResponse::encode, FetchResponse::decode));

  private LaneMethods() {}
}
