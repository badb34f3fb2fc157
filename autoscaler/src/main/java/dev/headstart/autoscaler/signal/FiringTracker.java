package dev.headstart.autoscaler.signal;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Turns one detector's output into firings, with hysteresis. Not thread-safe.
 *
 * <p>A firing is confirmed once it has been near its own peak for {@code min_warning_duration}, and
 * its share over 5 s may be a strong one. One duration above a fixed share cannot do both: a large,
 * brief signal stays above that share for as long as a small, real one.
 *
 * <p>Drifting topics can keep a test firing for minutes. A firing that rises from a weak share to a
 * warning's starts anew, so that the warning gets its own lifetime.
 */
final class FiringTracker {
  static final double RELEASE_STRENGTH = 0.5;
  private static final double FIRST_EVIDENCE_STRENGTH = 0.2;
  private static final double NEAR_PEAK_FRACTION = 0.55;
  private static final int SHARE_INTERVALS = 20;
  private static final long TOLERANCE_MS = 8000;
  // A smaller rise may be the sampling noise of a steady topic.
  private static final double RESTART_RISE_OF_WARNING_SHARE = 0.75;

  private final SignalKind signal;
  private final long minDurationMs;
  private final double warningShare;
  private final double[] shares = new double[SHARE_INTERVALS];
  private final MovingAverage textCount = new MovingAverage(SHARE_INTERVALS);
  private @Nullable TextFiring firing;
  private int shareIndex;
  private long nearPeakMs;
  private long firingMs;
  private double peakShare;
  private double lowestShare = Double.MAX_VALUE;
  private boolean strong;

  FiringTracker(SignalKind signal, long minDurationMs, double warningShare) {
    this.signal = signal;
    this.minDurationMs = minDurationMs;
    this.warningShare = warningShare;
  }

  /**
   * Adds one interval.
   *
   * @param strongShare a share that makes the rest of the firing strong; if 0, duration confirms
   */
  void addInterval(
      double strength, double share, double strongShare, int addedTextCount, long startMs) {
    shareIndex = (shareIndex + 1) % SHARE_INTERVALS;
    shares[shareIndex] = share;
    textCount.addValue(addedTextCount);
    // A signal's duration counts from its first evidence, which in sparse text is long before it
    // fires.
    if (strength < (firing == null ? FIRST_EVIDENCE_STRENGTH : RELEASE_STRENGTH)) {
      // Brief firings in quick succession add up.
      nearPeakMs =
          firing != null && firing.confirmed()
              ? 0
              : Math.max(0, Math.min(nearPeakMs, minDurationMs) - TrafficDigest.INTERVAL_MS / 4);
      firing = null;
      peakShare = 0;
      lowestShare = Double.MAX_VALUE;
      firingMs = 0;
      strong = false;
      return;
    }
    peakShare = Math.max(peakShare, share);
    boolean nearPeak = strongShare == 0 || share >= NEAR_PEAK_FRACTION * peakShare;
    nearPeakMs += nearPeak ? TrafficDigest.INTERVAL_MS : 0;
    double meanShare = 0;
    for (double recentShare : shares) {
      meanShare += recentShare / SHARE_INTERVALS;
    }
    double standardError = Math.sqrt(strongShare / (1 + SHARE_INTERVALS * textCount.getMean()));
    // Otherwise a weak, long signal would pass at some time by chance.
    strong |= meanShare + (firingMs < TOLERANCE_MS ? standardError : 0) >= strongShare;
    boolean restarts =
        lowestShare < warningShare
            && meanShare
                >= Math.max(
                    warningShare, lowestShare + RESTART_RISE_OF_WARNING_SHARE * warningShare);
    if (restarts) {
      lowestShare = Double.MAX_VALUE;
    } else if (firingMs >= TOLERANCE_MS) {
      lowestShare = Math.min(lowestShare, meanShare);
    }
    if (firing != null || strength >= 1) {
      firingMs += TrafficDigest.INTERVAL_MS;
      firing =
          new TextFiring(
              signal,
              firing == null || restarts ? startMs : firing.startMs(),
              strong && nearPeakMs >= minDurationMs);
    }
  }

  Optional<TextFiring> getFiring() {
    return Optional.ofNullable(firing);
  }
}
