package dev.headstart.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.codec.ByteSearch;
import dev.headstart.core.codec.Sha256;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.Arrays;

/**
 * Makes the batches of one input identify themselves, so that the brokers' record of the latest one
 * is all that another process needs to continue. Not thread-safe.
 *
 * <p>A sequence is 1,000 times the number of the batch's first line, plus the count of cancelled
 * batches that started there. So two processes compete for the same sequences, and one loses. Each
 * body ends with a blank line, whose spaces and tabs are a checksum of the timeline and of all
 * earlier lines. A broker ignores that line, but accepts a retry only with the same one.
 */
final class LineSequencer {
  private static final int SEQUENCES_PER_LINE = 1000;
  private static final int CHECKSUM_BITS = 64;

  private final MessageDigest digest;
  private long savedLineCount;
  private long lastSequence;

  LineSequencer(String timelineId) {
    digest = Sha256.createDigest();
    digest.update((timelineId + "\n").getBytes(UTF_8));
  }

  /**
   * Returns the count of the lines before the batch with {@code sequence}, or -1 if it has none.
   */
  static long countEarlierLines(long sequence) {
    return sequence / SEQUENCES_PER_LINE - 1;
  }

  long getSavedLineCount() {
    return savedLineCount;
  }

  void setLastSequence(long sequence) {
    lastSequence = sequence;
  }

  long takeSequence() throws IOException {
    lastSequence = Math.max(lastSequence + 1, (savedLineCount + 1) * SEQUENCES_PER_LINE);
    if (countEarlierLines(lastSequence) != savedLineCount) {
      throw new IOException(
          "%d batches from line %d were cancelled, which leaves no sequence for another"
              .formatted(SEQUENCES_PER_LINE, savedLineCount + 1));
    }
    return lastSequence;
  }

  /** Adds the first {@code length} bytes of {@code jsonLines}, whose lines end with line feeds. */
  void addSavedLines(byte[] jsonLines, int length) {
    digest.update(jsonLines, 0, length);
    for (int index = ByteSearch.findNewline(jsonLines, 0, length);
        index < length;
        index = ByteSearch.findNewline(jsonLines, index + 1, length)) {
      savedLineCount++;
    }
  }

  /** Returns the first {@code length} bytes of {@code jsonLines}, and the checksum's line. */
  byte[] appendChecksum(byte[] jsonLines, int length) {
    byte[] checksum;
    try {
      checksum = ((MessageDigest) digest.clone()).digest();
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException("the runtime's SHA-256 cannot be cloned", e);
    }
    byte[] body = Arrays.copyOf(jsonLines, length + CHECKSUM_BITS + 1);
    for (int bit = 0; bit < CHECKSUM_BITS; bit++) {
      body[length + bit] =
          (byte) (((checksum[bit / Byte.SIZE] >> (bit % Byte.SIZE)) & 1) == 0 ? ' ' : '\t');
    }
    body[body.length - 1] = '\n';
    return body;
  }
}
