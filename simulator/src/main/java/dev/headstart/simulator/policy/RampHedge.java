package dev.headstart.simulator.policy;

/**
 * Sizes the hot capacity that bridges a burst's onset until the warm pool has resumed.
 *
 * <p>The design ramp is {@code min(ceiling, load + (ceiling - baseline) * (1 - (1 - t/ramp)^2))},
 * which rises fastest at its onset and adds to any burst that is still decaying. The hedge is the
 * least capacity at which no message waits longer than {@code maxWait} before the rest of the fleet
 * arrives. Matching the ramp's rate at that moment instead would need the whole fleet; queueing
 * within the deadline needs about two thirds of it.
 */
final class RampHedge {
  private static final double ONSET_DETECTION_SECONDS = 0.6;
  private static final int BISECTION_STEP_COUNT = 16;

  /**
   * The rates between which a burst may rise, in messages per second.
   *
   * @param baseline the part of {@code load} that belongs to no burst
   */
  record Levels(double baseline, double load, double ceiling) {}

  private RampHedge() {}

  /** Returns the capacity to hold above the load, in messages per second. */
  static double computeCapacity(Levels levels, long rampMs, long resumeMs, long maxWaitMs) {
    double load = levels.load();
    if (load >= levels.ceiling()) {
      return 0;
    }
    double range = levels.ceiling() - Math.min(load, levels.baseline());
    double maxFraction = (levels.ceiling() - load) / range;
    double ramp = rampMs / 1000.0;
    double maxWait = maxWaitMs / 1000.0;
    // Messages that arrive after this time are scored by the resumed workers.
    double lastArrival = resumeMs / 1000.0 + ONSET_DETECTION_SECONDS - maxWait;
    double clipped = Math.min(lastArrival, ramp * (1 - Math.sqrt(1 - maxFraction)));
    double arrivals = integrateRamp(clipped, ramp) + maxFraction * (lastArrival - clipped);
    double low = 0;
    double high = maxFraction;
    for (int step = 0; step < BISECTION_STEP_COUNT; step++) {
      double fraction = (low + high) / 2;
      double saturation = Math.min(lastArrival, ramp * (1 - Math.sqrt(1 - fraction)));
      double backlog =
          range
              * (arrivals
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
