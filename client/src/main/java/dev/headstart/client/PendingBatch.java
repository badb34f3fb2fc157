package dev.headstart.client;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Consecutive lines of a {@link Producer}: its queue, or one request. Not thread-safe. */
final class PendingBatch {
  /**
   * A line that has its own {@code acknowledgement} can be rejected without the others.
   *
   * @param index the count of lines that the producer queued before this one
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Line(long index, byte[] json, @Nullable CompletableFuture<Void> acknowledgement) {}

  private final Deque<Line> lines = new ArrayDeque<>();
  private int byteCount;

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

  boolean hasLineBefore(long index) {
    return !lines.isEmpty() && lines.getFirst().index() < index;
  }

  /** Returns the first lines, through the one that reaches either limit. */
  PendingBatch copyPrefix(int lineLimit, int byteLimit) {
    PendingBatch prefix = new PendingBatch();
    for (Line line : lines) {
      if (prefix.getLineCount() >= lineLimit || prefix.byteCount >= byteLimit) {
        break;
      }
      prefix.addLine(line);
    }
    return prefix;
  }

  PendingBatch removePrefix(int lineCount) {
    PendingBatch prefix = new PendingBatch();
    while (prefix.getLineCount() < lineCount) {
      prefix.addLine(lines.removeFirst());
    }
    byteCount -= prefix.byteCount;
    return prefix;
  }

  byte[] encodeBody() {
    ByteBuffer body = ByteBuffer.allocate(byteCount);
    lines.forEach(line -> body.put(line.json()).put((byte) '\n'));
    return body.array();
  }

  /** Removes and returns those of {@code lineNumbers}, from 1, that have an acknowledgement. */
  PendingBatch removeLines(Set<Integer> lineNumbers) {
    PendingBatch removed = new PendingBatch();
    int lineNumber = 0;
    for (Line line : removePrefix(lines.size()).lines) {
      lineNumber++;
      boolean isRemoved = line.acknowledgement() != null && lineNumbers.contains(lineNumber);
      (isRemoved ? removed : this).addLine(line);
    }
    return removed;
  }

  void acknowledgeLines() {
    streamAcknowledgements().forEach(acknowledgement -> acknowledgement.complete(null));
  }

  void failLines(IOException cause) {
    streamAcknowledgements()
        .forEach(acknowledgement -> acknowledgement.completeExceptionally(cause));
  }

  private Stream<CompletableFuture<Void>> streamAcknowledgements() {
    return lines.stream().map(Line::acknowledgement).filter(Objects::nonNull);
  }
}
