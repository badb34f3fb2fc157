package dev.headstart.broker.output;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.http.SyntheticRecords;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SharedReadsTest {
  private final RangeCache<EncodedLines> cache = RangeCache.createLineCache();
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

  private String readLines(long startOffset, long endOffset) {
    JsonBuffer json = new JsonBuffer();
    for (long offset = startOffset; offset < endOffset; ) {
      SyntheticRecords records =
          new SyntheticRecords(offset, Math.min(endOffset, offset + 500), "goal");
      EncodedLines lines = requireNonNull(cache.getRange(0, records, offset, task -> {}, () -> {}));
      missCount += encodedLines.add(lines) ? 1 : 0;
      lines.appendRange(offset, lines.getEndOffset(), json);
      offset = lines.getEndOffset();
    }
    return json.toString();
  }
}
