package dev.headstart.broker.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.shard.state.ShardCommand;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScoreEntrySizerTest {
  private final ScoreEntrySizer sizer = new ScoreEntrySizer();

  @ParameterizedTest
  @CsvSource({"30, 240000", "400, 150000", "1000, 65536"})
  void entriesHoldWhatAppliesIn60Ms(long nsPerScore, int expectedCount) {
    sizer.recordEntry(10_000, 10_000 * nsPerScore);

    assertThat(sizer.getMaxScoreCount()).isEqualTo(expectedCount);
  }

  @Test
  void oneSlowEntryShrinksTheNextOnes() {
    for (int index = 0; index < 1000; index++) {
      sizer.recordEntry(20_000, 20_000 * 30);
    }
    sizer.recordEntry(240_000, 240_000 * 1000);

    assertThat(sizer.getMaxScoreCount()).isLessThan(90_000);
  }

  @Test
  void aProposalTakesTheSizersCount() {
    PendingScores scores = new PendingScores();
    for (int offset = 0; offset < 300_000; offset += 1000) {
      scores.add(new ShardCommand.Scores(offset, new float[1000]));
    }

    assertThat(scores.takeProposal(200_000).scores().length).isBetween(199_000, 201_000);
  }
}
