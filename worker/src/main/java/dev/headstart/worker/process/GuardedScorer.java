package dev.headstart.worker.process;

import dev.headstart.core.config.WorkerConfig;
import dev.headstart.core.task.TaskResult;
import dev.headstart.scorer.Scorer;
import dev.headstart.scorer.ScorerUnavailableException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Calls a {@link Scorer}, validates its result, and applies the rate cap. Not thread-safe. */
final class GuardedScorer {
  /** A batch of long texts can be slow without any one of them hanging. */
  private static final int BATCH_TIMEOUT_FACTOR = 10;

  private static final long CREATE_RETRY_INTERVAL_MS = 500;
  private static final long LOG_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

  private final Supplier<Scorer> factory;
  private final ScorerMonitor monitor;
  private final long timeoutMs;
  private final double minNsPerMessage;
  private @Nullable Scorer scorer;
  private boolean lastCallTimedOut;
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
   * Makes one call. Returns for each text a score, {@link TaskResult#DEFERRED} after a temporary
   * failure, or NaN after any other.
   */
  float[] callScorer(List<String> texts, List<String> languages) {
    long endNs = System.nanoTime() + (long) (minNsPerMessage * texts.size());
    float[] scores = new float[texts.size()];
    Arrays.fill(scores, Float.NaN);
    monitor.beginCall(texts.size() == 1 ? timeoutMs : BATCH_TIMEOUT_FACTOR * timeoutMs);
    try {
      if (scorer != null) {
        copyValidScores(scorer.score(texts, languages), scores);
      }
    } catch (ScorerUnavailableException e) {
      Arrays.fill(scores, TaskResult.DEFERRED);
      logFailure(e.toString());
    } catch (Exception | StackOverflowError | AssertionError | LinkageError e) {
      logFailure(e.toString());
    } finally {
      lastCallTimedOut = monitor.endCall();
    }
    for (long waitNs = endNs - System.nanoTime(); waitNs > 0; waitNs = endNs - System.nanoTime()) {
      LockSupport.parkNanos(waitNs);
    }
    return scores;
  }

  boolean hasLastCallTimedOut() {
    return lastCallTimedOut;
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
      // An exception may quote a fan's text, which must not form a line of its own or a status.
      System.err.println("The scorer failed: [" + cause.replaceAll("\\R|\\p{Cntrl}", " ") + "]");
    }
  }
}
