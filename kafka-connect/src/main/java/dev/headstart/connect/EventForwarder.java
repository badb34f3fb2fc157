package dev.headstart.connect;

import dev.headstart.client.RequestRejectedException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;

/**
 * Sends one partition's match events. An event without an {@code id} gets one from its offset, so
 * that a repetition has no effect. One without {@code time_ms} gets the record's timestamp, so that
 * an old event opens no alert. Headstart remembers only recent ids, so committed offsets are
 * skipped.
 */
record EventForwarder(
    String producerId,
    PartitionBuffer buffer,
    ClusterConnection connection,
    DeadLetterQueue deadLetters,
    CommitWatermark watermark)
    implements TaskThreads.Loop {
  @Override
  public void run() throws IOException, InterruptedException, ExecutionException {
    long committedOffset = watermark.fetchOffset();
    while (true) {
      List<PartitionBuffer.Entry> entries = buffer.peekEntries(1, 1, Duration.ofMinutes(1));
      if (!entries.isEmpty()) {
        if (entries.get(0).getOffset() >= committedOffset) {
          deadLetters.writeRecords(entries, sendEvent(entries.get(0)));
        }
        buffer.removeSavedEntries(1);
      }
    }
  }

  /** Returns the error of an invalid event, at index 0. */
  private Map<Integer, String> sendEvent(PartitionBuffer.Entry entry)
      throws IOException, InterruptedException {
    // The timestamp distinguishes the records of a recreated topic.
    String id = producerId + ":" + entry.getOffset() + ":" + entry.record().timestamp();
    byte[] body;
    try {
      body =
          EventBody.addMissingFields(
              entry.json(), ClusterConnection.shortenIdentifier(id), entry.record().timestamp());
    } catch (IOException e) {
      return Map.of(0, "invalid JSON: " + e.getMessage());
    }
    while (true) {
      try {
        connection.sendRequest("POST", "/v1/events", body);
        return Map.of();
      } catch (RequestRejectedException e) {
        if (e.getStatus() == 400 || e.getStatus() == 413 || !e.getLineNumbers().isEmpty()) {
          return Map.of(0, e.getDetail());
        } else if (e.getStatus() != 429) {
          throw e;
        }
        buffer.waitForRetry(e.getRetryAfterMs());
      }
    }
  }
}
