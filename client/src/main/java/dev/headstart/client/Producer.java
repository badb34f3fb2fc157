package dev.headstart.client;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Batches messages and sends them in order from a background thread. Thread-safe.
 *
 * <p>A batch is whatever accumulated while the previous one was in flight. Its limit grows from 500
 * to 64,000 lines or 6 MiB while full batches take little longer than the shortest save. It
 * shrinks, down to one line, while batches are refused or too large. Sending blocks when 8,500
 * lines or three full batches, whichever is more, or 12 MiB are unsaved. A 429 is retried. A
 * message that the broker rejects fails alone. Any other permanent failure stops the producer and
 * fails all later messages, so the acknowledged messages are always a prefix of those that were not
 * rejected.
 */
public final class Producer implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Producer.class);

  /** The highest value of the brokers' {@code limits.max_line_size}. */
  public static final int MAX_LINE_BYTES = 1 << 20;

  static final int MIN_QUEUE_CAPACITY_LINES = 8500;
  private static final int QUEUE_CAPACITY_BATCHES = 3;
  private static final int QUEUE_CAPACITY_BYTES = 12 << 20;

  /**
   * The detectors count the parts of a split batch as new demand, so a brief overload splits
   * nothing.
   */
  private static final Duration MAX_REFUSAL_TIMEOUT = Duration.ofSeconds(2);

  /** Enough splits for a batch of one line fit into the retry timeout. */
  private static final int REFUSAL_TIMEOUTS_PER_RETRY_TIMEOUT = 16;

  private static final long OUT_OF_MEMORY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * How much of the input is saved. Lines include blank ones, and messages do not.
   *
   * @param unknownLineCount lines after the saved ones that may or may not be saved
   */
  public record Progress(long savedLineCount, long savedMessageCount, int unknownLineCount) {}

  private final BatchSender sender;
  private final BatchSizer sizer = new BatchSizer();

  /** The lines that are neither saved nor rejected, including those in flight. */
  private PendingBatch queue = new PendingBatch();

  /** The lines that have left the queue, until their futures are complete. */
  private PendingBatch completing = new PendingBatch();

  /** Why the lines of {@link #completing} have failed; null if they are saved. */
  private @Nullable IOException completingFailure;

  private final Thread thread = HttpTransport.createDaemon("headstart-producer", this::sendBatches);

  private Progress progress = new Progress(0, 0, 0);
  private long submittedLineCount;

  /** The queued lines before this index were refused at {@code refusedMs}, and are counted. */
  private long refusedEndIndex;

  private long refusedMs;

  private BatchReference latestBatch;
  private long rejectedCount;
  private @Nullable IOException failure;
  private boolean closed;
  private boolean stopped;

  private Producer(BatchSender sender) {
    this.sender = sender;
    latestBatch = sender.getNextBatch();
  }

  static Producer start(BatchSender sender) {
    // The handlers of a full heap need these, and resolving a class allocates.
    var unused =
        List.of(
            IOException.class,
            RuntimeException.class,
            Error.class,
            OutOfMemoryError.class,
            LockSupport.class);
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
    // Only the producer's thread frees space, so a callback must not wait for it.
    waitUntil(() -> isCallback() || hasQueueSpace());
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
   *
   * @throws IllegalStateException in a future's callback, if it would have to wait
   */
  public synchronized void flush() throws IOException {
    long lineCount = submittedLineCount;
    if (!isCallback()) {
      waitUntil(() -> !queue.hasLineBefore(lineCount) && !completing.hasLineBefore(lineCount));
    } else if (queue.hasLineBefore(lineCount)) {
      throw new IllegalStateException(
          "a callback cannot wait for later messages, because its thread sends them");
    }
    throwIfFailed();
  }

  private boolean isCallback() {
    return Thread.currentThread().equals(thread);
  }

  /**
   * Starts no further batch, and waits up to {@code timeout} for the outcome of the one in flight.
   * The unsent messages fail.
   *
   * @return progress beyond whose saved and unknown lines none will be saved
   */
  public synchronized Progress stopSending(Duration timeout) throws InterruptedException {
    stopped = true;
    notifyAll();
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (progress.unknownLineCount() > 0
        && failure == null
        && deadlineNs - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNs - System.nanoTime());
    }
    return progress;
  }

  /**
   * Returns the batch that holds the unknown lines of {@link #stopSending}'s result, even if it has
   * been acknowledged since.
   */
  public synchronized BatchReference getLatestBatch() {
    return latestBatch;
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
      Failover failover = null;
      for (PendingBatch batch = selectBatch(); batch.getLineCount() > 0; batch = selectBatch()) {
        // The parts of a refused batch share its retry timeout.
        failover = failover == null ? sender.createFailover() : failover;
        try {
          if (!sendBatch(batch, failover)) {
            continue;
          }
        } catch (RequestRejectedException e) {
          recordRefusal(batch);
          handleRejection(batch, e);
        }
        failover = null;
        completeFutures();
      }
    } catch (IOException | RuntimeException | Error e) {
      failRemainingLines(e);
    }
  }

  /** The application may have exhausted the heap, and its callers wait until this has succeeded. */
  private void failRemainingLines(Throwable cause) {
    while (true) {
      try {
        completeFutures();
        recordFailure(cause);
        completeFutures();
        return;
      } catch (OutOfMemoryError e) {
        LockSupport.parkNanos(OUT_OF_MEMORY_DELAY_NS);
      }
    }
  }

  /** Runs the callbacks without the lock. Only this thread changes {@link #completing}. */
  private void completeFutures() {
    if (completingFailure == null) {
      completing.acknowledgeLines();
    } else {
      completing.failLines(completingFailure);
    }
    finishCompletion();
  }

  private synchronized void finishCompletion() {
    completing = new PendingBatch();
    completingFailure = null;
    notifyAll();
  }

  /**
   * A busy cluster may refuse a large batch indefinitely, so such a batch is split instead. What is
   * large depends on the cluster's size.
   *
   * @return false if the batch was given up, to be split or sent as JSON
   */
  private boolean sendBatch(PendingBatch batch, Failover failover) throws IOException {
    byte[] body = batch.encodeBody();
    long startNs = System.nanoTime();
    BatchSender.Outcome outcome =
        sender
            .sendLines(
                body,
                body.length,
                batch.getLineCount() > 1
                    ? BatchSender.RefusalPolicy.ABANDON
                    : BatchSender.RefusalPolicy.RETRY,
                sizer.isGrown(batch) ? Duration.ZERO : getRefusalTimeout(),
                batch.hasLineBefore(refusedEndIndex) ? refusedMs : 0,
                failover)
            .orElse(null);
    if (outcome == null) {
      recordRefusal(batch);
      return false;
    } else if (outcome.refusalReason() != null) {
      recordRefusal(batch);
      sizer.recordRefusal(batch);
      return false;
    }
    sizer.recordSave(batch, System.nanoTime() - startNs);
    recordSaved(batch, outcome.acceptedCount());
    return true;
  }

  private void recordRefusal(PendingBatch batch) {
    if (sender.getRefusedMs() != 0) {
      refusedMs = sender.getRefusedMs();
      refusedEndIndex = Math.max(refusedEndIndex, batch.getEndIndex());
    }
  }

  private Duration getRefusalTimeout() {
    return Collections.min(
        List.of(
            MAX_REFUSAL_TIMEOUT,
            sender.getRetryTimeout().dividedBy(REFUSAL_TIMEOUTS_PER_RETRY_TIMEOUT)));
  }

  /** Removes the messages that fail alone, or throws if the producer must stop. */
  private synchronized void handleRejection(PendingBatch batch, RequestRejectedException rejection)
      throws RequestRejectedException {
    boolean namesLines = !rejection.getLineNumbers().isEmpty();
    if (sender.isOutcomeUnknown() || !(namesLines || rejection.getStatus() == 413)) {
      throw rejection;
    }
    if (!namesLines && batch.getLineCount() > 1) {
      sizer.recordOversizedBody(batch);
      return;
    }
    completing = queue.removeLines(namesLines ? rejection.getLineNumbers() : Set.of(1));
    completingFailure = rejection;
    if (completing.getLineCount() == 0 && !sizer.isGrown(batch)) {
      throw rejection;
    }
    // Each invalid message costs one more attempt of its whole batch.
    sizer.halveLimits();
    recordRejected(completing.getLineCount(), rejection);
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
    notifyAll();
    waitUntil(() -> closed || stopped || queue.getLineCount() > 0);
    if (stopped && !(closed && queue.getLineCount() == 0)) {
      throw new IOException("the producer was stopped");
    }
    PendingBatch batch = queue.copyPrefix(sizer.getLineLimit(), sizer.getByteLimit());
    // A batch's refused_ms applies to all of its lines.
    if (batch.hasLineBefore(refusedEndIndex)) {
      batch.truncateLines(batch.countLinesBefore(refusedEndIndex));
    }
    if (sender.hasSequencer()) {
      batch.truncateLines(BatchLengths.roundDown(batch.getLineCount()));
    }
    if (batch.getLineCount() > 0) {
      latestBatch = sender.getNextBatch();
    }
    setUnknownLineCount(batch.getLineCount());
    return batch;
  }

  private void setUnknownLineCount(int lineCount) {
    progress = new Progress(progress.savedLineCount(), progress.savedMessageCount(), lineCount);
  }

  private synchronized void recordSaved(PendingBatch batch, int messageCount) {
    progress =
        new Progress(
            progress.savedLineCount() + batch.getLineCount(),
            progress.savedMessageCount() + messageCount,
            0);
    queue.removePrefix(batch);
    completing = batch;
    notifyAll();
  }

  /** Moves the whole queue to {@link #completing}. It may be repeated. */
  private synchronized void recordFailure(Throwable cause) {
    // Any other failure may have interrupted the sender before it recorded the outcome.
    if (cause instanceof IOException && !sender.isOutcomeUnknown()) {
      setUnknownLineCount(0);
    }
    PendingBatch emptyQueue = new PendingBatch();
    failure = cause instanceof IOException ioFailure ? ioFailure : new IOException(cause);
    completing = queue;
    completingFailure = failure;
    queue = emptyQueue;
    notifyAll();
  }

  /** Throws a new instance each time, because try-with-resources cannot suppress the same one. */
  private void throwIfFailed() throws IOException {
    if (failure instanceof RequestRejectedException rejection) {
      throw rejection.createCopy();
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
