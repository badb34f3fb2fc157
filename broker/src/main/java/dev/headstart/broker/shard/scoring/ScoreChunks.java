package dev.headstart.broker.shard.scoring;

import dev.headstart.broker.rpc.Codec;
import dev.headstart.broker.rpc.RpcMethod;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.net.TrafficClass;
import dev.headstart.core.record.SegmentRecord;
import java.util.List;

/**
 * A shard leader's call to a holder: to have more chunks scored, and to return the scores that have
 * arrived since the previous call. A leader has at most one call to each holder in flight. A call
 * without chunks that continues nothing tests the holder.
 *
 * @param sequence counts this term's calls to the holder
 * @param discardOffset the holder forgets the chunks that end at or before it
 * @param canPark see {@link dev.headstart.broker.dispatch.Dispatcher#openFeed}
 */
public record ScoreChunks(
    int shard,
    int leaderId,
    long term,
    long sequence,
    Kind kind,
    long discardOffset,
    boolean canPark,
    List<Chunk> chunks) {
  public static final RpcMethod<ScoreChunks, Answer> METHOD =
      RpcMethod.of(
          260,
          "shard-score-chunks",
          TrafficClass.WRITE,
          new Codec<>(ScoreChunks::encode, ScoreChunks::decode),
          new Codec<>(Answer::encode, Answer::decode));

  private static final int HEADER_BYTES = 64;

  /** How a call relates to the chunks of earlier calls. */
  public enum Kind {
    /** The leader awaits none of them. The holder keeps them, in case they are requested again. */
    START,
    /** The leader awaits some, so the call fails unless the holder answered the previous one. */
    CONTINUE,
    /** Another holder has them now. */
    CANCEL
  }

  /** The messages of {@code record} from {@code firstOffset}, committed {@code ageMs} ago. */
  public record Chunk(SegmentRecord record, long firstOffset, long ageMs) {}

  /** {@code hasWorkers} is false if no worker responds to the holder. */
  public record Answer(boolean hasWorkers, List<TimedScores> scores) {
    private byte[] encode() {
      BinaryWriter writer =
          new BinaryWriter(
              HEADER_BYTES + scores.stream().mapToInt(TimedScores::getEncodedBytes).sum());
      writer.writeByte(hasWorkers ? 1 : 0);
      writer.writeList(scores, TimedScores::writeTo);
      return writer.toByteArray();
    }

    private static Answer decode(byte[] bytes) {
      BinaryReader reader = new BinaryReader(bytes);
      return new Answer(reader.readByte() != 0, reader.readList(TimedScores::readFrom));
    }
  }

  private byte[] encode() {
    BinaryWriter writer =
        new BinaryWriter(
            HEADER_BYTES
                + chunks.stream()
                    .mapToInt(chunk -> HEADER_BYTES + chunk.record().getBytes().length)
                    .sum());
    writer.writeInt(shard);
    writer.writeInt(leaderId);
    writer.writeLong(term);
    writer.writeLong(sequence);
    writer.writeString(kind.name());
    writer.writeLong(discardOffset);
    writer.writeByte(canPark ? 1 : 0);
    writer.writeList(
        chunks,
        (chunk, target) -> {
          target.writeBytes(chunk.record().getBytes());
          target.writeLong(chunk.firstOffset());
          target.writeLong(chunk.ageMs());
        });
    return writer.toByteArray();
  }

  private static ScoreChunks decode(byte[] bytes) {
    BinaryReader reader = new BinaryReader(bytes);
    return new ScoreChunks(
        reader.readInt(),
        reader.readInt(),
        reader.readLong(),
        reader.readLong(),
        Kind.valueOf(reader.readString()),
        reader.readLong(),
        reader.readByte() != 0,
        reader.readList(
            source ->
                new Chunk(
                    SegmentRecord.decode(source.readBytes()),
                    source.readLong(),
                    source.readLong())));
  }
}
