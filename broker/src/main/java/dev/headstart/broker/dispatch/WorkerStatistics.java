package dev.headstart.broker.dispatch;

/**
 * One worker as one dispatcher sees it. The counters start at 0 with each connection, so also after
 * a resume.
 *
 * @param ratePerSecond the worker's own recent measurement of messages per second of busy time,
 *     over the tasks of all brokers; it starts from the calibration task
 * @param scoredMessages messages scored for this broker
 * @param busyMicros the time spent on those messages
 * @param needsReplacement whether the worker is unresponsive, keeps failing or is far slower than
 *     the others
 */
public record WorkerStatistics(
    String workerId,
    double ratePerSecond,
    long scoredMessages,
    long busyMicros,
    boolean needsReplacement) {}
