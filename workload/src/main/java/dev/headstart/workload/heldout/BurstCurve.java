package dev.headstart.workload.heldout;

/**
 * The messages that a burst adds to its match. The ramp is a Kumaraswamy distribution function,
 * which is linear if both exponents are 1; the decay is exponential.
 *
 * @param amplitude the added messages per second at {@code peakMs}, before noise
 * @param variant selects the hot key and the most frequent phrases
 */
record BurstCurve(
    long onsetMs,
    long peakMs,
    double amplitude,
    double onsetExponent,
    double peakExponent,
    double halfLifeMs,
    double hotKeyShare,
    PhraseSet phraseSet,
    int variant) {
  double getRate(long timeMs) {
    if (timeMs <= onsetMs || timeMs - peakMs > 14 * halfLifeMs) {
      return 0;
    }
    if (timeMs >= peakMs) {
      return amplitude * Math.pow(0.5, (timeMs - peakMs) / halfLifeMs);
    }
    double progress = (double) (timeMs - onsetMs) / (peakMs - onsetMs);
    return amplitude * (1 - Math.pow(1 - Math.pow(progress, onsetExponent), peakExponent));
  }
}
