package dev.headstart.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.io.CorruptDataException;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class MessageBlockTest {
  @Property(seed = "1", tries = 200)
  void readsBackCompressedMessages(@ForAll List<String> texts, @ForAll long timeMs) {
    MessageBlockWriter writer = new MessageBlockWriter();
    texts.forEach(text -> writer.append("m1", null, "", text, timeMs));
    MessageCursor cursor =
        new MessageCursor(ZstdBlocks.decompress(ZstdBlocks.compress(writer.toByteArray())));
    for (String text : texts) {
      assertThat(cursor.next()).isTrue();
      assertThat(cursor.getPlayer().isPresent()).isFalse();
      assertThat(cursor.getId().isPresent()).isTrue();
      assertThat(cursor.getText()).hasToString(text);
      assertThat(cursor.getTimeMs()).isEqualTo(timeMs);
    }
    assertThat(cursor.next()).isFalse();
  }

  @Property(seed = "2")
  void staysInsideArbitraryBytes(@ForAll byte[] bytes) {
    MessageCursor cursor = new MessageCursor(bytes);
    try {
      while (cursor.next()) {
        assertThat(cursor.getMessageEnd()).isBetween(cursor.getMessageStart() + 1, bytes.length);
      }
    } catch (CorruptDataException e) {
      assertThat(e).hasMessageContaining("index");
    }
  }

  @Property(seed = "3")
  void rejectsTruncatedCompressedBlock(@ForAll byte[] bytes, @ForAll int cutIndex) {
    byte[] compressed = ZstdBlocks.compress(bytes);
    assertThatThrownBy(
            () -> ZstdBlocks.decompress(compressed, 0, Math.floorMod(cutIndex, compressed.length)))
        .isInstanceOf(CorruptDataException.class);
  }

  @Example
  void spreadsSimilarKeysEvenly() {
    int[] keyCounts = new int[6];
    IntStream.range(0, 6000).forEach(i -> keyCounts[ShardHash.getShard("m1", "p" + i, 6)]++);
    assertThat(IntStream.of(keyCounts)).allSatisfy(count -> assertThat(count).isBetween(880, 1120));
  }
}
