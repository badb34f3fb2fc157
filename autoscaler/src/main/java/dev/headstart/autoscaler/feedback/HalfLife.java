package dev.headstart.autoscaler.feedback;

import java.time.Duration;

/** How fast a learned value returns to its configured one, in wall-clock time. */
enum HalfLife {
  /** For what an incident teaches, such as an outage or a backfill. */
  INCIDENT(Duration.ofHours(1)),
  /** For what the audience teaches, which lasts from one match to the next. */
  SEASON(Duration.ofDays(28));

  private final long durationMs;

  HalfLife(Duration duration) {
    durationMs = duration.toMillis();
  }

  double decayValue(double value, double configuredValue, long elapsedMs) {
    return configuredValue
        + (value - configuredValue) * StrictMath.pow(0.5, (double) elapsedMs / durationMs);
  }
}
