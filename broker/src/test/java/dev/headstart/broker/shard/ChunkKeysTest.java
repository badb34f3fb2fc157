package dev.headstart.broker.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.record.SegmentRecord;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkKeysTest {
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 200, 256})
  void storedKeysEqualThoseOfTheDecompressedMessages(int playerCount) {
    List<SegmentRecord> records = encodeRecords(1500, playerCount);
    assertThat(records).hasSizeGreaterThan(1);

    SegmentRecord record = records.get(0);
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
  void aChunkWithTooManyKeysOrTooFewMessagesStoresNone() {
    assertThat(ChunkKeys.findKeys(encodeRecords(1500, 257).get(0))).isEmpty();
    assertThat(ChunkKeys.findKeys(encodeRecords(1, 1).get(0))).isEmpty();
  }

  private List<SegmentRecord> encodeRecords(int messageCount, int playerCount) {
    List<ShardFixtures.Message> messages =
        IntStream.range(0, messageCount)
            .mapToObj(
                index -> new ShardFixtures.Message("m", "p" + index % playerCount, createText()))
            .toList();
    return ShardFixtures.encodeBlock(0, messages).chunks().stream()
        .map(
            chunk ->
                SegmentRecord.create(0, chunk.messageCount(), 0, 0, chunk.compressedMessages()))
        .toList();
  }

  private String createText() {
    return new String(random.ints(100, 'a', 'z').toArray(), 0, 100);
  }
}
