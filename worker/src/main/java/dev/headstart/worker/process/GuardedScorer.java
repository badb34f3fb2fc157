package dev.headstart.worker.process;

import dev.headstart.core.config.WorkerConfig;
import dev.headstart.core.task.TaskResult;
import dev.headstart.scorer.Scorer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Calls a {@link Scorer}, narrows each failure to single texts, and applies the rate cap. One
 * thread scores, and another calls {@link #detectHang}.
 */
final class GuardedScorer {
  /** A batch of long texts can be slow without any one of them hanging. */
  private static final int BATCH_TIMEOUT_FACTOR = 10;

  private static final int MAX_LOGGED_FAILURES = 20;

  private static final class Call {
    long remainingMs;

    Call(long timeoutMs) {
      remainingMs = timeoutMs;
    }
  }

  private final Scorer scorer;
  private final long timeoutMs;
  private final double minNsPerMessage;
  private volatile @Nullable Call currentCall;
  private @Nullable Call observedCall;
  private int loggedFailures;

  GuardedScorer(Scorer scorer, WorkerConfig config) {
    this.scorer = scorer;
    timeoutMs = config.scorerTimeout().toMillis();
    minNsPerMessage = config.maxRate().map(rate -> 1e9 / rate.perSecond()).orElse(0.0);
  }

  /**
   * Returns a score for each text, or NaN for a text that fails when it is scored alone.
   *
   * @throws IllegalStateException if the scorer also fails on a calibration text, which shows that
   *     the worker is at fault and not the message
   */
  float[] scoreTexts(List<String> texts) {
    long endNs = System.nanoTime() + (long) (minNsPerMessage * texts.size());
    float[] scores = callScorer(texts);
    boolean failed = false;
    for (int index = 0; index < scores.length; index++) {
      if (Float.isNaN(scores[index]) && scores.length > 1) {
        scores[index] = callScorer(texts.subList(index, index + 1))[0];
      }
      failed |= Float.isNaN(scores[index]);
    }
    if (failed
        && CalibrationTask.TEXTS.stream()
            .allMatch(text -> Float.isNaN(callScorer(List.of(text))[0]))) {
      throw new IllegalStateException("the scorer fails on every calibration text");
    }
    for (long waitNs = endNs - System.nanoTime(); waitNs > 0; waitNs = endNs - System.nanoTime()) {
      LockSupport.parkNanos(waitNs);
    }
    return scores;
  }

  /**
   * Returns true once the current call has exceeded its timeout. Time is counted in the caller's
   * intervals, so that a pause of the whole process is not taken for a hang.
   */
  boolean detectHang(long intervalMs) {
    Call call = currentCall;
    if (call == null || call != observedCall) {
      observedCall = call;
      return false;
    }
    call.remainingMs -= intervalMs;
    return call.remainingMs <= 0;
  }

  private float[] callScorer(List<String> texts) {
    float[] scores = new float[texts.size()];
    Arrays.fill(scores, Float.NaN);
    currentCall = new Call(texts.size() == 1 ? timeoutMs : BATCH_TIMEOUT_FACTOR * timeoutMs);
    try {
      float[] returned = scorer.score(texts);
      if (returned.length != scores.length) {
        logFailure("it returned " + returned.length + " scores for " + scores.length + " texts");
        return scores;
      }
      for (int index = 0; index < scores.length; index++) {
        if (TaskResult.isValidScore(returned[index])) {
          scores[index] = returned[index];
        } else {
          logFailure("the score " + returned[index] + " is outside [-1, 1]");
        }
      }
    } catch (Exception | StackOverflowError | AssertionError | LinkageError e) {
      logFailure(e.toString());
    } finally {
      currentCall = null;
    }
    return scores;
  }

  private void logFailure(String cause) {
    if (loggedFailures < MAX_LOGGED_FAILURES) {
      loggedFailures++;
      // An exception may quote a fan's text, which must not form a line of its own or a status.
      System.err.println("The scorer failed: [" + cause.replaceAll("\\R|\\p{Cntrl}", " ") + "]");
    }
  }
}
