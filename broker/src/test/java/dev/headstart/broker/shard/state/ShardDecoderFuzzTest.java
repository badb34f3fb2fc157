package dev.headstart.broker.shard.state;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.Receipt;
import dev.headstart.broker.shard.RetentionOverride;
import dev.headstart.broker.shard.SettingVersion;
import dev.headstart.broker.shard.ShardFixtures;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.record.StoredRecords;
import dev.headstart.replication.StateSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** A decoder either succeeds or names the damage. It never allocates by an unchecked length. */
class ShardDecoderFuzzTest {
  private static final BatchId BATCH = new BatchId("pröducer", 7, -3);
  private static final LogEntry ENTRY =
      new LogEntry(
          5,
          4,
          3,
          new LogEntry.Settings(1000, 2000, 4096, 10, 10, 3000),
          List.of(
              new ShardCommand.Register(new BatchAttempt(BATCH, 0)),
              new ShardCommand.Append(
                  BATCH,
                  ShardFixtures.encodeBlock(0, ShardFixtures.createMessages(new Random(1), 3, 2))
                      .chunks()),
              new ShardCommand.RegisterAndAppend(new BatchAttempt(BATCH, 9), List.of()),
              new ShardCommand.AppendPart(1, 2, BATCH, List.of(), Receipt.NONE),
              new ShardCommand.CombinedAppend(
                  List.of(
                      new CombinedMember(BATCH, new BatchAttempt(BATCH, 0), Receipt.NONE, 0, 0),
                      new CombinedMember(BATCH, null, Receipt.NONE, 2, 7)),
                  List.of()),
              new ShardCommand.Scores(0, new float[] {0.5f, Float.NaN}),
              new ShardCommand.SetRetention(
                  new RetentionOverride(9000, new SettingVersion(1, 2)))));

  @Test
  void commandsReportTheirEncodedLength() {
    for (ShardCommand command : ENTRY.commands()) {
      BinaryWriter writer = new BinaryWriter(0);
      command.writeTo(writer);
      assertThat(writer.toByteArray()).hasSize(command.getEncodedBytes());
    }
  }

  @Test
  void entryOfAnotherVersionIsRejected() {
    byte[] bytes = ENTRY.encode();
    bytes[0] = 99;
    assertThatThrownBy(() -> LogEntry.decode(ByteBuffer.wrap(bytes)))
        .hasMessageContaining("format version 99");
  }

  @Property(seed = "1")
  void mutatedEntryDecodesOrFailsCleanly(@ForAll long seed) {
    assertCleanDecoding(ENTRY.encode(), seed, bytes -> LogEntry.decode(ByteBuffer.wrap(bytes)));
  }

  @Property(seed = "2")
  void mutatedCheckpointRestoresOrFailsCleanly(@ForAll long seed) throws IOException {
    assertCleanDecoding(
        createAppliedState().captureSnapshot().get().checkpoint(),
        seed,
        bytes -> openState(Optional.of(new StateSnapshot(bytes, List.of()))));
  }

  @Property(seed = "3")
  void mutatedReadResponseDecodesOrFailsCleanly(@ForAll long seed) throws IOException {
    BinaryWriter writer = new BinaryWriter(0);
    StoredRecordReader.read(createAppliedState(), 0, 1, SegmentLog::readTail).writeTo(writer);
    assertCleanDecoding(
        writer.toByteArray(), seed, bytes -> StoredRecords.readFrom(new BinaryReader(bytes)));
  }

  private static void assertCleanDecoding(byte[] valid, long seed, Consumer<byte[]> decoder) {
    SplittableRandom random = new SplittableRandom(seed);
    assertThatThrownBy(() -> decoder.accept(Arrays.copyOf(valid, random.nextInt(valid.length))))
        .isInstanceOf(CorruptDataException.class);
    byte[] mutated = valid.clone();
    for (int i = random.nextInt(4); i >= 0; i--) {
      mutated[random.nextInt(1, mutated.length)] = (byte) random.nextInt();
    }
    Throwable failure = catchThrowable(() -> decoder.accept(mutated));
    if (failure != null) {
      assertThat(failure).isInstanceOf(CorruptDataException.class);
    }
  }

  private static ShardState createAppliedState() throws IOException {
    ShardState state = openState(Optional.empty());
    state.apply(ENTRY);
    return state;
  }

  private static ShardState openState(Optional<StateSnapshot> snapshot) {
    return new ShardState(
        Path.of("never-written"),
        1 << 20,
        new FileRepairer(name -> completedFuture(null)),
        snapshot);
  }
}
