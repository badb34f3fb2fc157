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

  private final DetectorParameters.Confirmation parameters;
  private final SignalKind signal;
  private final long minDurationMs;
  private final double warningShare;
  private final double[] shares;
  private final MovingAverage textCount;
  private @Nullable TextFiring firing;
  private int shareIndex;
  private long nearPeakMs;
  private long firingMs;
  private double peakShare;
  private double lowestShare = Double.MAX_VALUE;
  private boolean strong;

  FiringTracker(
      DetectorParameters.Confirmation parameters,
      SignalKind signal,
      long minDurationMs,
      double warningShare) {
    this.parameters = parameters;
    this.signal = signal;
    this.minDurationMs = minDurationMs;
    this.warningShare = warningShare;
    shares = new double[parameters.shareIntervals()];
    textCount = new MovingAverage(parameters.shareIntervals());
  }

  /**
   * Adds one interval.
   *
   * @param strongShare a share that makes the rest of the firing strong; if 0, duration confirms
   */
  void addInterval(
      double strength, double share, double strongShare, int addedTextCount, long startMs) {
    shareIndex = (shareIndex + 1) % parameters.shareIntervals();
    shares[shareIndex] = share;
    textCount.addValue(addedTextCount);
    // A signal's duration counts from its first evidence, which in sparse text is long before it
    // fires.
    if (strength
        < (firing == null ? parameters.firstEvidenceStrength() : parameters.releaseStrength())) {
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
    boolean nearPeak = strongShare == 0 || share >= parameters.nearPeakFraction() * peakShare;
    nearPeakMs += nearPeak ? TrafficDigest.INTERVAL_MS : 0;
    double meanShare = 0;
    for (double recentShare : shares) {
      meanShare += recentShare / parameters.shareIntervals();
    }
    double standardError =
        Math.sqrt(strongShare / (1 + parameters.shareIntervals() * textCount.getMean()));
    // Otherwise a weak, long signal would pass at some time by chance.
    strong |= meanShare + (firingMs < parameters.toleranceMs() ? standardError : 0) >= strongShare;
    boolean restarts =
        lowestShare < warningShare
            && meanShare
                >= Math.max(warningShare, lowestShare + parameters.restartRise() * warningShare);
    if (restarts) {
      lowestShare = Double.MAX_VALUE;
    } else if (firingMs >= parameters.toleranceMs()) {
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
