package dev.headstart.broker.shard.state;

import dev.headstart.broker.legacy.LegacyCommands;
import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.MatchTag;
import dev.headstart.broker.shard.Receipt;
import dev.headstart.broker.shard.RetentionOverride;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.TagValuePage;
import dev.headstart.broker.shard.TagValues;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.config.Tenants;
import dev.headstart.core.control.Refusal;
import dev.headstart.core.history.LateCommit;
import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.record.ModelNames;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One change to a shard. A {@link LogEntry} carries many. Applying one twice changes no output. */
public sealed interface ShardCommand {
  void writeTo(BinaryWriter writer);

  /** Returns the length of the encoding. */
  int getEncodedBytes();

  static ShardCommand readFrom(BinaryReader reader) {
    int type = reader.readByte();
    return type == DelayedAppend.TYPE
        ? new DelayedAppend(reader.readLong(), readFields(reader.readByte(), reader))
        : readFields(type, reader);
  }

  private static ShardCommand readFields(int type, BinaryReader reader) {
    return switch (type) {
      case Register.TYPE -> new Register(BatchCodec.readAttempt(reader));
      case Append.TYPE ->
          new Append(
              BatchCodec.readBatch(reader),
              Append.readChunks(reader),
              BatchCodec.readReceipt(reader));
      case RegisterAndAppend.TYPE ->
          new RegisterAndAppend(BatchCodec.readAttempt(reader), Append.readChunks(reader));
      case AppendPart.TYPE ->
          new AppendPart(
              reader.readInt(),
              reader.readInt(),
              BatchCodec.readBatch(reader),
              Append.readChunks(reader),
              BatchCodec.readReceipt(reader));
      case CombinedAppend.TYPE ->
          new CombinedAppend(reader.readList(CombinedMember::readFrom), Append.readChunks(reader));
      case Scores.TYPE -> Scores.readFields(reader);
      case Refuse.TYPE -> Refuse.readFields(reader);
      case RecordWait.TYPE ->
          new RecordWait(
              BatchCodec.readBatch(reader),
              reader.readLong(),
              reader.readLong(),
              reader.readLong());
      case AddScoreTimes.TYPE -> new AddScoreTimes(reader.readList(ScoreTimes::readFrom));
      case AddLateCommits.TYPE -> new AddLateCommits(reader.readList(LateCommits::readRow));
      case AgreeTagValues.TYPE -> AgreeTagValues.readFields(reader);
      case AddNotes.TYPE -> new AddNotes(reader.readBytes());
      case SetRetention.TYPE -> new SetRetention(RetentionOverride.readFrom(reader));
      case RaiseFloor.TYPE -> RaiseFloor.readFields(reader);
      case CommitGap.TYPE -> new CommitGap(reader.readLong());
      case RetryResults.TYPE -> new RetryResults(reader.readList(RetryResults.Result::readFrom));
      default -> readFrom(LegacyCommands.convertCommand(type, reader));
    };
  }

  /** A command that appends messages. With lanes, its sender replaces the chunks by references. */
  sealed interface ChunkCarrier extends ShardCommand {
    List<ShardBlock.Chunk> chunks();

    /** {@code newChunks} has one chunk with the same messages for each of {@link #chunks}. */
    ChunkCarrier withChunks(List<ShardBlock.Chunk> newChunks);
  }

  /** Makes the attempt's batch its producer's latest, on the producer's home shard. */
  record Register(BatchAttempt attempt) implements ShardCommand {
    private static final int TYPE = 28;

    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeByte(TYPE);
      BatchCodec.writeAttempt(attempt, writer);
    }

