package dev.headstart.autoscaler.signal;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Turns one detector's output into firings, with hysteresis. Not thread-safe.
 *
 * <p>A firing is confirmed once it has been near its own peak for {@code min_warning_duration}, and
 * its share over 5 s may be a strong one. One duration above a fixed share cannot do both: a large,
 * brief signal stays above that share for as long as a small, real one.
 */
final class FiringTracker {
  static final double RELEASE_STRENGTH = 0.5;
  private static final double FIRST_EVIDENCE_STRENGTH = 0.2;
  private static final double NEAR_PEAK_FRACTION = 0.55;
  private static final int SHARE_INTERVALS = 20;
  // The model does not recognize every text of a topic.
  private static final double SHARE_TOLERANCE = 0.2;
  private static final long TOLERANCE_MS = 8000;

  private final SignalKind signal;
  private final long minDurationMs;
  private final long maxDurationMs;
  private final double[] shares = new double[SHARE_INTERVALS];
  private final MovingAverage textCount = new MovingAverage(SHARE_INTERVALS);
  private @Nullable TextFiring firing;
  private int shareIndex;
  private long nearPeakMs;
  private double peakShare;
  private boolean strong;

  /** A firing that lasts over {@code maxDurationMs} ends, and another begins. */
  FiringTracker(SignalKind signal, long minDurationMs, long maxDurationMs) {
    this.maxDurationMs = maxDurationMs;
    this.signal = signal;
    this.minDurationMs = minDurationMs;
  }

  /**
   * Adds one interval.
   *
   * @param strongShare a share that makes the rest of the firing strong
   * @param sufficientShare a share that suffices in this interval; if 0, duration alone confirms
   */
  void addInterval(
      double strength,
      double share,
      double strongShare,
      double sufficientShare,
      int addedTextCount,
      long nowMs) {
    shareIndex = (shareIndex + 1) % SHARE_INTERVALS;
    shares[shareIndex] = share;
    textCount.addValue(addedTextCount);
    // A signal's duration counts from its first evidence, which in sparse text is long before it
    // fires.
    if (strength < (firing == null ? FIRST_EVIDENCE_STRENGTH : RELEASE_STRENGTH)
        || (firing != null && firing.confirmed() && nowMs - firing.startMs() > maxDurationMs)) {
      // Brief firings in quick succession add up.
      nearPeakMs =
          firing != null && firing.confirmed()
              ? 0
              : Math.max(0, Math.min(nearPeakMs, minDurationMs) - TrafficDigest.INTERVAL_MS / 4);
      firing = null;
      peakShare = 0;
      strong = false;
      return;
    }
    peakShare = Math.max(peakShare, share);
    boolean nearPeak = sufficientShare == 0 || share >= NEAR_PEAK_FRACTION * peakShare;
    nearPeakMs += nearPeak ? TrafficDigest.INTERVAL_MS : 0;
    double meanShare = 0;
    for (double recentShare : shares) {
      meanShare += recentShare / SHARE_INTERVALS;
    }
    double standardError = Math.sqrt(strongShare / (1 + SHARE_INTERVALS * textCount.getMean()));
    // Otherwise a weak, long signal would pass at some time by chance.
    boolean young = firing == null || nowMs - firing.startMs() < TOLERANCE_MS;
    double tolerance = young ? Math.max(SHARE_TOLERANCE * strongShare, 1.5 * standardError) : 0;
    strong |= meanShare + tolerance >= strongShare;
    if (firing != null || strength >= 1) {
      strong |= nearPeakMs >= minDurationMs && meanShare + tolerance >= sufficientShare;
      long startMs = firing == null ? nowMs : firing.startMs();
      firing = new TextFiring(signal, startMs, strong && nearPeakMs >= minDurationMs);
    }
  }

  Optional<TextFiring> getFiring() {
    return Optional.ofNullable(firing);
  }
}
