package dev.headstart.scorer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PacedScorerTest {
  private static final long WAIT_NS = 1_000_000;

  private long nowNs;
  private long wakeUpDelayNs;
  private final Scorer scorer =
      new PacedScorer(WAIT_NS, () -> nowNs, durationNs -> nowNs += durationNs + wakeUpDelayNs);

  @Test
  void compensatesForLateWakeUps() {
    wakeUpDelayNs = 2_500_000;
    for (int call = 0; call < 1000; call++) {
      scorer.score(List.of("goal"));
    }
    assertThat(nowNs).isBetween(1000 * WAIT_NS, 1000 * WAIT_NS + wakeUpDelayNs);
  }

  @Test
  void doesNotSubtractIdleTime() {
    assertThat(measureCallNs(10)).isEqualTo(10 * WAIT_NS);
    nowNs += 5000 * WAIT_NS;
    assertThat(measureCallNs(10)).isEqualTo(10 * WAIT_NS);
  }

  @Test
  void boundsCatchUpAfterSuspension() {
    wakeUpDelayNs = 60_000 * WAIT_NS;
    scorer.score(List.of("goal"));
    wakeUpDelayNs = 0;
    assertThat(measureCallNs(50)).isEqualTo(50 * WAIT_NS - PacedScorer.MAX_OVERSHOOT_NS);
  }

  @Test
  void parksAgainAfterSpuriousWakeUp() {
    new PacedScorer(WAIT_NS, () -> nowNs, durationNs -> nowNs += WAIT_NS / 4).score(List.of(""));
    assertThat(nowNs).isEqualTo(WAIT_NS);
  }

  @Test
  void returnsLexiconScoresWithoutParkingWhenWaitIsZero() {
    Scorer unpaced = new PacedScorer(0, () -> nowNs, durationNs -> nowNs++);
    assertThat(unpaced.score(List.of("great", "")))
        .containsExactly(Lexicon.getDefault().score("great"), 0);
    assertThat(nowNs).isZero();
  }

  @Test
  void waitsForConfiguredTime() {
    Scorer configured = Scorers.load("paced", Map.of("wait_ms", "12.5"));
    long startNs = System.nanoTime();
    configured.score(List.of("a", "b"));
    assertThat(System.nanoTime() - startNs).isGreaterThanOrEqualTo(25_000_000);
  }

  private long measureCallNs(int messageCount) {
    long startNs = nowNs;
    scorer.score(Collections.nCopies(messageCount, "goal"));
    return nowNs - startNs;
  }
}
