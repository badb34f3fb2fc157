package dev.headstart.autoscaler.forecast;

import dev.headstart.autoscaler.signal.SignalKind;
import dev.headstart.core.config.SignalsConfig;
import java.time.Duration;

/**
 * A warning whose burst may still come. Not thread-safe.
 *
 * <p>Every warning is hedged at once, because there is no time to wait. A confirmed text signal
 * keeps its hedge after it stops firing. A weak one fires intermittently, and so keeps it for
 * almost as long as it has fired.
 */
final class OpenWarning {
  // A resume takes this long anyway, so an earlier verdict would save nothing.
  private static final long MIN_ACTIVE_MS = 6000;

  Warning warning;
  boolean confirmed;
  boolean followedByBurst;
  long lastFiringMs;

  OpenWarning(Warning warning, boolean confirmed, long nowMs) {
    this.warning = warning;
    this.confirmed = confirmed;
    this.lastFiringMs = nowMs;
  }

  boolean isEvent() {
    return warning.signal() == SignalKind.EVENT;
  }

  /** Returns whether the warning is hedged at {@code timeMs}. */
  boolean isActive(SignalsConfig config, long timeMs) {
    long maxSilenceMs = config.maxSilence().map(Duration::toMillis).orElse(Long.MAX_VALUE);
    if (!confirmed) {
      long firingMs = lastFiringMs - warning.startMs();
      maxSilenceMs = Math.min(maxSilenceMs, Math.max(0, firingMs - MIN_ACTIVE_MS / 2));
    }
    return isEvent()
        || timeMs - warning.startMs() < MIN_ACTIVE_MS
        || timeMs - lastFiringMs <= maxSilenceMs;
  }
}
