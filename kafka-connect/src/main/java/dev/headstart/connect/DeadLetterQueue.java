package dev.headstart.connect;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Connect's dead-letter topic. Without one, an invalid record fails the task. Thread-safe. */
final class DeadLetterQueue {
  private final @Nullable ErrantRecordReporter reporter;
  private final Queue<Runnable> pendingReports = new ConcurrentLinkedQueue<>();

  DeadLetterQueue(@Nullable ErrantRecordReporter reporter) {
    this.reporter = reporter;
  }

  /** Returns once Kafka has each entry that {@code errorsByIndex} names. */
  void writeRecords(List<PartitionBuffer.Entry> entries, Map<Integer, String> errorsByIndex)
      throws InterruptedException, ExecutionException {
    List<FutureTask<Future<Void>>> reports = new ArrayList<>();
    errorsByIndex.forEach(
        (index, error) ->
            reports.add(new FutureTask<>(() -> reportRecord(entries.get(index).record(), error))));
    pendingReports.addAll(reports);
    for (FutureTask<Future<Void>> report : reports) {
      report.get().get();
    }
  }

  /** Called on the task's thread: Connect's reporter keeps its futures in unsynchronized lists. */
  void runPendingReports() {
    for (Runnable report = pendingReports.poll(); report != null; report = pendingReports.poll()) {
      report.run();
    }
  }

  private Future<Void> reportRecord(SinkRecord record, String error) {
    if (reporter == null) {
      throw new DataException(
          "offset %d: %s; set errors.tolerance=all and errors.deadletterqueue.topic.name to continue"
              .formatted(record.originalKafkaOffset(), error));
    }
    return reporter.report(record, new DataException(error));
  }
}
