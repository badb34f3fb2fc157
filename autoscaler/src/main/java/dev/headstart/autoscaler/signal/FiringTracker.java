package dev.headstart.autoscaler.signal;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Turns one detector's output into firings, with hysteresis. Not thread-safe.
 *
 * <p>A firing is confirmed once it has been near its own peak for {@code min_warning_duration}, and
 * strong for half of that. One duration above a fixed size cannot do both: a large, brief signal
 * stays above that size for as long as a small, real one.
 */
final class FiringTracker {
  private static final double RELEASE_STRENGTH = 0.5;
  // Evidence grows from none to its full rate within this distance either side of a size of 1.
  private static final double SIZE_TOLERANCE = 0.2;
  private static final double NEAR_PEAK_FRACTION = 0.45;
  private static final long MIN_RENEWAL_INTERVAL_MS = 10_000;
  private static final double RENEWAL_RATIO = 1.3;
  private static final double RENEWAL_RISE = 0.7;

  private final SignalKind signal;
  private final long minDurationMs;
  private final MovingAverage smoothedSize = new MovingAverage(10);
  private @Nullable TextFiring firing;
  private double strongMs;
  private double nearPeakMs;
  private double peakSize;
  private double troughSize;

  FiringTracker(SignalKind signal, long minDurationMs) {
    this.signal = signal;
    this.minDurationMs = minDurationMs;
  }

  /**
   * Adds one interval.
   *
   * @param size the signal's size, where 1 is the smallest that is strong
   * @param durationWeight the fraction of this interval that counts towards the duration
   */
  void addInterval(double strength, double size, double durationWeight, long nowMs) {
    smoothedSize.addValue(size);
    if (strength < (firing == null ? 1 : RELEASE_STRENGTH)) {
      firing = null;
      return;
    }
    if (firing == null) {
      firing = new TextFiring(signal, nowMs, nowMs, false);
      strongMs = 0;
      nearPeakMs = 0;
      peakSize = 0;
    }
    boolean rising = nowMs - firing.renewedMs() < MIN_RENEWAL_INTERVAL_MS;
    troughSize = rising ? smoothedSize.getMean() : Math.min(troughSize, smoothedSize.getMean());
    if (smoothedSize.getMean() > RENEWAL_RATIO * troughSize + RENEWAL_RISE) {
      firing = new TextFiring(signal, firing.startMs(), nowMs, firing.confirmed());
    }
    if (addEvidence(size, durationWeight)) {
      confirmFiring();
    }
  }

  /** Confirms the current firing, if there is one. */
  void confirmFiring() {
    if (firing != null && !firing.confirmed()) {
      firing = new TextFiring(signal, firing.startMs(), firing.renewedMs(), true);
    }
  }

  Optional<TextFiring> getFiring() {
    return Optional.ofNullable(firing);
  }

  /** Returns whether the evidence suffices. */
  private boolean addEvidence(double size, double durationWeight) {
    peakSize = Math.max(peakSize, size);
    if (size >= NEAR_PEAK_FRACTION * peakSize) {
      nearPeakMs += durationWeight * TrafficDigest.INTERVAL_MS;
    }
    if (2 * strongMs < minDurationMs) {
      double weight = (size - 1 + SIZE_TOLERANCE) / (2 * SIZE_TOLERANCE);
      strongMs =
          Math.max(0, strongMs + Math.max(-1, Math.min(weight, 1)) * TrafficDigest.INTERVAL_MS);
    }
    return 2 * strongMs >= minDurationMs && nearPeakMs >= minDurationMs;
  }
}
