package dev.headstart.autoscaler.forecast;

import dev.headstart.autoscaler.signal.SignalKind;
import dev.headstart.autoscaler.signal.SignalReading;
import dev.headstart.core.config.SignalsConfig;
import java.time.Duration;

/**
 * A warning whose burst may still come, with the evidence that it is not harmless. Not thread-safe.
 *
 * <p>Every warning is hedged at once, because there is no time to wait. A text signal keeps its
 * hedge after it stops firing only if it was strong for {@code min_warning_duration}.
 */
final class OpenWarning {
  // A resume takes this long anyway, so an earlier verdict would save nothing.
  private static final long MIN_ACTIVE_MS = 6000;

  // Evidence grows from none to its full rate within this fraction either side of warning_share.
  private static final double SHARE_TOLERANCE = 0.2;
  private static final double STRONG_SENTIMENT_STRENGTH = 1.25;
  private static final double REPEATED_TEXT_FRACTION = 0.3;
  private static final double REPEATED_TEXT_DISCOUNT = 4;

  private final SignalsConfig config;
  private Warning warning;
  private boolean credible;
  private double evidenceMs;
  private long lastFiringMs;

  OpenWarning(Warning warning, boolean credible, SignalsConfig config, long nowMs) {
    this.warning = warning;
    this.credible = credible;
    this.config = config;
    this.lastFiringMs = nowMs;
  }

  /** Adds a reading that was taken while this warning's text signal fires. */
  void addEvidence(SignalReading reading, long nowMs) {
    double weight =
        Math.min(
            1,
            (reading.keywordShare() / config.warningShare() - 1 + SHARE_TOLERANCE)
                / (2 * SHARE_TOLERANCE));
    if (warning.signal() == SignalKind.SENTIMENT) {
      weight = reading.sentimentStrength() >= STRONG_SENTIMENT_STRENGTH ? 1 : 0;
    }
    if (weight > 0
        && reading.repeatedShare()
            > REPEATED_TEXT_FRACTION * Math.max(reading.keywordShare(), config.warningShare())) {
      weight /= REPEATED_TEXT_DISCOUNT;
    }
    evidenceMs = Math.max(0, evidenceMs + weight * (nowMs - lastFiringMs));
    credible |=
        evidenceMs >= config.minWarningDuration().toMillis()
            || reading.textQuality() != SignalReading.TextQuality.MEASURABLE;
    lastFiringMs = nowMs;
  }

  /** Returns whether the warning is hedged. */
  boolean isActive(long nowMs) {
    if (warning.signal() == SignalKind.EVENT || nowMs - warning.startMs() < MIN_ACTIVE_MS) {
      return true;
    }
    long silenceMs = nowMs - lastFiringMs;
    return credible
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
