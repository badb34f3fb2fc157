package dev.headstart.autoscaler.feedback;

/**
 * One worker's work, over all brokers, since its previous report.
 *
 * @param textByteCount the UTF-8 length of all scored texts
 * @param busyMs time spent scoring {@code messageCount} messages, rate cap included, queueing
 *     excluded
 */
public record WorkerThroughput(
    String workerId, double messageCount, double textByteCount, double busyMs) {}
