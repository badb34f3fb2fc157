package dev.headstart.client;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedList;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive lines of a {@link Producer}: its queue, or one request. A method that runs out of
 * memory leaves the lines unchanged, so that no future is lost. Not thread-safe.
 */
@SuppressWarnings("JdkObsolete") // An ArrayDeque that fails to grow loses its elements.
final class PendingBatch {
  /**
   * A line that has its own {@code acknowledgement} can be rejected without the others.
   *
   * @param index the count of lines that the producer queued before this one
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Line(long index, byte[] json, @Nullable CompletableFuture<Void> acknowledgement) {}

  private Deque<Line> lines = new LinkedList<>();

  /** In a result of {@link #removeLines}, each line's number in its former batch, by its index. */
  private final Map<Long, Integer> formerLineNumbers = new HashMap<>();

  private int byteCount;
  private boolean isPartOfQueue;

  void addLine(Line line) {
    lines.add(line);
    byteCount += line.json().length + 1;
  }

  int getLineCount() {
    return lines.size();
  }

  int getByteCount() {
    return byteCount;
  }

  int countLinesBefore(long index) {
    return (int) lines.stream().takeWhile(line -> line.index() < index).count();
  }

  /** Returns the index after the last line, which must exist. */
  long getEndIndex() {
    return lines.getLast().index() + 1;
  }

  boolean hasLineBefore(long index) {
    return !lines.isEmpty() && lines.getFirst().index() < index;
  }

  /** Returns whether a limit of {@link #copyPrefix} has kept later lines out of this batch. */
  boolean isPartOfQueue() {
    return isPartOfQueue;
  }

  /** Returns the first line, and the following ones that fit both limits. */
  PendingBatch copyPrefix(int lineLimit, int byteLimit) {
    PendingBatch prefix = new PendingBatch();
    for (Line line : lines) {
      if (prefix.getLineCount() >= lineLimit
          || (prefix.getLineCount() > 0 && prefix.byteCount + line.json().length >= byteLimit)) {
        prefix.isPartOfQueue = true;
        break;
      }
      prefix.addLine(line);
    }
    return prefix;
  }

  void truncateLines(int lineCount) {
    while (lines.size() > lineCount) {
      byteCount -= lines.removeLast().json().length + 1;
    }
  }

  /** Removes the lines of {@code prefix}, a result of {@link #copyPrefix}. */
  void removePrefix(PendingBatch prefix) {
    for (int count = 0; count < prefix.getLineCount(); count++) {
      lines.removeFirst();
    }
    byteCount -= prefix.byteCount;
  }

  byte[] encodeBody() {
    ByteBuffer body = ByteBuffer.allocate(byteCount);
    lines.forEach(line -> body.put(line.json()).put((byte) '\n'));
    return body.array();
  }

  /** Removes and returns those of {@code lineNumbers}, from 1, that have an acknowledgement. */
  PendingBatch removeLines(Set<Integer> lineNumbers) {
    PendingBatch removed = new PendingBatch();
    PendingBatch kept = new PendingBatch();
    int lineNumber = 0;
    for (Line line : lines) {
      lineNumber++;
      boolean isRemoved = line.acknowledgement() != null && lineNumbers.contains(lineNumber);
      (isRemoved ? removed : kept).addLine(line);
      if (isRemoved) {
        removed.formerLineNumbers.put(line.index(), lineNumber);
      }
    }
    lines = kept.lines;
    byteCount = kept.byteCount;
    return removed;
  }

  void acknowledgeLines() {
    streamAcknowledgements().forEach(acknowledgement -> acknowledgement.complete(null));
  }

  void failLines(IOException cause) {
    for (Line line : lines) {
      Integer lineNumber = formerLineNumbers.get(line.index());
      if (line.acknowledgement() != null) {
        line.acknowledgement()
            .completeExceptionally(
                lineNumber != null && cause instanceof RequestRejectedException rejection
                    ? rejection.selectLine(lineNumber)
                    : cause);
      }
    }
  }

  private Stream<CompletableFuture<Void>> streamAcknowledgements() {
    return lines.stream().map(Line::acknowledgement).filter(Objects::nonNull);
  }
}
