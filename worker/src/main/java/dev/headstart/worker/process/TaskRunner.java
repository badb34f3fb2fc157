package dev.headstart.worker.process;

import dev.headstart.core.net.Connection;
import dev.headstart.core.task.TaskProgress;
import dev.headstart.core.task.TaskProtocol;
import dev.headstart.core.task.TaskRequest;
import dev.headstart.core.task.TaskResult;
import dev.headstart.core.task.WorkerLoad;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Scores the queued tasks on the calling thread and sends their results. */
final class TaskRunner {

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

  /** Waits for a task and runs it. Returns false if its connection has closed. */
  boolean runNextTask() throws InterruptedException {
    TaskQueue.Entry entry = queue.takeTask();
    Connection connection = entry.connection();
    if (!connection.isOpen()) {
      return false;
    }
    long queuedMicros = TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - entry.arrivalNs());
    TaskRequest task = entry.task();
    List<String> texts = task.texts().decodeTexts();
    float[] scores = new float[texts.size()];
    int step = task.isolated() ? 1 : texts.size();
    long busyNs = 0;
    for (int index = 0; index < texts.size(); index += step) {
      if (task.isolated()) {
        // A worker's send returns once the kernel has the frame, so the frame survives a crash.
        connection.send(TaskProtocol.PROGRESS, new TaskProgress(task.attemptId(), index).encode());
      }
      long startNs = System.nanoTime();
      System.arraycopy(
          scorer.scoreTexts(texts.subList(index, index + step)), 0, scores, index, step);
      busyNs += System.nanoTime() - startNs;
    }
    rate.recordTask(scores.length, busyNs);
    WorkerLoad load =
        WorkerLoad.measure(queue.getCompetingTasks(connection), rate.getRatePerSecond());
    long busyMicros = TimeUnit.NANOSECONDS.toMicros(busyNs);
    connection.send(
        TaskProtocol.RESULT,
        new TaskResult(task.attemptId(), load, queuedMicros, busyMicros, scores).encode());
    return true;
  }
}
