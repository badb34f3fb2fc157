package dev.headstart.worker.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.WorkerConfig;
import dev.headstart.scorer.Scorer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GuardedScorerTest {
  private static float[] scoreByLength(List<String> texts) {
    float[] scores = new float[texts.contains("short array") ? 0 : texts.size()];
    for (int index = 0; index < scores.length; index++) {
      scores[index] =
          switch (texts.get(index)) {
            case "exception" -> throw new IllegalArgumentException("unsupported text");
            case "stack overflow" -> throw new StackOverflowError();
            case "nan" -> Float.NaN;
            case "out of range" -> 1.5f;
            default -> texts.get(index).length() / 100f;
          };
    }
    return scores;
  }

  @ParameterizedTest
  @ValueSource(strings = {"exception", "stack overflow", "nan", "out of range", "short array"})
  void narrowsAFailureToItsText(String text) {
    GuardedScorer scorer =
        new GuardedScorer(GuardedScorerTest::scoreByLength, WorkerConfig.DEFAULTS);

    assertThat(scorer.scoreTexts(List.of("a", text, "goal")))
        .containsExactly(0.01f, Float.NaN, 0.04f);
  }

  @Test
  void failsTheWorkerWhenEveryTextFails() {
    GuardedScorer scorer = new GuardedScorer(texts -> null, WorkerConfig.DEFAULTS);

    assertThatThrownBy(() -> scorer.scoreTexts(List.of("goal")))
        .hasMessageContaining("every calibration text");
  }

  @Test
  void detectsAHangOnlyWithinOneCall() {
    AtomicReference<GuardedScorer> scorer = new AtomicReference<>();
    List<Integer> intervalCounts = new ArrayList<>();
    Scorer hanging =
        texts -> {
          int count = 0;
          while (!scorer.get().detectHang(200)) {
            count++;
          }
          intervalCounts.add(count);
          return new float[texts.size()];
        };
    scorer.set(new GuardedScorer(hanging, WorkerConfig.DEFAULTS));
    scorer.get().scoreTexts(List.of("a"));
    scorer.get().scoreTexts(List.of("a", "b"));

    assertThat(intervalCounts).containsExactly(3, 25);
    assertThat(scorer.get().detectHang(60_000)).isFalse();
  }

  @Test
  void calibrationObeysTheRateCap() {
    WorkerConfig config = HeadstartConfig.DEFAULTS.with("worker.max_rate", "500/s").worker();

    assertThat(
            CalibrationTask.measureRate(
                new GuardedScorer(GuardedScorerTest::scoreByLength, config)))
        .isBetween(1.0, 500.0);
  }
}
