package dev.headstart.core.legacy;

import java.util.Map;

/** The settings of earlier releases that no longer exist. */
public final class RemovedSettings {
  /** What to do instead, by dotted key. */
  public static final Map<String, String> UPGRADE_STEPS =
      Map.of(
          "autoscaler.signals.min_sentiment_swing",
          "delete it, because min_keyword_share now applies to sentiment too, and divide noise_margin by 3 if you set it",
          "autoscaler.hedge_after_burst",
          "delete it, because warnings are now detected during a burst's reactions");

  private RemovedSettings() {}
}
