package dev.headstart.core.record;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;

/**
 * The keyed step of scoring. Java's floating-point arithmetic is reproducible, so every replica and
 * every reader derives the same bits from the same scores. Not thread-safe.
 */
public final class KeyState {
  private static final double PREVIOUS_WEIGHT = 0.99;
  private static final double SCORE_WEIGHT = 0.01;

  private long sequence;
  private double score;

  public KeyState(long sequence, double score) {
    this.sequence = sequence;
    this.score = score;
  }

  public static KeyState readFrom(BinaryReader reader) {
    return new KeyState(reader.readLong(), reader.readDouble());
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeLong(sequence);
    writer.writeDouble(score);
  }

  /** Counts one message. NaN, an error, leaves the running score unchanged. */
  public void addScore(float messageScore) {
    sequence++;
    if (!Float.isNaN(messageScore)) {
      score =
          Double.isNaN(score)
              ? messageScore
              : PREVIOUS_WEIGHT * score + SCORE_WEIGHT * messageScore;
    }
  }

  public long getSequence() {
    return sequence;
  }

  /** Returns the running score, or NaN if no message of the key has had a score. */
  public double getScore() {
    return score;
  }
}
