package dev.headstart.autoscaler.plan;

/**
 * An upper bound of a burst's rate: {@code min(peakRate, load + amplitude * x * (2 - x))}, where
 * {@code x} is the elapsed fraction of {@code rampMs}. It rises fastest at its onset, at twice the
 * linear slope, and never decays. Rates are in messages per second.
 */
record DesignBurst(double load, double amplitude, double peakRate, long rampMs) {
  double getRate(long ageMs) {
    double progress = Math.min(1, (double) ageMs / rampMs);
    return Math.min(peakRate, load + amplitude * progress * (2 - progress));
  }

  double getMaxRate() {
    return getRate(rampMs);
  }
}
