package dev.headstart.core.record;

/**
 * The keyed step of scoring. Java's floating-point arithmetic is reproducible, so every replica and
 * every reader derives the same bits from the same scores. Not thread-safe.
 */
public final class KeyState {
  private static final double MIN_SCORE_WEIGHT = 0.01;

  private long sequence;
  private double score;

  public KeyState(long sequence, double score) {
    this.sequence = sequence;
    this.score = score;
  }

  void reset(long sequence, double score) {
    this.sequence = sequence;
    this.score = score;
  }

  /**
   * Counts one message. The running score is the mean of the first 100. NaN, an error, leaves the
   * running score unchanged, so it counts in that mean with the running score of its time.
   */
  public void addScore(float messageScore) {
    sequence++;
    if (!Float.isNaN(messageScore)) {
      double weight = Math.max(MIN_SCORE_WEIGHT, 1.0 / sequence);
      score = Double.isNaN(score) ? messageScore : score + weight * (messageScore - score);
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
