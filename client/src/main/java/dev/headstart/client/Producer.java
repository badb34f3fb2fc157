package dev.headstart.client;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Batches messages and sends them in order from a background thread. Thread-safe.
 *
 * <p>A batch is whatever accumulated while the previous one was in flight, up to 500 lines or 512
 * KiB. At most 16 batches wait; beyond that, sending blocks. A 429 is retried. A message that the
 * broker rejects fails alone. Any other permanent failure stops the producer and fails all later
 * messages, so the acknowledged messages are always a prefix of those that were not rejected.
 */
public final class Producer implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Producer.class);

  /** The highest value of the brokers' {@code limits.max_line_size}. */
  public static final int MAX_LINE_BYTES = 1 << 20;

  static final int MAX_BATCH_LINES = 500;
  static final int MAX_QUEUED_BATCHES = 16;
  private static final int MAX_BATCH_BYTES = 512 << 10;

  /**
   * How much of the input is saved. Lines include blank ones, and messages do not.
   *
   * @param unknownLineCount lines after the saved ones that may or may not be saved
   */
  public record Progress(long savedLineCount, long savedMessageCount, int unknownLineCount) {}

  private final BatchSender sender;
  private final ArrayDeque<PendingBatch> queue = new ArrayDeque<>();
  private Progress progress = new Progress(0, 0, 0);
  private long submittedLineCount;
  private long resolvedLineCount;
  private long rejectedCount;
  private @Nullable IOException failure;
  private boolean closed;

  private Producer(BatchSender sender) {
    this.sender = sender;
  }

  static Producer start(BatchSender sender) {
    Producer producer = new Producer(sender);
    HttpTransport.createDaemon("headstart-producer", producer::sendBatches).start();
    return producer;
  }

  /**
   * Queues a message. The result completes on the producer's thread once the message is saved, so
   * its callbacks must not block. If the message is invalid, or its key exceeds a limit, the result
   * fails with a {@link RequestRejectedException} and the other messages are still sent.
   */
  public CompletableFuture<Void> sendMessage(Message message) throws IOException {
    byte[] json = message.encodeJson();
    CompletableFuture<Void> acknowledgement = new CompletableFuture<>();
    // The broker rejects the truncated line for its size; the whole one could exceed the body's
    // limit.
    enqueueLine(
        new PendingBatch.Line(
            json.length > MAX_LINE_BYTES ? Arrays.copyOf(json, MAX_LINE_BYTES + 1) : json,
            acknowledgement));
    return acknowledgement;
  }

  /** Queues lines of JSON Lines, each without its line feed. An invalid one stops the producer. */
  public synchronized void sendLines(List<byte[]> lines) throws IOException {
    for (byte[] line : lines) {
      enqueueLine(new PendingBatch.Line(line.clone(), null));
    }
  }

  private synchronized void enqueueLine(PendingBatch.Line line) throws IOException {
    while (true) {
      throwIfFailed();
      if (closed) {
        throw new IllegalStateException("the producer is closed");
      }
      PendingBatch last = queue.peekLast();
      if (last != null
          && last.getLineCount() < MAX_BATCH_LINES
          && last.getByteCount() < MAX_BATCH_BYTES) {
        last.addLine(line);
        submittedLineCount++;
        return;
      }
      if (queue.size() < MAX_QUEUED_BATCHES) {
        queue.addLast(new PendingBatch());
        notifyAll();
      } else {
        waitUntil(() -> queue.size() < MAX_QUEUED_BATCHES);
      }
    }
  }

  /**
   * Waits until everything queued so far is saved or rejected, or throws the failure that stopped
   * the producer.
   */
  public synchronized void flush() throws IOException {
    long lineCount = submittedLineCount;
    waitUntil(() -> failure != null || resolvedLineCount >= lineCount);
    throwIfFailed();
  }

  public synchronized Progress getProgress() {
    return progress;
  }

  /** Returns how many messages of {@link #sendMessage} the brokers have rejected. */
  public synchronized long getRejectedCount() {
    return rejectedCount;
  }

  /** Flushes and stops the background thread. */
  @Override
  public synchronized void close() throws IOException {
    closed = true;
    notifyAll();
    flush();
  }

  private void sendBatches() {
    PendingBatch batch = null;
    try {
      while ((batch = takeBatch()) != null) {
        int lineCount = batch.getLineCount();
        recordSaved(batch, lineCount, sendValidLines(batch));
        batch.acknowledgeLines();
      }
    } catch (IOException | RuntimeException e) {
      IOException cause = e instanceof IOException ioFailure ? ioFailure : new IOException(e);
      recordFailure(batch, cause).forEach(failed -> failed.failLines(cause));
    }
  }

  /**
   * Removes the messages that the broker rejects from {@code batch}, and returns the count saved.
   */
  private int sendValidLines(PendingBatch batch) throws IOException {
    while (batch.getLineCount() > 0) {
      byte[] body = batch.encodeBody();
      try {
        return sender.sendBatch(body, body.length, BatchSender.RefusalPolicy.RETRY).acceptedCount();
      } catch (RequestRejectedException e) {
        PendingBatch rejected =
            batch.removeLines(sender.isOutcomeUnknown() ? Set.of() : e.getLineNumbers());
        if (rejected.getLineCount() == 0) {
          throw e;
        }
        recordRejected(rejected.getLineCount(), e);
        rejected.failLines(e);
      }
    }
    return 0;
  }

  /** Logs whenever the total has doubled, so a caller that ignores its futures still finds out. */
  private synchronized void recordRejected(int count, RequestRejectedException cause) {
    if (Long.highestOneBit(rejectedCount + count) > rejectedCount) {
      LOG.warn(
          "The brokers have rejected {} messages; the latest: {}",
          rejectedCount + count,
          cause.getMessage());
    }
    rejectedCount += count;
  }

  private synchronized @Nullable PendingBatch takeBatch() throws IOException {
    waitUntil(() -> closed || !queue.isEmpty());
    PendingBatch batch = queue.pollFirst();
    if (batch != null) {
      progress =
          new Progress(
              progress.savedLineCount(), progress.savedMessageCount(), batch.getLineCount());
      notifyAll();
    }
    return batch;
  }

  private synchronized void recordSaved(PendingBatch batch, int queuedLineCount, int messageCount) {
    resolvedLineCount += queuedLineCount;
    progress =
        new Progress(
            progress.savedLineCount() + batch.getLineCount(),
            progress.savedMessageCount() + messageCount,
            0);
    notifyAll();
  }

  /** Returns the batches that will never be acknowledged. */
  private synchronized List<PendingBatch> recordFailure(
      @Nullable PendingBatch inFlight, IOException cause) {
    failure = cause;
    if (!sender.isOutcomeUnknown()) {
      progress = new Progress(progress.savedLineCount(), progress.savedMessageCount(), 0);
    }
    List<PendingBatch> failed = Stream.concat(Stream.ofNullable(inFlight), queue.stream()).toList();
    queue.clear();
    notifyAll();
    return failed;
  }

  /** Throws a new instance each time, because try-with-resources cannot suppress the same one. */
  private void throwIfFailed() throws IOException {
    if (failure instanceof RequestRejectedException rejection) {
      throw new RequestRejectedException(rejection.getStatus(), rejection.getDetail());
    } else if (failure != null) {
      throw new IOException(failure.getMessage(), failure);
    }
  }

  private synchronized void waitUntil(BooleanSupplier condition) throws IOException {
    try {
      while (!condition.getAsBoolean()) {
        wait();
      }
    } catch (InterruptedException e) {
      throw Failover.restoreInterrupt();
    }
  }
}
