package dev.headstart.worker.process;

import static dev.headstart.core.task.TaskResult.DEFERRED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.WorkerConfig;
import dev.headstart.core.task.ScorerState;
import dev.headstart.scorer.Scorer;
import dev.headstart.scorer.ScorerUnavailableException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FailureIsolatorTest {
  private final ScorerMonitor monitor = new ScorerMonitor();
  private boolean serverDown;
  private int callCount;

  private static float[] scoreByLength(List<String> texts) {
    float[] scores = new float[texts.contains("short array") ? 0 : texts.size()];
    for (int index = 0; index < scores.length; index++) {
      scores[index] =
          switch (texts.get(index)) {
            case "exception" -> throw new IllegalArgumentException("unsupported text");
            case "temporary" -> throw new ScorerUnavailableException("status 503");
            case "stack overflow" -> throw new StackOverflowError();
            case "nan" -> Float.NaN;
            case "out of range" -> 1.5f;
            case "infinity" -> Float.POSITIVE_INFINITY;
            default -> texts.get(index).length() / 100f;
          };
    }
    return scores;
  }

  private float[] scoreUnless(boolean fails, String failure, List<String> texts) {
    callCount++;
    return scoreByLength(fails ? List.of(failure) : texts);
  }

  private FailureIsolator createIsolator(Supplier<Scorer> factory) throws InterruptedException {
    return new FailureIsolator(
        new GuardedScorer(factory, WorkerConfig.DEFAULTS, monitor), monitor, new Random(1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"exception", "stack overflow", "nan", "out of range", "infinity", "short array"})
  void narrowsAFailureToItsText(String text) throws InterruptedException {
    FailureIsolator isolator = createIsolator(() -> FailureIsolatorTest::scoreByLength);

    assertThat(scoreTexts(isolator, List.of("a", text, "goal"), true))
        .containsExactly(0.01f, Float.NaN, 0.04f);
    assertThat(monitor.getState()).isEqualTo(ScorerState.READY);
  }

  @ParameterizedTest
  @ValueSource(strings = {"exception", "temporary"})
  void defersTextsDuringAnOutageBehindACache(String failure) throws InterruptedException {
    Set<List<String>> cache = new HashSet<>();
    FailureIsolator isolator =
        createIsolator(
            () ->
                texts -> {
                  float[] scores =
                      scoreUnless(serverDown && !cache.contains(texts), failure, texts);
                  cache.add(texts);
                  return scores;
                });
    assertThat(isolator.selectControlTexts()).isTrue();

    serverDown = true;
    assertThat(scoreTexts(isolator, List.of("a", "goal"), true)).containsOnly(DEFERRED);
    isolator.attemptRecovery();
    assertThat(monitor.getState()).isEqualTo(ScorerState.UNAVAILABLE);

    serverDown = false;
    isolator.attemptRecovery();
    assertThat(scoreTexts(isolator, List.of("a", "goal"), true)).containsExactly(0.01f, 0.04f);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rarelyBlamesATextWhenHalfOfAllCallsFail(boolean alternating) throws InterruptedException {
    Random random = new Random(2);
    FailureIsolator isolator =
        createIsolator(
            () ->
                texts ->
                    scoreUnless(
                        alternating ? callCount % 2 == 0 : random.nextBoolean(), "nan", texts));
    List<Float> scores = new ArrayList<>();

    for (int index = 0; index < 10_000; index++) {
      monitor.setOutage(false);
      scores.add(scoreTexts(isolator, List.of("goal"), true)[0]);
    }

    assertThat(scores).filteredOn(score -> score.isNaN()).hasSizeLessThan(10_000 / 924);
    assertThat(scores).filteredOn(score -> score == 0.04f).hasSizeGreaterThan(9900);
  }

  @Test
  void blamesATextForTemporaryFailuresOnlyIfItIsNotDeferrable() throws InterruptedException {
    FailureIsolator isolator = createIsolator(() -> FailureIsolatorTest::scoreByLength);

    assertThat(scoreTexts(isolator, List.of("a", "temporary"), true)).containsOnly(DEFERRED);
    assertThat(scoreTexts(isolator, List.of("a", "temporary"), false))
        .containsExactly(0.01f, Float.NaN);
  }

  @Test
  void shortensTrialsWhileManyTextsFailConsistently() throws InterruptedException {
    FailureIsolator isolator = createIsolator(() -> texts -> scoreUnless(false, "", texts));

    for (int index = 0; index < 1000; index++) {
      assertThat(scoreTexts(isolator, List.of("a", "nan"), true)).containsExactly(0.01f, Float.NaN);
    }

    assertThat(callCount).isLessThan(4200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"exception", "temporary"})
  void recreatesAScorerThatNeverReconnects(String failure) throws InterruptedException {
    FailureIsolator isolator =
        createIsolator(
            () -> {
              boolean connectionLost = callCount == 0;
              return texts -> scoreUnless(connectionLost, failure, texts);
            });
    assertThat(scoreTexts(isolator, List.of("a"), true)).containsOnly(DEFERRED);

    for (int attempt = 0; attempt < 21; attempt++) {
      isolator.attemptRecovery();
    }

    assertThat(scoreTexts(isolator, List.of("a"), true)).containsExactly(0.01f);
  }

  @Test
  void failsTheStartUpOnlyIfTheFailureIsNotTemporary() throws InterruptedException {
    FailureIsolator broken = createIsolator(() -> texts -> null);
    FailureIsolator waiting = createIsolator(() -> texts -> scoreUnless(true, "temporary", texts));

    assertThatThrownBy(broken::selectControlTexts).hasMessageContaining("every calibration text");
    assertThat(waiting.selectControlTexts()).isFalse();
  }

  @Test
  void detectsATimeoutOnlyWithinOneCallAndThenSkipsAProbe() throws InterruptedException {
    List<Integer> intervalCounts = new ArrayList<>();
    FailureIsolator isolator =
        createIsolator(
            () ->
                texts -> {
                  int count = 0;
                  for (; monitor.getState() != ScorerState.TIMED_OUT; count++) {
                    monitor.advanceInterval();
                  }
                  intervalCounts.add(count);
                  assertThat(monitor.isHung()).isFalse();
                  return new float[texts.size()];
                });

    assertThat(scoreTexts(isolator, List.of("a"), true)).containsOnly(0);
    assertThat(scoreTexts(isolator, List.of("a", "b"), true)).containsOnly(0);
    assertThat(monitor.getState()).isEqualTo(ScorerState.READY);
    isolator.checkResponsiveness();

    assertThat(scoreTexts(isolator, List.of("a"), true)).containsOnly(DEFERRED);
    assertThat(intervalCounts).containsExactly(4, 26, 4);
  }

  @Test
  void calibrationObeysTheRateCap() throws InterruptedException {
    WorkerConfig config = HeadstartConfig.DEFAULTS.with("worker.max_rate", "500/s").worker();
    GuardedScorer scorer =
        new GuardedScorer(() -> FailureIsolatorTest::scoreByLength, config, monitor);

    assertThat(CalibrationTask.measureRate(scorer)).isBetween(1.0, 500.0);
  }

  @Test
  void defersTextsWhileTheirBackendIsDown() throws InterruptedException {
    FailureIsolator isolator = createIsolatorWithBackend();
    assertThat(scorePortuguese(isolator, "pt gol", true)).isEqualTo(0.06f);
    scoreUnaffectedTexts(isolator);

    serverDown = true;
    for (int round = 0; round < 50; round++) {
      assertThat(scorePortuguese(isolator, "pt golo", true)).isEqualTo(DEFERRED);
      scoreUnaffectedTexts(isolator);
    }
    serverDown = false;

    assertThat(scorePortuguese(isolator, "pt golo", true)).isEqualTo(0.07f);
    assertThat(scoreTexts(isolator, List.of("exception"), true)).containsExactly(Float.NaN);
  }

  @Test
  void defersTextsOnlyOnceWhenTheModelNoLongerAcceptsThem() throws InterruptedException {
    FailureIsolator isolator = createIsolatorWithBackend();
    assertThat(scorePortuguese(isolator, "pt gol", true)).isEqualTo(0.06f);
    serverDown = true;

    assertThat(scorePortuguese(isolator, "pt golo", true)).isEqualTo(DEFERRED);
    assertThat(scorePortuguese(isolator, "pt golo", false)).isNaN();
    assertThat(scorePortuguese(isolator, "pt falta", true)).isNaN();
  }

  @Test
  @ExpectedToFail(
      value = "Without an earlier success, an outage looks like a rejected text",
      withExceptions = AssertionError.class)
  void defersTextsWhoseBackendIsDownAtItsFirstUse() throws InterruptedException {
    FailureIsolator isolator = createIsolatorWithBackend();
    scoreUnaffectedTexts(isolator);
    serverDown = true;

    assertThat(scorePortuguese(isolator, "pt golo", true)).isEqualTo(DEFERRED);
  }

  /** The text's shard waits for three such trials, and a queue leaves room for one stall. */
  @Test
  @ExpectedToFail(
      value = "journal/temporary-failures-block-a-shard.md",
      withExceptions = AssertionError.class)
  void blamesATextOfASlowScorerWithinThePlannedStall() throws InterruptedException {
    long textDurationMs = 13;
    AtomicLong busyMs = new AtomicLong();
    FailureIsolator isolator =
        createIsolator(
            () ->
                texts -> {
                  busyMs.addAndGet(textDurationMs * texts.size());
                  return scoreByLength(texts);
                });
    scoreUnaffectedTexts(isolator);
    busyMs.set(0);

    scoreTexts(isolator, List.of("exception"), true);

    assertThat(3 * busyMs.get())
        .isLessThanOrEqualTo(AutoscalerConfig.DEFAULTS.failoverStall().toMillis());
  }

  @Test
  void endsATrialOfSlowFailuresBeforeTheAttemptExpires() throws InterruptedException {
    FailureIsolator isolator =
        createIsolator(
            () ->
                texts -> {
                  for (int interval = 0; texts.contains("temporary") && interval < 30; interval++) {
                    monitor.advanceInterval();
                  }
                  return scoreByLength(texts);
                });
    monitor.beginTask();

    assertThat(scoreTexts(isolator, List.of("temporary"), false)).containsExactly(DEFERRED);
    assertThat(monitor.getTaskDurationMs()).isLessThan(35_000);
  }

  /** While {@code serverDown}, texts that begin with "pt" fail with an ordinary exception. */
  private FailureIsolator createIsolatorWithBackend() throws InterruptedException {
    return createIsolator(
        () ->
            texts ->
                scoreUnless(
                    serverDown && texts.stream().anyMatch(text -> text.startsWith("pt")),
                    "exception",
                    texts));
  }

  private static void scoreUnaffectedTexts(FailureIsolator isolator) {
    for (int index = 10; index < 100; index++) {
      assertThat(scoreTexts(isolator, List.of("goal" + index), true)).containsExactly(0.06f);
    }
  }

  private static float scorePortuguese(FailureIsolator isolator, String text, boolean deferrable) {
    return isolator.scoreTexts(List.of(text), List.of("pt"), deferrable)[0];
  }

  private static float[] scoreTexts(
      FailureIsolator isolator, List<String> texts, boolean deferrable) {
    return isolator.scoreTexts(texts, Collections.nCopies(texts.size(), ""), deferrable);
  }
}
