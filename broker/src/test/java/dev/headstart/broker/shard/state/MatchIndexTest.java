package dev.headstart.broker.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.shard.OffsetGap;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MatchIndexTest {
  private static final int RUN_LENGTH = 5000;

  @Test
  void noGapHoldsItsMatchOrAnExpiredOffset() {
    Random random = new Random(1);
    List<String> matchesByRun = new ArrayList<>();
    MatchIndex index = new MatchIndex();
    for (long offset = 0; offset < 1000 * RUN_LENGTH; offset += RUN_LENGTH) {
      String match = "m" + random.nextInt(1 + random.nextInt(30));
      matchesByRun.add(match);
      index.addRun(match, offset, offset + RUN_LENGTH);
      index.expireRanges(offset / 2);
      byte[] encoded = index.captureRanges().get();
      index = new MatchIndex();
      index.restore(encoded, offset + RUN_LENGTH);

      String requested = "m" + random.nextInt(30);
      List<OffsetGap> gaps = index.findGaps(requested, offset + RUN_LENGTH);
      assertThat(gaps).hasSizeLessThanOrEqualTo(MatchIndex.MAX_RANGES_PER_MATCH + 1);
      for (OffsetGap gap : gaps) {
        assertThat(gap.firstOffset()).isGreaterThanOrEqualTo(offset / 2);
        assertThat(
                matchesByRun.subList(
                    (int) (gap.firstOffset() / RUN_LENGTH), (int) (gap.endOffset() / RUN_LENGTH)))
            .doesNotContain(requested);
      }
    }
  }

  @Test
  void findsGapsForAnySpellingButNotBeforeAReleasedCheckpoint() {
    MatchIndex index = new MatchIndex();
    index.restore(new byte[0], 1000);
    index.addRun("e\u0301", 50_000, 50_010);
    index.addRun("é", 50_020, 50_030);

    assertThat(index.findGaps("é", 90_000))
        .containsExactly(new OffsetGap(1000, 50_000), new OffsetGap(50_030, 90_000));
  }
}
