package dev.headstart.broker.output;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.ZstdBlocks;
import dev.headstart.core.record.ModelNames;
import dev.headstart.core.record.ScoreRun;
import dev.headstart.core.record.ScoredCursor;
import dev.headstart.core.record.SegmentRecord;
import dev.headstart.core.record.StoredRecords;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * {@link RangeCache} calls its helper executor between claiming a range and encoding it. What that
 * executor does inline therefore happens while another thread would be encoding.
 */
class ParallelEncodingTest {
  private static final int CHUNK_LENGTH = 300;
  private static final int RECORD_COUNT = 1200;
  private static final int RUN_LENGTH = 600;
  private static final Executor NO_HELPERS = task -> {};
  private static final Executor NO_ENCODING =
      task -> Assertions.fail("the range was not in the cache");

  private final RangeCache<EncodedLines> cache = RangeCache.createLineCache();
  private final StoredRecords records = createRecords(CHUNK_LENGTH, 10);

  @Test
  void aStreamEncodesTheFollowingRangesInsteadOfWaitingForAnother() {
    AtomicInteger retryCount = new AtomicInteger();
    Executor secondStream =
        task -> {
          assertThat(cache.getRange(0, records, 0, NO_HELPERS, retryCount::incrementAndGet))
              .isNull();
          assertThat(retryCount).hasValue(0);
        };

    cache.getRange(0, records, 0, secondStream, Assertions::fail);

    assertThat(retryCount).hasValue(1);
    assertThat(readLines(records, NO_ENCODING)).isEqualTo(encodeSerially(records));
  }

  @Test
  void aSingleStreamSharesItsEncodingWithHelpers() {
    AtomicInteger helperCount = new AtomicInteger();
    Executor helpers =
        task -> {
          helperCount.incrementAndGet();
          task.run();
        };

    assertThat(readLines(records, helpers)).isEqualTo(encodeSerially(records));
    assertThat(helperCount).hasValue(RECORD_COUNT / CHUNK_LENGTH / 2);
  }

  @ParameterizedTest
  @CsvSource({"1, 10", "7, 10", "1200, 10", "300, 3000", "1200, 3000"})
  void rangesJoinExactlyWhateverTheChunksAndLines(int chunkLength, int textLength) {
    StoredRecords stored = createRecords(chunkLength, textLength);
    cache.getRange(0, stored, 601, Runnable::run, Assertions::fail);

    assertThat(readLines(stored, Runnable::run)).isEqualTo(encodeSerially(stored));
  }

  @Test
  void aHelperLeavesAFailureToTheStreamThatReachesIt() {
    records.messages().set(1, SegmentRecord.create(CHUNK_LENGTH, CHUNK_LENGTH, 0, 0, new byte[9]));

    assertThat(cache.getRange(0, records, 0, Runnable::run, Assertions::fail)).isNotNull();
    assertThatThrownBy(() -> cache.getRange(0, records, CHUNK_LENGTH, NO_HELPERS, Assertions::fail))
        .isInstanceOf(CorruptDataException.class);
  }

  private String readLines(StoredRecords stored, Executor helpers) {
    JsonBuffer json = new JsonBuffer();
    for (long offset = 0; offset < RECORD_COUNT; ) {
      EncodedLines lines =
          requireNonNull(cache.getRange(0, stored, offset, helpers, Assertions::fail));
      lines.appendRange(offset, lines.getEndOffset(), json);
      offset = lines.getEndOffset();
    }
    return json.toString();
  }

  private static String encodeSerially(StoredRecords stored) {
    JsonBuffer json = new JsonBuffer();
    for (ScoredCursor cursor = stored.openCursor(); cursor.next(); ) {
      RecordJson.appendLine(json, 0, cursor);
    }
    assertThat(json.toString()).hasLineCount(RECORD_COUNT);
    return json.toString();
  }

  private static StoredRecords createRecords(int chunkLength, int textLength) {
    List<SegmentRecord> messages = new ArrayList<>();
    for (int first = 0; first < RECORD_COUNT; first += chunkLength) {
      MessageBlockWriter block = new MessageBlockWriter();
      for (int offset = first; offset < Math.min(RECORD_COUNT, first + chunkLength); offset++) {
        block.append("m1", "p9", "a" + offset, "x".repeat(textLength), offset);
      }
      byte[] payload = ZstdBlocks.compress(block.toByteArray());
      messages.add(SegmentRecord.create(first, block.getCount(), 0, first, payload));
    }
    List<SegmentRecord> scores = new ArrayList<>();
    for (int first = 0; first < RECORD_COUNT; first += RUN_LENGTH) {
      float[] values = new float[RUN_LENGTH];
      Arrays.fill(values, 0.25f);
      String[] models = ModelNames.repeatName("model", RUN_LENGTH);
      ScoreRun run =
          new ScoreRun(new long[] {first}, new double[] {-1}, values, new char[RUN_LENGTH], models);
      scores.add(SegmentRecord.create(first, RUN_LENGTH, 0, 0, run.encode()));
    }
    return new StoredRecords(0, 0, RECORD_COUNT, 0, 0, messages, scores);
  }
}
