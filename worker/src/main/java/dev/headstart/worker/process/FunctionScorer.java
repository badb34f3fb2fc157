package dev.headstart.worker.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.config.WorkerConfig;
import dev.headstart.core.task.FunctionRequest;
import dev.headstart.core.task.FunctionResponse;
import dev.headstart.core.task.TaskEvaluation;
import dev.headstart.core.task.TaskKind;
import dev.headstart.core.task.TextBatch;
import dev.headstart.scorer.ScorerUnavailableException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/**
 * Answers the calls of one function instance, one at a time, with a worker's checks around the
 * scorer. Thread-safe.
 */
public final class FunctionScorer {
  private static final int WARM_UP_REPEATS = 8;

  private final int instanceId = new SecureRandom().nextInt();
  private final ScorerMonitor monitor = new ScorerMonitor();
  private final GuardedScorer scorer;
  private final CircuitBreaker breaker;
  private final Duration warmUpDuration;
  private boolean hasAnswered;

  /**
   * Loads the scorer, and waits until it is available.
   *
   * @param warmUpDuration if the first call has no texts, it scores typical ones for this long, so
   *     that the instance counts as ready only with compiled code
   */
  public FunctionScorer(WorkerConfig config, Duration warmUpDuration) throws InterruptedException {
    this.warmUpDuration = warmUpDuration;
    scorer = new GuardedScorer(() -> ScorerProcess.loadScorer(config), config, monitor);
    breaker = new CircuitBreaker(scorer, monitor, new Random());
    while (!breaker.selectControlTexts()) {
      Thread.sleep(CircuitBreaker.RECOVERY_INTERVAL_MS);
    }
  }

  /**
   * Returns the encoded {@link FunctionResponse} to an encoded {@link FunctionRequest}.
   *
   * @throws CorruptDataException if {@code payload} is no request
   * @throws ScorerUnavailableException if the scorer fails on a control text
   */
  public synchronized byte[] handleCall(byte[] payload) throws InterruptedException {
    long startNs = System.nanoTime();
    FunctionRequest request = FunctionRequest.decode(payload);
    // A warm-up call scores a control text, so that only a working instance is counted.
    if (request.texts().getCount() == 0 || monitor.isInOutage()) {
      breaker.attemptRecovery();
      if (monitor.isInOutage()) {
        throw new ScorerUnavailableException("the scorer fails on a control text");
      }
    }
    if (!hasAnswered && request.texts().getCount() == 0) {
      warmUpScorer();
    }
    float[] scores = request.texts().getCount() == 0 ? new float[0] : scoreTexts(request.texts());
    TimeUnit.NANOSECONDS.sleep(
        startNs + TimeUnit.MILLISECONDS.toNanos(request.holdMs()) - System.nanoTime());
    boolean firstCall = !hasAnswered;
    hasAnswered = true;
    return new FunctionResponse(instanceId, firstCall, monitor.getModel(), scores).encode();
  }

  /**
   * Ends each scorer call that exceeds its limit, and returns when one cannot be ended. The caller
   * must then end the process, because the provider bills a hung instance.
   */
  public void watchForHang() throws InterruptedException {
    for (int overdueCount = 0; overdueCount < 5; ) {
      Thread.sleep(ScorerMonitor.INTERVAL_MS);
      monitor.advanceInterval();
      overdueCount = monitor.hasCallExceededLimit() ? overdueCount + 1 : 0;
      if (overdueCount > 0) {
        scorer.abortCall();
      }
    }
  }

  private void warmUpScorer() {
    TextBatch.Builder builder = new TextBatch.Builder();
    for (int repeat = 0; repeat < WARM_UP_REPEATS; repeat++) {
      for (String text : CalibrationTask.TEXTS) {
        byte[] utf8 = text.getBytes(UTF_8);
        builder.append(utf8, 0, utf8.length);
      }
    }
    TextBatch texts = builder.build();
    for (long endNs = System.nanoTime() + warmUpDuration.toNanos();
        System.nanoTime() - endNs < 0; ) {
      scoreTexts(texts);
    }
  }

  private float[] scoreTexts(TextBatch texts) {
    TaskEvaluation evaluation = new TaskEvaluation(TaskKind.BATCH, texts.getCount());
    while (!evaluation.isFinished()) {
      TaskRunner.runNextCall(evaluation, texts, scorer, breaker);
    }
    if (evaluation.isOutage()) {
      monitor.setOutage(true);
    }
    return evaluation.getResults();
  }
}
