package dev.headstart.broker.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.message.Tags;
import dev.headstart.core.message.Utf8Slice;
import dev.headstart.core.message.ZstdBlocks;
import dev.headstart.core.record.SegmentRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
  void storesTheLabelsOfEachMessageAndNothingWithoutAny() {
    MessageBlockWriter messages = new MessageBlockWriter();
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < 3000; index++) {
      // The first and the last chunks have no labels.
      boolean hasLabels = index > 1300 && index < 1900 && index % 5 > 0;
      messages.writeTags(Tags.encodeMap(hasLabels ? Map.of("fan", "f" + index % 400) : Map.of()));
      messages.writeLanguage(Utf8Slice.of(hasLabels && index % 2 == 0 ? "pt" : null));
      messages.append("m", null, null, createText(), 0);
      expected.add(hasLabels ? "fan=f" + index % 400 + (index % 2 == 0 ? "=pt" : "") : "");
    }

    List<String> actual = new ArrayList<>();
    List<Integer> labelCounts = new ArrayList<>();
    Utf8Slice name = new Utf8Slice();
    Utf8Slice value = new Utf8Slice();
    for (ShardBlock.Chunk chunk : ShardBlock.encode(0, messages).chunks()) {
      ChunkLabels labels =
          ChunkKeys.findKeys(createRecord(chunk)).orElseThrow().findLabels().orElseThrow();
      labelCounts.add(labels.getLabelCount());
      for (int index = 0; index < chunk.messageCount(); index++) {
        StringBuilder text = new StringBuilder();
        int end = labels.getLabelCount() == 0 ? 0 : labels.getEndPosition(index);
        for (int position = end == 0 ? 0 : labels.getFirstPosition(index);
            position < end;
            position++) {
          labels.readLabel(labels.getLabelIndex(position), name, value);
          text.append(name).append('=').append(value);
        }
        actual.add(text.toString());
      }
    }

    assertThat(actual).isEqualTo(expected);
    assertThat(labelCounts).containsExactly(0, 321, 0);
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
