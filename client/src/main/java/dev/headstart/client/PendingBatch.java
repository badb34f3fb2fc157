package dev.headstart.client;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The lines that a {@link Producer} sends in one request. Not thread-safe. */
final class PendingBatch {
  /** A line that has its own {@code acknowledgement} can be rejected without the others. */
  @SuppressWarnings("ArrayRecordComponent")
  record Line(byte[] json, @Nullable CompletableFuture<Void> acknowledgement) {}

  private final List<Line> lines = new ArrayList<>();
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

  byte[] encodeBody() {
    ByteBuffer body = ByteBuffer.allocate(byteCount);
    lines.forEach(line -> body.put(line.json()).put((byte) '\n'));
    return body.array();
  }

  /** Removes and returns those of {@code lineNumbers}, from 1, that have an acknowledgement. */
  PendingBatch removeLines(Set<Integer> lineNumbers) {
    List<Line> previousLines = List.copyOf(lines);
    lines.clear();
    byteCount = 0;
    PendingBatch removed = new PendingBatch();
    for (int index = 0; index < previousLines.size(); index++) {
      Line line = previousLines.get(index);
      boolean isRemoved = line.acknowledgement() != null && lineNumbers.contains(index + 1);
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
