package dev.headstart.connect;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Connect's dead-letter topic. Without one, an invalid record fails the task. Thread-safe. */
record DeadLetterQueue(@Nullable ErrantRecordReporter reporter) {
  /** Returns once Kafka has each entry that {@code errorsByIndex} names. */
  void writeRecords(List<PartitionBuffer.Entry> entries, Map<Integer, String> errorsByIndex)
      throws InterruptedException, ExecutionException {
    List<Future<Void>> writes = new ArrayList<>();
    errorsByIndex.forEach(
        (index, error) -> {
          SinkRecord record = entries.get(index).record();
          if (reporter == null) {
            throw new DataException(
                "offset %d: %s; set errors.tolerance=all and errors.deadletterqueue.topic.name to continue"
                    .formatted(record.originalKafkaOffset(), error));
          }
          writes.add(reporter.report(record, new DataException(error)));
        });
    for (Future<Void> write : writes) {
      write.get();
    }
  }
}
