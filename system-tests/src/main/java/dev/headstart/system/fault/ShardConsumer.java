package dev.headstart.system.fault;

import java.io.IOException;
import java.io.InputStream;

/**
 * Reads one shard, and resumes from its next offset after any failure. One thread uses it, once.
 */
final class ShardConsumer {
  private static final long RETRY_DELAY_MS = 20;

  private final BrokerPool brokers;
  private final RunClock clock;
  private final ShardOutput output;
  private final byte[] buffer = new byte[256 * 1024];
  private final ShardLag lag = new ShardLag();
  private long nextIndex;
  private long endIndex = Long.MAX_VALUE;
  private int failureCount;

  private interface LineHandler {
    void handleLine(int start, int length) throws InterruptedException;
  }

  ShardConsumer(BrokerPool brokers, RunClock clock, ShardOutput output) {
    this.brokers = brokers;
    this.clock = clock;
    this.output = output;
  }

  /**
   * Supplies the shard's end offset, from any thread, so that this consumer leaves a slow broker.
   */
  void addEndOffset(long offset) {
    lag.addEndOffset(offset, clock.getNowMs());
  }

  /** Reads as the first consumer, until the thread is interrupted. */
  void followOutput() throws InterruptedException {
    readLines(
        output.getShard(),
        true,
        (start, length) -> output.appendLine(buffer, start, length, clock.getNowMs()));
  }

  /**
   * Reads each record {@code lagMs} after the first consumer, until the thread is interrupted. What
   * was read just before a fault is therefore read again after it.
   */
  void compareOutputWithLag(long lagMs) throws InterruptedException {
    readLines(
        output.getShard() + 1,
        true,
        (start, length) -> {
          while (nextIndex >= output.getRecordCount()) {
            Thread.sleep(RETRY_DELAY_MS);
          }
          clock.sleepUntil(output.getArrivalMs(nextIndex) + lagMs);
          output.compareLine(nextIndex, buffer, start, length);
        });
  }

  /** Reads the last {@code recordCount} records again, from {@code broker} alone. */
  void rereadOutput(int broker, long recordCount) throws InterruptedException {
    endIndex = output.getRecordCount();
    nextIndex = Math.max(0, endIndex - recordCount);
    readLines(
        broker, false, (start, length) -> output.compareLine(nextIndex, buffer, start, length));
  }

  private void readLines(int firstBroker, boolean failover, LineHandler handler)
      throws InterruptedException {
    int broker = firstBroker % brokers.getBrokerCount();
    while (nextIndex < endIndex) {
      long offset = output.getOffset(nextIndex);
      String path =
          "/v1/scores?shard=" + output.getShard() + "&from=" + output.getShard() + ":" + offset;
      try (BrokerPool.ResponseStream stream =
          brokers.openStream(broker, path, BrokerPool.getTimeoutMs(failureCount))) {
        if (stream.status() == 200) {
          splitLines(stream.body(), handler);
        } else if (stream.status() == 400) {
          output.addRejectedOffset(broker, offset);
        } else if (stream.status() == 410) {
          throw new IllegalStateException("broker " + broker + " answered 410 to " + path);
        }
      } catch (IOException e) {
        failureCount++;
        lag.resetWindow();
      }
      Thread.sleep(RETRY_DELAY_MS);
      if (failover) {
        broker = brokers.chooseBroker(broker + 1);
      }
    }
  }

  private void splitLines(InputStream input, LineHandler handler)
      throws IOException, InterruptedException {
    int pendingLength = 0;
    while (nextIndex < endIndex && !Thread.currentThread().isInterrupted()) {
      int readCount = input.read(buffer, pendingLength, buffer.length - pendingLength);
      if (readCount <= 0) {
        return;
      }
      failureCount = 0;
      int limit = pendingLength + readCount;
      int lineStart = 0;
      for (int index = pendingLength; index < limit && nextIndex < endIndex; index++) {
        if (buffer[index] == '\n') {
          if (index > lineStart) {
            handler.handleLine(lineStart, index - lineStart);
            nextIndex++;
          }
          lineStart = index + 1;
        }
      }
      pendingLength = limit - lineStart;
      System.arraycopy(buffer, lineStart, buffer, 0, pendingLength);
      if (lag.checkPosition(output.getOffset(nextIndex), clock.getNowMs())) {
        return;
      }
    }
  }
}
