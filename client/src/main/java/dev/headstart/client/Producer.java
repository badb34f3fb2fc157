package dev.headstart.client;

import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Batches messages and sends them in order from a background thread. Thread-safe.
 *
 * <p>A batch is whatever accumulated while the previous one was in flight, up to 500 lines or 512
 * KiB. At most 16 batches wait; beyond that, sending blocks. A 429 is retried. The first batch that
 * fails for good stops the producer and fails all later ones, so the acknowledged messages are
 * always a prefix of those sent.
 */
public final class Producer implements Closeable {
  static final int MAX_BATCH_LINES = 500;
  static final int MAX_QUEUED_BATCHES = 16;
  private static final int MAX_BATCH_BYTES = 512 << 10;

  /**
   * How much of the input is saved. Lines include blank ones, and messages do not.
   *
   * @param unknownLineCount lines after the saved ones that may or may not be saved
   */
  public record Progress(long savedLineCount, long savedMessageCount, int unknownLineCount) {}

  private static final class Batch {
    final ByteArrayOutputStream lines = new ByteArrayOutputStream();
    final CompletableFuture<Void> acknowledgement = new CompletableFuture<>();
    int lineCount;
  }

  private final BatchSender sender;
  private final ArrayDeque<Batch> queue = new ArrayDeque<>();
  private Progress progress = new Progress(0, 0, 0);
  private long submittedLineCount;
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
   * its callbacks must not block.
   */
  public CompletableFuture<Void> sendMessage(Message message) throws IOException {
    return enqueueLine(message.encodeJson()).acknowledgement.copy();
  }

  /** Queues lines of JSON Lines, each without its line feed. The broker validates them. */
  public synchronized void sendLines(List<byte[]> lines) throws IOException {
    for (byte[] line : lines) {
      enqueueLine(line);
    }
  }

  private synchronized Batch enqueueLine(byte[] line) throws IOException {
    while (true) {
      throwIfFailed();
      if (closed) {
        throw new IllegalStateException("the producer is closed");
      }
      Batch last = queue.peekLast();
      if (last != null && last.lineCount < MAX_BATCH_LINES && last.lines.size() < MAX_BATCH_BYTES) {
        last.lines.writeBytes(line);
        last.lines.write('\n');
        last.lineCount++;
        submittedLineCount++;
        return last;
      }
      if (queue.size() < MAX_QUEUED_BATCHES) {
        queue.addLast(new Batch());
        notifyAll();
      } else {
        waitUntil(() -> queue.size() < MAX_QUEUED_BATCHES);
      }
    }
  }

  /** Waits until everything queued so far is saved, or throws the failure that prevented it. */
  public synchronized void flush() throws IOException {
    long lineCount = submittedLineCount;
    waitUntil(() -> failure != null || progress.savedLineCount() >= lineCount);
    throwIfFailed();
  }

  public synchronized Progress getProgress() {
    return progress;
  }

  /** Flushes and stops the background thread. */
  @Override
  public synchronized void close() throws IOException {
    closed = true;
    notifyAll();
    flush();
  }

  private void sendBatches() {
    Batch batch = null;
    try {
      while ((batch = takeBatch()) != null) {
        byte[] body = batch.lines.toByteArray();
        recordSaved(
            batch,
            sender.sendBatch(body, body.length, BatchSender.RefusalPolicy.RETRY).acceptedCount());
        batch.acknowledgement.complete(null);
      }
    } catch (IOException | RuntimeException e) {
      IOException cause = e instanceof IOException ioFailure ? ioFailure : new IOException(e);
      recordFailure(batch, cause)
          .forEach(failed -> failed.acknowledgement.completeExceptionally(cause));
    }
  }

  private synchronized @Nullable Batch takeBatch() throws IOException {
    waitUntil(() -> closed || !queue.isEmpty());
    Batch batch = queue.pollFirst();
    if (batch != null) {
      progress =
          new Progress(progress.savedLineCount(), progress.savedMessageCount(), batch.lineCount);
      notifyAll();
    }
    return batch;
  }

  private synchronized void recordSaved(Batch batch, int messageCount) {
    progress =
        new Progress(
            progress.savedLineCount() + batch.lineCount,
            progress.savedMessageCount() + messageCount,
            0);
    notifyAll();
  }

  /** Returns the batches that will never be acknowledged. */
  private synchronized List<Batch> recordFailure(@Nullable Batch inFlight, IOException cause) {
    failure = cause;
    if (!sender.isOutcomeUnknown()) {
      progress = new Progress(progress.savedLineCount(), progress.savedMessageCount(), 0);
    }
    List<Batch> failed = Stream.concat(Stream.ofNullable(inFlight), queue.stream()).toList();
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
