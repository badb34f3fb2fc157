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

  /**
   * Applies {@code level}, a fraction of this setting's useful range. No cover is ever lowered: a
   * few nights cannot show that the next one needs less.
   */
  HeadstartConfig applyLevel(HeadstartConfig config, double level) {
    AutoscalerConfig autoscaler = config.autoscaler();
    return config.with(
        "autoscaler." + getKey(),
        switch (this) {
          case ALERT_HEDGE -> formatValue(Math.max(autoscaler.alertHedge(), 2 * level));
          case UNWARNED_RISE -> formatValue(Math.max(autoscaler.unwarnedRise(), level));
          case STANDING_HEDGE -> formatValue(Math.max(autoscaler.standingHedge(), 2 * level));
          case MIN_WORKERS ->
              "" + Math.max(autoscaler.minWorkers(), Math.round(level * autoscaler.maxWorkers()));
        });
  }

  private static String formatValue(double value) {
    return Double.toString(Math.round(1000 * value) / 1000.0);
  }
}
