package dev.headstart.core.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.message.ZstdBlocks;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class ChunkReferenceTest {
  private final byte[] frame = ZstdBlocks.compress("messages".getBytes(UTF_8));
  private final byte[] chunk = ZstdBlocks.appendMetadata(frame, new byte[] {7, 8});
  private final ChunkReference reference = ChunkReference.describeFrame(3, 1L << 40, 5, frame);

  @Test
  void replacesTheDataFrameAndKeepsTheMetadata() {
    SegmentRecord record = SegmentRecord.create(0, 1, 0, 0, reference.replaceFrame(chunk));

    assertThat(ZstdBlocks.measureFrameBytes(chunk)).isEqualTo(frame.length);
    assertThat(ChunkReference.findReference(record)).contains(reference);
    assertThat(record.findPayloadMetadata()).contains(ByteBuffer.wrap(new byte[] {7, 8}));
    assertThatThrownBy(record::decompressPayload).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void resolvesToTheInlineRecordOrToOneThatIsMarkedAsLost() {
    SegmentRecord inline = SegmentRecord.create(5, 1, 6, 7, chunk);
    SegmentRecord record = SegmentRecord.create(5, 1, 6, 7, reference.replaceFrame(chunk));
    SegmentRecord lost = record.withLostMessages(new byte[] {1});

    assertThat(record.withFrame(frame).getBytes()).isEqualTo(inline.getBytes());
    assertThat(inline.hasLostMessages()).isFalse();
    assertThat(lost.hasLostMessages()).isTrue();
    assertThat(lost.decompressPayload()).containsExactly(1);
    assertThat(lost.findPayloadMetadata()).isEqualTo(inline.findPayloadMetadata());
  }

  @Test
  void findsNoReferenceInAnInlineChunk() {
    assertThat(ChunkReference.findReference(SegmentRecord.create(0, 1, 0, 0, chunk))).isEmpty();
  }

  @Test
  void matchesOnlyTheDescribedFrame() {
    assertThat(reference.matchesFrame(frame)).isTrue();
    assertThat(reference.matchesFrame(ZstdBlocks.compress("passages".getBytes(UTF_8)))).isFalse();
  }
}