    @Override
    public int getEncodedBytes() {
      return Byte.BYTES + BatchCodec.getEncodedBytes(attempt);
    }
  }

  /** Gives the messages of {@code batch} the next offsets, unless the shard already has them. */
  record Append(BatchId batch, List<ShardBlock.Chunk> chunks, Receipt receipt)
      implements ChunkCarrier {
    private static final int TYPE = 29;

    /** Creates the command as releases before 0.5 wrote it. */
    public Append(BatchId batch, List<ShardBlock.Chunk> chunks) {
      this(batch, chunks, Receipt.NONE);
    }

    @Override
    public Append withChunks(List<ShardBlock.Chunk> newChunks) {
      return new Append(batch, newChunks, receipt);
    }

    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeByte(TYPE);
      writeFields(writer);
    }

    @Override
    public int getEncodedBytes() {
      return Byte.BYTES
          + BatchCodec.getEncodedBytes(batch)
          + getChunkBytes(chunks)
          + BatchCodec.RECEIPT_BYTES;
    }

    private void writeFields(BinaryWriter writer) {
      BatchCodec.writeBatch(batch, writer);
      writer.writeList(chunks, Append::writeChunk);
      BatchCodec.writeReceipt(receipt, writer);
    }

    private static int getChunkBytes(List<ShardBlock.Chunk> chunks) {
      int length = Integer.BYTES;
      for (ShardBlock.Chunk chunk : chunks) {
        length += 2 * Integer.BYTES + chunk.compressedMessages().length;
      }
      return length;
    }

    private static List<ShardBlock.Chunk> readChunks(BinaryReader reader) {
      return reader.readList(Append::readChunk);
    }

    private static void writeChunk(ShardBlock.Chunk chunk, BinaryWriter writer) {
      writer.writeInt(chunk.messageCount());
      writer.writeBytes(chunk.compressedMessages());
    }

    private static ShardBlock.Chunk readChunk(BinaryReader reader) {
      int messageCount = reader.readInt();
      if (messageCount <= 0) {
        throw new CorruptDataException("a chunk declares " + messageCount + " messages");
      }
      return new ShardBlock.Chunk(messageCount, reader.readBytes());
    }
  }

  /**
   * A {@link Register} on the producer's home shard and, only if that is accepted with the
   * attempt's key rules, an {@link Append}. Its result is the registration's, or {@code INCOMPLETE}
   * if that was accepted but the block was not saved.
   */
  record RegisterAndAppend(BatchAttempt attempt, List<ShardBlock.Chunk> chunks)
      implements ChunkCarrier {
    private static final int TYPE = 30;

    @Override
    public RegisterAndAppend withChunks(List<ShardBlock.Chunk> newChunks) {
      return new RegisterAndAppend(attempt, newChunks);
    }

    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeByte(TYPE);
      BatchCodec.writeAttempt(attempt, writer);
      writer.writeList(chunks, Append::writeChunk);
    }

    @Override
    public int getEncodedBytes() {
      return Byte.BYTES + BatchCodec.getEncodedBytes(attempt) + Append.getChunkBytes(chunks);
    }
  }

  /**
   * Like {@link Append}, for the messages from {@code firstIndex} on of a block of {@code
   * totalCount}. It takes effect only if the shard has exactly the messages before them.
   */
  record AppendPart(
      int firstIndex, int totalCount, BatchId batch, List<ShardBlock.Chunk> chunks, Receipt receipt)
      implements ChunkCarrier {
    private static final int TYPE = 31;

    @Override
    public AppendPart withChunks(List<ShardBlock.Chunk> newChunks) {
      return new AppendPart(firstIndex, totalCount, batch, newChunks, receipt);
    }

    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeByte(TYPE);
      writer.writeInt(firstIndex);
      writer.writeInt(totalCount);
      new Append(batch, chunks, receipt).writeFields(writer);
    }

    @Override
    public int getEncodedBytes() {
      return 2 * Integer.BYTES + new Append(batch, chunks, receipt).getEncodedBytes();
    }
  }

  /**
   * Registers and appends the batches of several producers, whose messages are in {@code chunks} in
   * the order of {@code members}. It saves all of them or none; see {@link CombinedApplier}.
   */
  record CombinedAppend(List<CombinedMember> members, List<ShardBlock.Chunk> chunks)
      implements ChunkCarrier {
    private static final int TYPE = 44;

    @Override
    public CombinedAppend withChunks(List<ShardBlock.Chunk> newChunks) {
      return new CombinedAppend(members, newChunks);
    }

    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeByte(TYPE);
      writer.writeList(members, CombinedMember::writeTo);
      writer.writeList(chunks, Append::writeChunk);
    }

    @Override
    public int getEncodedBytes() {
      return Byte.BYTES
          + Integer.BYTES
          + members.stream().mapToInt(CombinedMember::getEncodedBytes).sum()
          + Append.getChunkBytes(chunks);
    }
  }

  /**
   * One of the commands that append, for a batch that first reached a broker at the Unix time
   * {@code arrivalTimeMs}. Any leader can then measure its latency.
   */
  record DelayedAppend(long arrivalTimeMs, ShardCommand append) implements ShardCommand {
    private static final int TYPE = 13;

    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeByte(TYPE);
      writer.writeLong(arrivalTimeMs);
      append.writeTo(writer);
    }

    @Override
    public int getEncodedBytes() {
      return Byte.BYTES + Long.BYTES + append.getEncodedBytes();
    }
  }

  /**
   * Scores consecutive offsets, with one of the {@code ScoreCodes} for an error. An offset keeps
   * its first score.
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Scores(long firstOffset, float[] scores, String[] models) implements ShardCommand {
    private static final int TYPE = 7;

    /** Creates scores whose model is unknown. */
    public Scores(long firstOffset, float[] scores) {
      this(firstOffset, scores, ModelNames.repeatName("", scores.length));
    }

    private static Scores readFields(BinaryReader reader) {
      long firstOffset = reader.readLong();
      float[] scores = reader.readFloats();
      return new Scores(firstOffset, scores, ModelNames.readNames(reader, scores.length));
    }

    public long getEndOffset() {
      return firstOffset + scores.length;
    }

    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeByte(TYPE);
      writer.writeLong(firstOffset);
      writer.writeFloats(scores);
      ModelNames.writeNames(models, writer);
    }

    @Override
    public int getEncodedBytes() {
      return Byte.BYTES
          + Long.BYTES
          + Integer.BYTES
          + scores.length * Float.BYTES
          + ModelNames.getEncodedBytes(models);
    }
  }

  /**
   * Counts an attempt that gets 429, on its producer's home shard. The result is {@code NEW} for
   * the first refusal of its messages, and its receipt has that one's time.
   *
   * @param tenantPrefixes those that start one of the matches, in ascending order
   */
  record Refuse(
      BatchAttempt attempt,
      Refusal.Reason reason,
      Map<String, Integer> countsByMatch,
      List<String> tenantPrefixes)
      implements ShardCommand {
    private static final int TYPE = 36;

    /** Counts the matches that exceed a record of the {@link IngressLog} together. */
    public Refuse {
      Map<String, Integer> bounded = new LinkedHashMap<>();
      countsByMatch.forEach(
          (match, count) ->
              bounded.merge(
                  bounded.size() < IngressLog.MAX_ROW_COUNT
                      ? match
                      : IngressLog.formatOverflowName(tenantPrefixes, match),
                  count,
                  Integer::sum));
      countsByMatch = bounded;
    }

    public static Refuse of(
        BatchAttempt attempt,
        Refusal.Reason reason,
        Map<String, Integer> countsByMatch,
        Tenants tenants) {
      return new Refuse(
          attempt,
          reason,
          countsByMatch,
          countsByMatch.keySet().stream()
              .map(match -> tenants.getOwner(match).matchPrefix())
              .filter(prefix -> !prefix.isEmpty())
              .distinct()
              .sorted()
              .toList());
    }

    private static Refuse readFields(BinaryReader reader) {
      BatchAttempt attempt = BatchCodec.readAttempt(reader);
      Refusal.Reason reason = IngressLog.readReason(reader);
      Map<String, Integer> countsByMatch = new LinkedHashMap<>();
      for (int count = reader.readInt(); count > 0; count--) {
        countsByMatch.put(reader.readString(), reader.readInt());
      }
      return new Refuse(attempt, reason, countsByMatch, reader.readList(BinaryReader::readString));
    }

    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeByte(TYPE);
      BatchCodec.writeAttempt(attempt, writer);
      IngressLog.writeReason(reason, writer);
      writer.writeInt(countsByMatch.size());
      countsByMatch.forEach(
          (match, count) -> {
            writer.writeString(match);
            writer.writeInt(count);
          });
      writer.writeList(tenantPrefixes, (prefix, element) -> element.writeString(prefix));
    }

    @Override
    public int getEncodedBytes() {
      return 2 * Byte.BYTES
          + BatchCodec.getEncodedBytes(attempt)
          + 2 * Integer.BYTES
          + tenantPrefixes.stream()
              .mapToInt(prefix -> Integer.BYTES + prefix.getBytes(StandardCharsets.UTF_8).length)
              .sum()
          + countsByMatch.keySet().stream()
              .mapToInt(match -> 2 * Integer.BYTES + match.getBytes(StandardCharsets.UTF_8).length)
              .sum();
    }
  }

  /** Records, on its producer's home shard, the Unix times between which a batch was unanswered. */
  record RecordWait(BatchId batch, long startMs, long endMs, long matchMask)
      implements ShardCommand {
    private static final int TYPE = 37;

    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeByte(TYPE);
      BatchCodec.writeBatch(batch, writer);
      writer.writeLong(startMs);
      writer.writeLong(endMs);
      writer.writeLong(matchMask);
    }

    @Override
    public int getEncodedBytes() {
      return Byte.BYTES + BatchCodec.getEncodedBytes(batch) + 3 * Long.BYTES;
    }
  }

  /** Gives the stages of the {@link Scores} that follow in the same entry. */
  record AddScoreTimes(List<ScoreTimes> times) implements ShardCommand {
    private static final int TYPE = 38;

    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeByte(TYPE);
      writer.writeList(times, ScoreTimes::writeTo);
    }

    @Override
    public int getEncodedBytes() {
      return Byte.BYTES + Integer.BYTES + times.size() * ScoreTimes.ENCODED_BYTES;
    }
  }

  /** Ends the retries of parked records. A record that is no longer parked is ignored. */
  record RetryResults(List<Result> results) implements ShardCommand {
    private static final int TYPE = 32;

    /** {@code correctionJson} is empty if the scorer has rejected the record at {@code index}. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Result(long index, byte[] correctionJson) {
      private static Result readFrom(BinaryReader reader) {
        return new Result(reader.readLong(), reader.readBytes());
      }
    }

    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeByte(TYPE);
      writer.writeList(
          results,
          (result, output) -> {
            output.writeLong(result.index());
            output.writeBytes(result.correctionJson());
          });
    }

    @Override
    public int getEncodedBytes() {
      return Byte.BYTES
          + Integer.BYTES
          + results.stream()
              .mapToInt(result -> Long.BYTES + Integer.BYTES + result.correctionJson().length)
              .sum();
    }
  }

  /** Corrects the latencies of an earlier entry's scores. It is proposed only once. */
  record AddLateCommits(List<LateCommit> rows) implements ShardCommand {
    private static final int TYPE = 39;

    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeByte(TYPE);
      writer.writeList(rows, LateCommits::writeRow);
    }

    @Override
    public int getEncodedBytes() {
      return Byte.BYTES
          + Integer.BYTES
          + rows.stream().mapToInt(LateCommits::getEncodedBytes).sum();
    }
  }

  /** Appends a record of {@link NoteCodec} to the history, whose readers ignore a repeated note. */
  @SuppressWarnings("ArrayRecordComponent")
  record AddNotes(byte[] payload) implements ShardCommand {
    private static final int TYPE = 12;

    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeByte(TYPE);
      writer.writeBytes(payload);
    }

    @Override
    public int getEncodedBytes() {
      return Byte.BYTES + Integer.BYTES + payload.length;
    }
  }

  /**
   * Replaces the shard's first values of each tag with those of all shards; see {@link TagValues}.
   */
  record AgreeTagValues(Map<MatchTag, TagValues> valuesByTag) implements ShardCommand {
    private static final int TYPE = 68;

    /** Selects those of {@code tags} whose values, in the merged {@code page}, cannot change. */
    public static AgreeTagValues ofFinalValues(List<MatchTag> tags, TagValuePage page) {
      Map<MatchTag, TagValues> valuesByTag = new LinkedHashMap<>();
      for (int index = 0; index < tags.size(); index++) {
        if (page.values().get(index).isFullBefore(page.openSecond())) {
          valuesByTag.put(tags.get(index), page.values().get(index));
        }
      }
      return new AgreeTagValues(valuesByTag);
    }

    private static AgreeTagValues readFields(BinaryReader reader) {
      Map<MatchTag, TagValues> valuesByTag = new LinkedHashMap<>();
      for (int count = reader.readInt(); count > 0; count--) {
        valuesByTag.put(MatchTag.readFrom(reader), TagValues.readFrom(reader));
      }
      return new AgreeTagValues(valuesByTag);
    }

    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeByte(TYPE);
      writer.writeInt(valuesByTag.size());
      valuesByTag.forEach(
          (tag, values) -> {
            tag.writeTo(writer);
            values.writeTo(writer);
          });
    }

    @Override
    public int getEncodedBytes() {
      BinaryWriter writer = new BinaryWriter(1024 * valuesByTag.size());
      writeTo(writer);
      return writer.getLengthBytes();
    }
  }

  /** Skips the offsets that the records of a loss may have had, once for each {@code lossId}. */
  record CommitGap(long lossId) implements ShardCommand {
    private static final int TYPE = 20;

    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeByte(TYPE);
      writer.writeLong(lossId);
    }

    @Override
    public int getEncodedBytes() {
      return Byte.BYTES + Long.BYTES;
    }
  }

  /**
   * Makes the shard refuse references to {@code lane} below {@code floor}; see {@link LaneFloors}.
   */
  record RaiseFloor(int lane, long floor) implements ShardCommand {
    private static final int TYPE = 48;

    private static RaiseFloor readFields(BinaryReader reader) {
      return new RaiseFloor(reader.readInt(), reader.readLong());
    }

    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeByte(TYPE);
      writer.writeInt(lane);
      writer.writeLong(floor);
    }

    @Override
    public int getEncodedBytes() {
      return Byte.BYTES + Integer.BYTES + Long.BYTES;
    }
  }

  /** Replaces the retention override, unless the shard has one with a higher version. */
  record SetRetention(RetentionOverride retention) implements ShardCommand {
    private static final int TYPE = 5;

    @Override
    public void writeTo(BinaryWriter writer) {
      writer.writeByte(TYPE);
      retention.writeTo(writer);
    }

    @Override
    public int getEncodedBytes() {
      return Byte.BYTES + RetentionOverride.ENCODED_BYTES;
    }
  }
}
