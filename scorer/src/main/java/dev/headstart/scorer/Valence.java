package dev.headstart.scorer;

/**
 * The sentiment terms of one text.
 *
 * @param positive the sum of the positive valences
 * @param negative the sum of the magnitudes of the negative valences
 */
public record Valence(float positive, float negative) {
  /** Returns the net sentiment in [-1, 1]. */
  public float getScore() {
    return normalizeSum(positive - negative);
  }

  /** Maps a sum of valences to [-1, 1] with VADER's formula. */
  public static float normalizeSum(double sum) {
    return (float) (sum / Math.sqrt(sum * sum + 15));
  }
}
