package dev.headstart.autoscaler.feedback;

import dev.headstart.core.config.AutoscalerConfig;

/**
 * The measurements that replace configured expectations.
 *
 * @param workerRate mean messages per second of one worker
 * @param resumeFailureShare fraction of resumes after which the worker never scored
 * @param rampMs shortest time from a burst's onset to the ceiling
 */
public record LearnedValues(
    double workerRate, long coldStartMs, long resumeMs, double resumeFailureShare, long rampMs) {
  /** Returns the values to use before anything is measured. */
  public static LearnedValues fromConfig(AutoscalerConfig config) {
    return new LearnedValues(
        config.workerRate().perSecond(),
        config.coldStart().toMillis(),
        config.resume().toMillis(),
        0,
        config.minRamp().toMillis());
  }
}
