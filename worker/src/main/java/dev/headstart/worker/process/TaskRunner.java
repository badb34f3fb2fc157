package dev.headstart.worker.process;

import dev.headstart.core.net.Connection;
import dev.headstart.core.task.TaskProgress;
import dev.headstart.core.task.TaskProtocol;
import dev.headstart.core.task.TaskRequest;
import dev.headstart.core.task.TaskResult;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;

/** Scores the queued tasks on the calling thread and sends their results. */
final class TaskRunner {
  /** Bounds the time that a frozen broker can take from the others. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMillis(250);

  private static final float[] ABANDONED = {};

  private final TaskQueue queue;
  private final GuardedScorer scorer;
  private final RateEstimator rate;

  TaskRunner(TaskQueue queue, GuardedScorer scorer) {
    this.queue = queue;
    this.scorer = scorer;
    rate = new RateEstimator(CalibrationTask.measureRate(scorer));
  }

  double getRatePerSecond() {
    return rate.getRatePerSecond();
  }

  /** Waits for a task and runs it. Returns false if the task was abandoned. */
  boolean runNextTask() throws InterruptedException {
    TaskQueue.Entry entry = queue.takeTask();
    Connection connection = entry.connection();
    if (!connection.isOpen()) {
      return false;
    }
    TaskRequest task = entry.task();
    List<String> texts = task.texts().decodeTexts();
    float[] scores = new float[texts.size()];
    int step = task.isolated() ? 1 : texts.size();
    long busyNs = 0;
    for (int index = 0; index < texts.size(); index += step) {
      if (task.isolated() && !announceText(connection, new TaskProgress(task.attemptId(), index))) {
        scores = ABANDONED;
        break;
      }
      long startNs = System.nanoTime();
      System.arraycopy(
          scorer.scoreTexts(texts.subList(index, index + step)), 0, scores, index, step);
      busyNs += System.nanoTime() - startNs;
    }
    rate.recordTask(scores.length, busyNs);
    double ratePerSecond = rate.getRatePerSecond();
    int credits = queue.computeCredits(connection, ratePerSecond);
    long busyMicros = scores.length == 0 ? 0 : TimeUnit.NANOSECONDS.toMicros(busyNs);
    connection.send(
        TaskProtocol.RESULT,
        new TaskResult(task.attemptId(), credits, ratePerSecond, busyMicros, scores).encode());
    return scores.length > 0;
  }

  /** Returns true once the broker has recorded the announcement and still needs the score. */
  private static boolean announceText(Connection connection, TaskProgress progress)
      throws InterruptedException {
    try {
      return connection
              .request(TaskProtocol.PROGRESS, progress.encode(), PROGRESS_TIMEOUT)
              .get()
              .length
          > 0;
    } catch (ExecutionException e) {
      return false;
    }
  }
}
