package dev.headstart.cli.client;

import dev.headstart.client.Producer;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.codec.ByteSearch;
import dev.headstart.core.io.UserFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Queue;

/** Splits the input of {@code produce} at line feeds, without decoding it. Not thread-safe. */
final class LineInput {
  /** A byte order mark and a carriage return do not count towards a line's size. */
  private static final int MAX_LINE_OVERHEAD_BYTES = 4;

  private final InputStream input;
  private final String name;
  private final long firstLine;
  private final byte[] chunk = new byte[1 << 16];
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();

  /** Lines that {@link #iterateLines} has read, but not returned. */
  private final Queue<byte[]> bufferedLines = new ArrayDeque<>();

  private long lineNumber = 1;
  private boolean hasEnded;

  /** Discards the lines before {@code firstLine}, whatever their size. */
  LineInput(InputStream input, String name, long firstLine) {
    this.input = input;
    this.name = name;
    this.firstLine = firstLine;
  }

  boolean hasEnded() {
    return hasEnded && bufferedLines.isEmpty();
  }

  /** Consumes single lines. {@link #readLines} continues after the last one. */
  Iterator<byte[]> iterateLines() {
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        while (bufferedLines.isEmpty() && !hasEnded) {
          bufferedLines.addAll(readLines());
        }
        return !bufferedLines.isEmpty();
      }

      @Override
      public byte[] next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        return bufferedLines.remove();
      }
    };
  }

  /** Returns the lines that one read completes, without their line feeds. */
  List<byte[]> readLines() {
    if (!bufferedLines.isEmpty()) {
      List<byte[]> lines = List.copyOf(bufferedLines);
      bufferedLines.clear();
      return lines;
    }
    if (line.size() > Producer.MAX_LINE_BYTES + MAX_LINE_OVERHEAD_BYTES) {
      throw new InvalidInputException(
          name + ", line " + lineNumber + ": longer than 1 MiB; expected one JSON object per line");
    }
    int count = readChunk();
    if (count < 0) {
      hasEnded = true;
      return line.size() > 0 ? List.of(line.toByteArray()) : List.of();
    }
    List<byte[]> lines = new ArrayList<>();
    int start = 0;
    for (int end; (end = ByteSearch.findNewline(chunk, start, count)) < count; start = end + 1) {
      if (lineNumber++ >= firstLine) {
        line.write(chunk, start, end - start);
        lines.add(line.toByteArray());
        line.reset();
      }
    }
    if (lineNumber >= firstLine) {
      line.write(chunk, start, count - start);
    }
    return lines;
  }

  private int readChunk() {
    try {
      return input.read(chunk);
    } catch (IOException e) {
      throw UserFiles.createReadError(Path.of(name), e);
    }
  }
}
