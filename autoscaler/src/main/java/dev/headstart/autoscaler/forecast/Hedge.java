package dev.headstart.autoscaler.forecast;

/**
 * Sizes the hot capacity that bridges a burst's onset until the warm pool has resumed.
 *
 * <p>The design ramp is {@code load + (ceiling - load) * (1 - (1 - t/ramp)^2)}, which rises fastest
 * at its onset. The hedge is the least capacity at which no message waits longer than {@code
 * maxWait} before the rest of the fleet arrives. Matching the ramp's rate at that moment instead
 * would need the whole fleet; queueing within the deadline needs about 60% of it.
 */
public final class Hedge {
  private static final double ONSET_DETECTION_SECONDS = 0.6;
  private static final int BISECTION_STEP_COUNT = 16;

  private Hedge() {}

  /** Returns the capacity to hold above {@code load}, in messages per second. */
  public static double computeCapacity(
      double load, double ceiling, long rampMs, long resumeMs, long maxWaitMs) {
    double range = Math.max(0, ceiling - load);
    double ramp = rampMs / 1000.0;
    double maxWait = maxWaitMs / 1000.0;
    // Messages that arrive after this time are scored by the resumed workers.
    double lastArrival = resumeMs / 1000.0 + ONSET_DETECTION_SECONDS - maxWait;
    double low = 0;
    double high = 1;
    for (int step = 0; step < BISECTION_STEP_COUNT; step++) {
      double fraction = (low + high) / 2;
      double saturation = Math.min(lastArrival, ramp * (1 - Math.sqrt(1 - fraction)));
      double backlog =
          range
              * (integrateRamp(lastArrival, ramp)
                  - integrateRamp(saturation, ramp)
                  - fraction * (lastArrival - saturation));
      if (backlog > (load + fraction * range) * maxWait) {
        low = fraction;
      } else {
        high = fraction;
      }
    }
    return low * range;
  }

  private static double integrateRamp(double time, double ramp) {
    double remaining = Math.max(0, 1 - time / ramp);
    return time - ramp / 3 * (1 - remaining * remaining * remaining);
  }
}
