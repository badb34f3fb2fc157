package dev.headstart.broker.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.message.Utf8Slice;
import dev.headstart.core.message.ZstdBlocks;
import dev.headstart.core.record.SegmentRecord;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkKeysTest {
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 200, 256, 257, 1500})
  void storedKeysEqualThoseOfTheDecompressedMessages(int playerCount) {
    List<SegmentRecord> records = encodeRecords(1500, playerCount);
    assertThat(records).hasSizeGreaterThan(1);

    records.forEach(ChunkKeysTest::assertKeysMatchMessages);
  }

  private static void assertKeysMatchMessages(SegmentRecord record) {
    ChunkKeys keys = ChunkKeys.findKeys(record).orElseThrow();
    byte[] messages = record.decompressPayload();
    MessageCursor cursor = new MessageCursor(messages);
    int index = 0;
    for (; cursor.next(); index++) {
      assertThat(keys.getKey(index)).isEqualTo(new MessageKey().pointAt(messages, cursor));
    }
    assertThat(index).isEqualTo(record.getEndOffset());
  }

  @Test
  void slicesAndWrappedFramesHaveKeys() {
    ShardBlock block = ShardFixtures.encodeBlock(0, ShardFixtures.createMessages(random, 900, 400));
    byte[] messages = ZstdBlocks.decompress(block.chunks().get(0).compressedMessages());

    Stream.of(
            block.sliceChunks(0, 1),
            block.sliceChunks(17, 900),
            ShardBlock.wrapFrames(0, List.of(messages), List.of(ZstdBlocks.compress(messages)))
                .chunks())
        .flatMap(List::stream)
        .forEach(chunk -> assertKeysMatchMessages(createRecord(chunk)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 256})
  void readsTheKeyListOfEarlierReleases(int keyCount) {
    List<MessageKey> keys =
        IntStream.range(0, keyCount)
            .mapToObj(index -> MessageKey.of(Utf8Slice.of("m"), Utf8Slice.of("p" + index)))
            .toList();
    BinaryWriter writer = new BinaryWriter(0);
    writer.writeList(keys, (key, target) -> target.writeBytes(key.toByteArray()));
    writer.writeBytes(keyCount == 1 ? new byte[0] : new byte[] {0, (byte) 255});

    ChunkKeys decoded = ChunkKeys.decode(ByteBuffer.wrap(writer.toByteArray()), 2);

    assertThat(List.of(decoded.getKey(0), decoded.getKey(1)))
        .containsExactly(keys.get(0), keys.get(keyCount - 1));
  }

  @Test
  void keysOfAThousandZipfMatchesTakeUnderFiveBytesAMessage() {
    List<ShardFixtures.Message> messages =
        Stream.generate(
                () ->
                    new ShardFixtures.Message(
                        "league-match-" + (int) Math.pow(1000, random.nextDouble()),
                        "player-" + random.nextInt(27),
                        createText()))
            .limit(1000)
            .toList();
    SegmentRecord record = createRecord(ShardFixtures.encodeBlock(0, messages).chunks().get(0));

    assertKeysMatchMessages(record);
    assertThat(record.findPayloadMetadata().orElseThrow().remaining()).isLessThan(5000);
  }

  private static SegmentRecord createRecord(ShardBlock.Chunk chunk) {
    return SegmentRecord.create(0, chunk.messageCount(), 0, 0, chunk.compressedMessages());
  }

  private List<SegmentRecord> encodeRecords(int messageCount, int playerCount) {
    List<ShardFixtures.Message> messages =
        IntStream.range(0, messageCount)
            .mapToObj(
                index -> new ShardFixtures.Message("m", "p" + index % playerCount, createText()))
            .toList();
    return ShardFixtures.encodeBlock(0, messages).chunks().stream()
        .map(ChunkKeysTest::createRecord)
        .toList();
  }

  private String createText() {
    return new String(random.ints(100, 'a', 'z').toArray(), 0, 100);
  }
}
