package dev.headstart.system.fault;

import dev.headstart.core.Json;
import dev.headstart.core.io.GzipStreams;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;

/**
 * What the clients of one run observed. Times are monotonic milliseconds from the start of the run.
 *
 * @param recordViolations found while reading, because the output is too large to store
 * @param keysRequiredFromMs before this time, a request with an Idempotency-Key may get 501
 * @param comparedRecordCount reads of an offset that another consumer had already read
 */
record History(
    List<BatchOutcome> batches,
    List<OutputGap> gaps,
    List<StatusSample> samples,
    List<Warning> warnings,
    Map<Promise, Violations.Summary> recordViolations,
    long keysRequiredFromMs,
    long comparedRecordCount) {

  /** What a request sent under a batch's sequence. */
  enum Body {
    MESSAGES,
    /** Cancels the batch. */
    EMPTY,
    /** A message that must never appear. */
    CONFLICTING,
    /** Messages of other tenants' matches, which must get 403. */
    FOREIGN
  }

  /** One request. A {@code status} of 0 means that no answer arrived. */
  record Attempt(
      Body body,
      int broker,
      long startMs,
      long endMs,
      int status,
      int acceptedCount,
      String reason,
      boolean hasRetryAfter) {}

  /** A batch, its requests, and how many of its messages the first consumer read. */
  record BatchOutcome(
      int sequence,
      BatchFormat format,
      long scheduledMs,
      List<Attempt> attempts,
      int messageCount,
      int deliveredCount,
      long firstDeliveryMs,
      List<Integer> offeredByMatch,
      List<Integer> onTimeByMatch,
      long maxLatencyMs) {
    boolean wasAcknowledged() {
      return wasAccepted(Body.MESSAGES);
    }

    boolean wasAccepted(Body body) {
      return attempts.stream()
          .anyMatch(attempt -> attempt.body() == body && attempt.status() == 200);
    }

    boolean wasRefused() {
      return !listStatuses().isEmpty() && listStatuses().stream().allMatch(status -> status == 429);
    }

    /** Returns the statuses of the attempts that sent the batch's messages. */
    List<Integer> listStatuses() {
      return attempts.stream()
          .filter(attempt -> attempt.body() == Body.MESSAGES)
          .map(Attempt::status)
          .toList();
    }
  }

  /** An interval in which the first consumer received no record of {@code shard}. */
  record OutputGap(int shard, long startMs, long endMs) {
    boolean containsTime(long timeMs) {
      return startMs <= timeMs && timeMs < endMs;
    }
  }

  /** One broker's status. Without a controller, {@code controller} and {@code epoch} are -1. */
  record StatusSample(
      long timeMs,
      int broker,
      boolean ready,
      int controller,
      long epoch,
      int hotWorkers,
      long backlog,
      List<Integer> leaders,
      List<String> alertedMatches) {}

  /** A leading signal that the recorder sent; {@code kind} is "event" or "text". */
  record Warning(long timeMs, String match, String kind) {}

  static History readFile(Path file) throws IOException {
    try (InputStream input = GzipStreams.openDecompressor(Files.newInputStream(file))) {
      return Json.MAPPER.readValue(input, History.class);
    }
  }

  void writeFile(Path file) throws IOException {
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      Json.MAPPER.writeValue(output, this);
    }
  }
}
