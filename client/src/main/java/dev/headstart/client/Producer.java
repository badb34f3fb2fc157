package dev.headstart.client;

import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Batches messages and sends them in order from a background thread. Thread-safe.
 *
 * <p>A batch is whatever accumulated while the previous one was in flight. Its limit grows from 500
 * to 32,000 lines while full batches are saved quickly. Sending blocks when 8,500 lines or three
 * full batches, whichever is more, or 12 MiB are unsaved. A 429 is retried. A message that the
 * broker rejects fails alone. Any other permanent failure stops the producer and fails all later
 * messages, so the acknowledged messages are always a prefix of those that were not rejected.
 */
public final class Producer implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Producer.class);

  /** The highest value of the brokers' {@code limits.max_line_size}. */
  public static final int MAX_LINE_BYTES = 1 << 20;

  static final int MIN_QUEUE_CAPACITY_LINES = 8500;
  private static final int QUEUE_CAPACITY_BATCHES = 3;
  private static final int QUEUE_CAPACITY_BYTES = 12 << 20;

  /**
   * How much of the input is saved. Lines include blank ones, and messages do not.
   *
   * @param unknownLineCount lines after the saved ones that may or may not be saved
   */
  public record Progress(long savedLineCount, long savedMessageCount, int unknownLineCount) {}

  private final BatchSender sender;
  private final BatchSizer sizer = new BatchSizer();

  /** The lines that are neither saved nor rejected, including those in flight. */
  private final PendingBatch queue = new PendingBatch();

  /** The lines that have left the queue, until their futures are complete. */
  private PendingBatch completing = new PendingBatch();

  private final Thread thread = HttpTransport.createDaemon("headstart-producer", this::sendBatches);

  private Progress progress = new Progress(0, 0, 0);
  private long submittedLineCount;

  private long rejectedCount;
  private @Nullable IOException failure;
  private boolean closed;

  private Producer(BatchSender sender) {
    this.sender = sender;
  }

  static Producer start(BatchSender sender) {
    Producer producer = new Producer(sender);
    producer.thread.start();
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
        json.length > MAX_LINE_BYTES ? Arrays.copyOf(json, MAX_LINE_BYTES + 1) : json,
        acknowledgement);
    return acknowledgement;
  }

  /** Queues lines of JSON Lines, each without its line feed. An invalid one stops the producer. */
  public synchronized void sendLines(List<byte[]> lines) throws IOException {
    for (byte[] line : lines) {
      enqueueLine(line.clone(), null);
    }
  }

  private synchronized void enqueueLine(
      byte[] json, @Nullable CompletableFuture<Void> acknowledgement) throws IOException {
    waitUntil(this::hasQueueSpace);
    throwIfFailed();
    if (closed) {
      throw new IllegalStateException("the producer is closed");
    }
    queue.addLine(new PendingBatch.Line(submittedLineCount++, json, acknowledgement));
    if (queue.getLineCount() == 1) {
      notifyAll();
    }
  }

  private boolean hasQueueSpace() {
    return queue.getByteCount() < QUEUE_CAPACITY_BYTES
        && queue.getLineCount()
            < Math.max(MIN_QUEUE_CAPACITY_LINES, QUEUE_CAPACITY_BATCHES * sizer.getLineLimit());
  }

  /**
   * Waits until everything queued so far is saved or rejected and its future is complete, or throws
   * the failure that stopped the producer.
   */
  public synchronized void flush() throws IOException {
    long lineCount = submittedLineCount;
    // A future's callback must not wait for itself.
    boolean isCallback = Thread.currentThread().equals(thread);
    waitUntil(
        () ->
            !queue.hasLineBefore(lineCount)
                && (isCallback || !completing.hasLineBefore(lineCount)));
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
    try {
      for (PendingBatch batch = selectBatch(); batch.getLineCount() > 0; batch = selectBatch()) {
        try {
          sendBatch(batch);
        } catch (RequestRejectedException e) {
          handleRejection(batch, e).failLines(e);
        }
        finishCompletion();
      }
    } catch (IOException | RuntimeException e) {
      IOException cause = e instanceof IOException ioFailure ? ioFailure : new IOException(e);
      recordFailure(cause).failLines(cause);
      finishCompletion();
    }
  }

  private synchronized void finishCompletion() {
    completing = new PendingBatch();
    notifyAll();
  }

  /** A busy cluster may refuse a large batch indefinitely, so such a batch is split instead. */
  private void sendBatch(PendingBatch batch) throws IOException {
    byte[] body = batch.encodeBody();
    long startNs = System.nanoTime();
    BatchSender.Outcome outcome =
        sender.sendBatch(
            body,
            body.length,
            sizer.canShrink(batch)
                ? BatchSender.RefusalPolicy.ABANDON
                : BatchSender.RefusalPolicy.RETRY);
    if (outcome.refusalReason() != null) {
      sizer.resetLimits();
      return;
    }
    sizer.recordSave(batch, System.nanoTime() - startNs);
    recordSaved(batch, outcome.acceptedCount());
    batch.acknowledgeLines();
  }

  /** Removes and returns the messages that fail alone, or throws if the producer must stop. */
  private synchronized PendingBatch handleRejection(
      PendingBatch batch, RequestRejectedException rejection) throws RequestRejectedException {
    boolean namesLines = !rejection.getLineNumbers().isEmpty();
    if (sender.isOutcomeUnknown() || !(namesLines || rejection.getStatus() == 413)) {
      throw rejection;
    }
    PendingBatch rejected = queue.removeLines(rejection.getLineNumbers());
    if (rejected.getLineCount() == 0 && !sizer.canShrink(batch)) {
      throw rejection;
    }
    // Each invalid message costs one more attempt of its whole batch.
    sizer.halveLimits();
    if (!namesLines) {
      sizer.capLimits();
    }
    recordRejected(rejected.getLineCount(), rejection);
    completing = rejected;
    return rejected;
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

  /** Waits for the next batch, which is empty once the producer is closed and flushed. */
  private synchronized PendingBatch selectBatch() throws IOException {
    setUnknownLineCount(0);
    waitUntil(() -> closed || queue.getLineCount() > 0);
    PendingBatch batch = queue.copyPrefix(sizer.getLineLimit(), sizer.getByteLimit());
    setUnknownLineCount(batch.getLineCount());
    return batch;
  }

  private void setUnknownLineCount(int lineCount) {
    progress = new Progress(progress.savedLineCount(), progress.savedMessageCount(), lineCount);
  }

  private synchronized void recordSaved(PendingBatch batch, int messageCount) {
    completing = queue.removePrefix(batch.getLineCount());
    progress =
        new Progress(
            progress.savedLineCount() + batch.getLineCount(),
            progress.savedMessageCount() + messageCount,
            0);
    notifyAll();
  }

  /** Empties the queue, and returns the lines that will never be acknowledged. */
  private synchronized PendingBatch recordFailure(IOException cause) {
    failure = cause;
    if (!sender.isOutcomeUnknown()) {
      setUnknownLineCount(0);
    }
    notifyAll();
    completing = queue.removePrefix(queue.getLineCount());
    return completing;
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
