package dev.headstart.simulator.calibration;

import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.HeadstartConfig;
import java.util.Locale;

/** A setting that buys safety with hot capacity. Each has the name of its configuration key. */
enum Cover {
  ALERT_HEDGE,
  UNWARNED_RISE,
  STANDING_HEDGE,
  MIN_WORKERS;

  String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Applies {@code level}, a fraction of this setting's useful range. Configured floors remain. */
  HeadstartConfig applyLevel(HeadstartConfig config, double level) {
    AutoscalerConfig autoscaler = config.autoscaler();
    String key = "autoscaler." + getKey();
    HeadstartConfig fixedCoverOnly = config.with("autoscaler.unwarned_rise", "0");
    return switch (this) {
      case ALERT_HEDGE ->
          config.with(key, formatValue(Math.max(autoscaler.alertHedge(), 2 * level)));
      case UNWARNED_RISE -> config.with(key, formatValue(level));
      case STANDING_HEDGE ->
          fixedCoverOnly.with(key, formatValue(Math.max(autoscaler.standingHedge(), 2 * level)));
      case MIN_WORKERS ->
          fixedCoverOnly.with(
              key,
              "" + Math.max(autoscaler.minWorkers(), Math.round(level * autoscaler.maxWorkers())));
    };
  }

  private static String formatValue(double value) {
    return Double.toString(Math.round(1000 * value) / 1000.0);
  }
}
