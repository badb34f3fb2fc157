package dev.headstart.autoscaler.forecast;

import dev.headstart.autoscaler.signal.SignalKind;
import dev.headstart.autoscaler.signal.SignalReading;
import dev.headstart.core.config.SignalsConfig;
import java.time.Duration;

/**
 * A warning whose burst may still come, with the evidence that it is not harmless. Not thread-safe.
 *
 * <p>Every warning is hedged at once, because there is no time to wait. A learned model decides
 * whether a text signal keeps its hedge.
 */
final class OpenWarning {
  private final SignalsConfig config;
  private Warning warning;
  private boolean credible;
  private final LearnedWarningModel model = new LearnedWarningModel();
  private long lastFiringMs;

  OpenWarning(Warning warning, boolean credible, SignalsConfig config, long nowMs) {
    this.warning = warning;
    this.credible = credible;
    this.config = config;
    this.lastFiringMs = nowMs;
  }

  /** Adds a reading that was taken while this warning's text signal fires. */
  void addEvidence(SignalReading reading, long nowMs) {
    credible |= reading.textQuality() != SignalReading.TextQuality.MEASURABLE;
    lastFiringMs = nowMs;
  }

  /** Returns whether the warning is hedged. */
  boolean isActive(long nowMs) {
    if (warning.signal() == SignalKind.EVENT) {
      return credible;
    }
    if (!model.isDecided()) {
      return true;
    }
    long silenceMs = nowMs - lastFiringMs;
    return credible
        && silenceMs <= config.maxSilence().map(Duration::toMillis).orElse(Long.MAX_VALUE);
  }

  void addReading(SignalReading reading) {
    model.addReading(reading);
    credible |=
        warning.signal() != SignalKind.EVENT && model.isDecided() && model.predictsWarning();
  }

  void renewAt(long nowMs) {
    warning = warning.renewAt(nowMs);
  }

  Warning getWarning() {
    return warning;
  }
}
