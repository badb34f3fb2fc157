package dev.headstart.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.Tags;
import dev.headstart.core.message.Utf8Slice;
import dev.headstart.core.message.ZstdBlocks;
import dev.headstart.core.record.BlockFrameEncoder;
import dev.headstart.core.record.KeyState;
import dev.headstart.core.record.ScoreRun;
import dev.headstart.core.record.ScoredRecords;
import dev.headstart.core.record.SegmentRecord;
import dev.headstart.core.record.StoredRecords;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BlockStreamDecoderTest {
  private static final int RECORD_COUNT = 3000;

  private final Random random = new Random(1);
  private final List<ScoredMessage> expected = new ArrayList<>();
  private final List<SegmentRecord> chunks = new ArrayList<>();
  private final List<SegmentRecord> runs = new ArrayList<>();

  /** Chunks have 100 messages and runs 75, and together they exceed one frame. */
  BlockStreamDecoderTest() {
    KeyState key = new KeyState(0, Double.NaN);
    KeyState runStart = key;
    MessageBlockWriter block = new MessageBlockWriter();
    float[] scores = new float[75];
    String[] models = new String[75];
    for (int offset = 0; offset < RECORD_COUNT; offset++) {
      if (offset % 75 == 0) {
        runStart = new KeyState(key.getSequence(), key.getScore());
      }
      boolean failed = offset % 7 == 0;
      String text = "gól ⚽ " + new BigInteger(1000, random).toString(36);
      String id = failed ? null : "a" + offset;
      String lang = offset % 3 == 0 ? "pt-BR" : null;
      Map<String, String> tags =
          offset % 5 < 2 ? Map.of() : Map.of("fan", "f" + offset % 2000, "é", "");
      block.writeTags(Tags.encodeMap(tags));
      block.writeLanguage(Utf8Slice.of(lang));
      models[offset % 75] = failed ? "" : "model:" + offset / 10;
      block.append("m", "p", id, text, failed ? MessageBlockWriter.NO_TIME : -offset);
      scores[offset % 75] = failed ? Float.NaN : random.nextFloat();
      key.addScore(scores[offset % 75]);
      expected.add(
          new ScoredMessage(
              2,
              offset,
              "m",
              "p",
              id,
              failed ? null : (long) -offset,
              text,
              failed ? null : scores[offset % 75],
              failed ? "the scorer failed on this message" : null,
              offset + 1,
              offset == 0 ? null : key.getScore(),
              5000L + offset / 100,
              failed ? null : models[offset % 75],
              lang,
              tags,
              /* retrying= */ false,
              /* unreadable= */ false,
              /* lost= */ false));
      if (offset % 100 == 99) {
        chunks.add(
            SegmentRecord.create(
                offset - 99,
                100,
                0,
                5000 + offset / 100,
                ZstdBlocks.compress(block.toByteArray())));
        block.reset();
      }
      if (offset % 75 == 74) {
        byte[] run =
            new ScoreRun(
                    new long[] {runStart.getSequence()},
                    new double[] {runStart.getScore()},
                    scores,
                    new char[75],
                    models)
                .encode();
        runs.add(SegmentRecord.create(offset - 74, 75, 0, 6000, run));
      }
    }
  }

  @Test
  void decodesAnyRangeAndSendsEachStoredRecordOnce() throws IOException {
    int storedBytes =
        Stream.concat(chunks.stream(), runs.stream())
            .mapToInt(record -> record.getBytes().length)
            .sum();
    for (int maxFrameRecords : new int[] {30, 400, 100 * RECORD_COUNT}) {
      int firstOffset = random.nextInt(200);
      byte[] stream = encodeStream(firstOffset, maxFrameRecords);
      List<ScoredMessage> decoded = new ArrayList<>();
      decodeStream(stream, decoded);
      assertThat(decoded).isEqualTo(expected.subList(firstOffset, RECORD_COUNT));
      assertThat(stream.length).isLessThan(storedBytes * 21 / 20);
    }
  }

  @Test
  void aTruncatedOrCorruptStreamThrowsAfterCorrectRecords() {
    byte[] stream = encodeStream(0, 400);
    byte[] corrupt = stream.clone();
    corrupt[stream.length / 2] ^= 1;
    for (byte[] damaged : List.of(corrupt, Arrays.copyOf(stream, stream.length / 2))) {
      List<ScoredMessage> decoded = new ArrayList<>();
      assertThatThrownBy(() -> decodeStream(damaged, decoded)).isInstanceOf(IOException.class);
      assertThat(decoded).isNotEmpty().isEqualTo(expected.subList(0, decoded.size()));
    }
  }

  private byte[] encodeStream(long firstOffset, int maxFrameRecords) {
    ScoredRecords records = new StoredRecords(0, firstOffset, RECORD_COUNT, 0, 0, chunks, runs);
    BlockFrameEncoder encoder = new BlockFrameEncoder();
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    for (long offset = firstOffset; offset < RECORD_COUNT; ) {
      long limitOffset = Math.min(RECORD_COUNT, offset + 1 + random.nextInt(maxFrameRecords));
      BlockFrameEncoder.EncodedFrame frame = encoder.encodeFrame(2, records, offset, limitOffset);
      assertThat(frame.bytes().length).isLessThan(200_000);
      stream.writeBytes(frame.bytes());
      stream.writeBytes(BlockFrameEncoder.encodeKeepAlive());
      offset = frame.nextOffset();
    }
    return stream.toByteArray();
  }

  private void decodeStream(byte[] stream, List<ScoredMessage> decoded) throws IOException {
    InputStream input = new ByteArrayInputStream(stream);
    StreamDecoder decoder =
        new BlockStreamDecoder(
            (buffer, offset, length) -> input.read(buffer, offset, 1 + random.nextInt(length)));
    for (var chunk = decoder.readMessages(); chunk != null; chunk = decoder.readMessages()) {
      decoded.addAll(chunk);
    }
  }
}
