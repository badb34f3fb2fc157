package dev.headstart.autoscaler.forecast;

import dev.headstart.autoscaler.signal.SignalKind;
import dev.headstart.autoscaler.signal.TextFiring;
import dev.headstart.core.config.SignalsConfig;
import java.time.Duration;

/**
 * A warning whose burst may still come. Not thread-safe.
 *
 * <p>Every warning is hedged at once, because there is no time to wait. A text signal keeps its
 * hedge after it stops firing only if the firing was confirmed.
 */
final class OpenWarning {
  // A resume takes this long anyway, so an earlier verdict would save nothing.
  private static final long MIN_ACTIVE_MS = 6000;

  private final SignalsConfig config;
  private Warning warning;
  private boolean confirmed;
  private long lastFiringMs;

  OpenWarning(Warning warning, boolean confirmed, SignalsConfig config, long nowMs) {
    this.warning = warning;
    this.confirmed = confirmed;
    this.config = config;
    this.lastFiringMs = nowMs;
  }

  boolean isOpenedBy(TextFiring firing) {
    return firing.signal() == warning.signal() && firing.startMs() == warning.startMs();
  }

  /** Records that this warning's text signal still fires. */
  void addFiring(TextFiring firing, long nowMs) {
    renewAt(firing.renewedMs());
    confirmed |= firing.confirmed();
    lastFiringMs = nowMs;
  }

  /** Returns whether the warning is hedged. */
  boolean isActive(long nowMs) {
    if (warning.signal() == SignalKind.EVENT || nowMs - warning.startMs() < MIN_ACTIVE_MS) {
      return true;
    }
    long silenceMs = nowMs - lastFiringMs;
    return confirmed
        ? silenceMs <= config.maxSilence().map(Duration::toMillis).orElse(Long.MAX_VALUE)
        : silenceMs <= 0;
  }

  void renewAt(long nowMs) {
    warning = warning.renewAt(nowMs);
  }

  Warning getWarning() {
    return warning;
  }
}
