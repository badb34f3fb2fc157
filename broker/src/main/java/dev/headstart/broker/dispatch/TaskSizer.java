package dev.headstart.broker.dispatch;

import dev.headstart.core.task.CallCost;
import dev.headstart.core.task.TaskProtocol;

/**
 * Chooses how many messages a worker's next task holds.
 *
 * <p>Output is ordered, so each message waits for the slowest task before it. Tasks are therefore
 * short, unless that would cost capacity: they grow to {@link TaskProtocol#TASK_DURATION_MS} with
 * this dispatcher's task rate, and with the scorer's fixed cost per call. Behind the backlog of a
 * large fleet they grow further: its messages wait anyway, and each task costs the broker CPU time
 * and packets. No task is limited to less than the size that amortizes a large fixed cost.
 *
 * <p>A worker stays busy only if its second task lasts until the first one's result has been
 * answered. So tasks grow when the network or a starved process keeps that round trip long. A
 * session's first task is short, because the announced rate may come from other texts, or from
 * before a suspension.
 */
final class TaskSizer {
  /** Bounds a task of a scorer that costs almost nothing. */
  private static final int MAX_TASK_MESSAGES = 1024;

  /** Above this rate a worker's tasks no longer grow. */
  static final double MAX_DISTINGUISHED_RATE =
      1000.0 * MAX_TASK_MESSAGES / TaskProtocol.TASK_DURATION_MS;

  /** One task from each of six brokers still ends before the longest attempt timeout. */
  private static final double MAX_TASK_DURATION_MS = 125;

  private static final double FIRST_TASK_DURATION_MS = TaskProtocol.TASK_DURATION_MS / 5.0;
  private static final double DURATION_PER_ROUND_TRIP = 1.5;

  /** With this bound and this many samples, a single stall of any length changes no task size. */
  private static final double MAX_SAMPLE_MS = 200;

  private static final int SAMPLES_PER_WORKER = 16;

  private static final double MIN_TASK_DURATION_MS = 8;

  /** Tasks per second. By Little's law, this bounds the broker's CPU time for dispatch. */
  private static final double MAX_TASK_RATE = 6_000;

  /**
   * Round trips of over 3 ms show a broker that is short of CPU. Otherwise long tasks only add
   * latency.
   */
  private static final double SATURATED_DURATION_PER_ROUND_TRIP = 15;

  /** The share of a shortened task that the scorer's fixed cost per call may take. */
  private static final double MAX_OVERHEAD_SHARE = 0.05;

  private final CallOverheadEstimator callOverhead = new CallOverheadEstimator();
  private double meanRoundTripMs;

  /** {@code roundTripMs} is a task's turnaround less the time that it spent on its worker. */
  void recordRoundTrip(double roundTripMs, int workerCount) {
    double sampleMs = Math.max(0, Math.min(roundTripMs, MAX_SAMPLE_MS));
    meanRoundTripMs += (sampleMs - meanRoundTripMs) / (SAMPLES_PER_WORKER * workerCount);
  }

  void recordBusyTime(WorkerSession worker, int messageCount, double busyMs) {
    callOverhead.recordTask(messageCount / worker.ratePerSecond, busyMs);
  }

  /**
   * Returns the message count of the next task of {@code worker}.
   *
   * @param outstandingTaskCount this dispatcher's tasks on all workers
   * @param queuedCount this dispatcher's queued messages
   */
  int getTaskSize(
      WorkerSession worker, int outstandingTaskCount, long queuedCount, int workerCount) {
    double backlogMs = 1000.0 * queuedCount / workerCount / worker.ratePerSecond;
    // A saturated fleet asks for one task per worker and duration, from all dispatchers together.
    double saturatedDurationMs =
        Math.max(
            TaskProtocol.TASK_DURATION_MS,
            Math.min(
                1000.0 * workerCount / MAX_TASK_RATE,
                SATURATED_DURATION_PER_ROUND_TRIP * meanRoundTripMs));
    double durationMs =
        worker.scoredMessages == 0
            ? FIRST_TASK_DURATION_MS
            : getTaskDurationMs(outstandingTaskCount, Math.min(backlogMs, saturatedDurationMs));
    long count = Math.round(worker.ratePerSecond * durationMs / 1000);
    return limitTaskSize(count, worker.callCost);
  }

  /** Returns the message count of a function's task, if it scores like such a worker. */
  static int getFunctionTaskSize(double ratePerSecond, CallCost callCost) {
    return limitTaskSize(
        Math.round(ratePerSecond * FunctionCaller.TASK_DURATION_MS / 1000), callCost);
  }

  private static int limitTaskSize(long count, CallCost callCost) {
    return (int) Math.max(1, Math.min(Math.max(count, callCost.fullTaskSize()), MAX_TASK_MESSAGES));
  }

  private double getTaskDurationMs(int outstandingTaskCount, double backlogMs) {
    double loadDurationMs = 1000.0 * outstandingTaskCount / MAX_TASK_RATE;
    double minDurationMs =
        Math.max(MIN_TASK_DURATION_MS, callOverhead.getOverheadMs() / MAX_OVERHEAD_SHARE);
    return Math.max(
        Math.min(Math.max(minDurationMs, loadDurationMs), TaskProtocol.TASK_DURATION_MS),
        Math.min(
            Math.max(backlogMs, DURATION_PER_ROUND_TRIP * meanRoundTripMs), MAX_TASK_DURATION_MS));
  }
}
