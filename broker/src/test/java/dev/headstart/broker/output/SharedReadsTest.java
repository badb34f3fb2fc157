package dev.headstart.broker.output;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.http.SyntheticRecords;
import dev.headstart.core.message.Utf8Slice;
import dev.headstart.core.record.ScoredCursor;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SharedReadsTest {
  private final LineCache cache = new LineCache();
  private final ChunkIndex index = new ChunkIndex();
  private final Set<EncodedLines> encodedLines = new HashSet<>();
  private int missCount;

  @Test
  void encodesTheTailOnceWhileAnotherStreamCatchesUp() {
    String tail = readLines(1_000_000, 1_001_000);
    readLines(0, 200_000);
    missCount = 0;

    assertThat(readLines(1_000_007, 1_001_000).lines())
        .containsExactlyElementsOf(tail.lines().skip(7).toList());
    assertThat(missCount).isZero();
  }

  @Test
  void encodesABacklogOnceForStreamsThatCatchUpTogether() {
    readLines(1_000_000, 1_001_000);
    String backlog = readLines(0, 20_000);
    missCount = 0;

    assertThat(readLines(0, 20_000)).isEqualTo(backlog);
    assertThat(missCount).isZero();
  }

  @Test
  void evictsTheOldestLines() {
    String head = readLines(0, 10);
    readLines(10, 200_000);
    missCount = 0;

    assertThat(readLines(0, 10)).isEqualTo(head);
    assertThat(missCount).isOne();
  }

  @Test
  void skipsAChunkOnlyAfterAWholeScanFoundNoSuchMatch() {
    assertThat(countSkipped(0, "m3", 9)).as("a scan from inside the chunk").isZero();
    assertThat(countSkipped(0, "m1", 0)).isZero();

    assertThat(countSkipped(0, "m3", 0)).isEqualTo(10);
    assertThat(countSkipped(0, "m2", 0)).isZero();
    assertThat(countSkipped(1, "m3", 0)).as("another shard").isZero();
  }

  private int countSkipped(int shard, String match, long startOffset) {
    ChunkIndex.Scan scan = index.startScan(shard, Utf8Slice.of(match));
    SyntheticRecords records = new SyntheticRecords(0, 10, "goal");
    ScoredCursor cursor = records.openCursor();
    int skippedCount = 0;
    while (cursor.next()) {
      skippedCount +=
          cursor.getOffset() >= startOffset && scan.canSkipRecord(records, cursor) ? 1 : 0;
    }
    return skippedCount;
  }

  private String readLines(long startOffset, long endOffset) {
    JsonBuffer json = new JsonBuffer();
    for (long offset = startOffset; offset < endOffset; ) {
      SyntheticRecords records =
          new SyntheticRecords(offset, Math.min(endOffset, offset + 500), "goal");
      EncodedLines lines = requireNonNull(cache.getLines(0, records, offset, task -> {}, () -> {}));
      missCount += encodedLines.add(lines) ? 1 : 0;
      lines.appendRange(offset, lines.getEndOffset(), json);
      offset = lines.getEndOffset();
    }
    return json.toString();
  }
}
