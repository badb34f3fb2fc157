package dev.headstart.worker.process;

import static java.util.Objects.requireNonNull;

import dev.headstart.core.config.WorkerConfig;
import dev.headstart.core.task.TaskResult;
import dev.headstart.core.task.TextOutcome;
import dev.headstart.scorer.InvalidTextException;
import dev.headstart.scorer.Scorer;
import dev.headstart.scorer.ScorerUnavailableException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls a {@link Scorer}, validates its result, and applies the rate cap. Only {@link #abortCall}
 * is thread-safe.
 */
final class GuardedScorer {
  /** A batch of long texts can be slow without any one of them hanging. */
  private static final int BATCH_TIMEOUT_FACTOR = 10;

  // A call is aborted this long after scorer_timeout: a restart costs more than a slow call.
  private static final long TEXT_GRACE_MS = 1500;
  private static final long BATCH_GRACE_MS = 4500;

  private static final long CREATE_RETRY_INTERVAL_MS = 500;
  private static final long LOG_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

  private final Supplier<Scorer> factory;
  private final ScorerMonitor monitor;
  private final long timeoutMs;
  private final double minNsPerMessage;
  private volatile @Nullable Scorer scorer;
  private boolean hasCrashed;
  private long nextLogNs = System.nanoTime();

  /** Creates the scorer, and waits while {@code factory} reports a temporary failure. */
  GuardedScorer(Supplier<Scorer> factory, WorkerConfig config, ScorerMonitor monitor)
      throws InterruptedException {
    this.factory = factory;
    this.monitor = monitor;
    timeoutMs = config.scorerTimeout().toMillis();
    minNsPerMessage = config.maxRate().map(rate -> 1e9 / rate.perSecond()).orElse(0.0);
    while (scorer == null) {
      try {
        createScorer();
      } catch (ScorerUnavailableException e) {
        logFailure(e.toString());
        Thread.sleep(CREATE_RETRY_INTERVAL_MS);
      }
    }
  }

  /**
   * Makes one call. Returns for each text a score or the code of a {@link TextOutcome}: {@code
   * REJECTED}, {@code CRASHED}, {@code RETRY} after a failure that the scorer calls temporary, or
   * {@code FAILED} after any other.
   */
  float[] callScorer(List<String> texts, List<String> languages) {
    long endNs = System.nanoTime() + (long) (minNsPerMessage * texts.size());
    float[] scores = new float[texts.size()];
    Arrays.fill(scores, TextOutcome.FAILED.getCode());
    if (texts.size() == 1) {
      monitor.beginCall(timeoutMs, timeoutMs + TEXT_GRACE_MS);
    } else {
      monitor.beginCall(BATCH_TIMEOUT_FACTOR * timeoutMs, timeoutMs + BATCH_GRACE_MS);
    }
    try {
      Scorer current = scorer;
      if (current != null) {
        copyValidScores(current.score(texts, languages), scores);
      }
    } catch (Exception | StackOverflowError | AssertionError | LinkageError e) {
      Arrays.fill(scores, recordFailure(e).getCode());
    } finally {
      monitor.endCall();
    }
    for (long waitNs = endNs - System.nanoTime(); waitNs > 0; waitNs = endNs - System.nanoTime()) {
      LockSupport.parkNanos(waitNs);
    }
    return scores;
  }

  /** Scores {@code texts} without the rate cap, and discards the scores. */
  void callUncapped(List<String> texts) {
    requireNonNull(scorer).score(texts);
  }

  /** Ends the call in progress, if the scorer has a process of its own. */
  void abortCall() {
    if (scorer instanceof ScorerProcess process) {
      process.kill();
    }
  }

  /**
   * Returns whether the scorer's process has ended, and {@link #recreateScorer} has started no
   * other.
   */
  boolean hasCrashed() {
    return hasCrashed;
  }

  /** Closes the scorer and creates another. If that fails, so do calls, until the next attempt. */
  void recreateScorer() {
    try (Scorer unused = scorer) {
      scorer = null;
    } catch (RuntimeException e) {
      logFailure(e.toString());
    }
    try {
      createScorer();
    } catch (RuntimeException e) {
      logFailure(e.toString());
    }
  }

  private void createScorer() {
    Scorer created = factory.get();
    monitor.setModel(created.getModelId());
    scorer = created;
    hasCrashed = false;
  }

  private TextOutcome recordFailure(Throwable failure) {
    if (failure instanceof ScorerProcess.CrashException) {
      printFailure(failure.getMessage() + "; restarting it");
      scorer = null;
      hasCrashed = true;
      monitor.recordCrash();
      return TextOutcome.CRASHED;
    }
    logFailure(failure.toString());
    if (failure instanceof InvalidTextException) {
      return TextOutcome.REJECTED;
    }
    return failure instanceof ScorerUnavailableException ? TextOutcome.RETRY : TextOutcome.FAILED;
  }

  private void copyValidScores(float[] returned, float[] scores) {
    if (returned.length != scores.length) {
      logFailure("it returned " + returned.length + " scores for " + scores.length + " texts");
      return;
    }
    for (int index = 0; index < scores.length; index++) {
      if (TaskResult.isValidScore(returned[index])) {
        scores[index] = returned[index];
      } else {
        logFailure("the score " + returned[index] + " is outside [-1, 1]");
      }
    }
  }

  private void logFailure(String cause) {
    if (System.nanoTime() - nextLogNs >= 0) {
      nextLogNs = System.nanoTime() + LOG_INTERVAL_NS;
      printFailure(cause);
    }
  }

  /** An exception may quote a fan's text, which must not form a line of its own or a status. */
  static void printFailure(String cause) {
    System.err.println("The scorer failed: [" + cause.replaceAll("\\R|\\p{Cntrl}", " ") + "]");
  }
}
