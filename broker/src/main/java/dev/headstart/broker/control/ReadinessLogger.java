package dev.headstart.broker.control;

import dev.headstart.autoscaler.FleetSizing;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.Readiness;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each readiness reason once it has persisted. Not thread-safe. */
final class ReadinessLogger {
  private static final Logger LOG = LoggerFactory.getLogger(ReadinessLogger.class);

  /** Start-up and failover cause short-lived reasons, which are not logged. */
  private static final int SECONDS_BEFORE_LOGGING = 10;

  /** Measured values in a message vary, so reasons are told apart by their code and their count. */
  private record Condition(Readiness.Code code, int reasonCount) {}

  private Map<Condition, Integer> ageSecondsByCondition = Map.of();

  /** Must be called once per second. */
  void logPersistentReasons(Readiness readiness) {
    Map<Condition, Integer> ages = new HashMap<>();
    readiness.reasons().stream()
        .collect(Collectors.groupingBy(Readiness.Reason::code, TreeMap::new, Collectors.toList()))
        .forEach(
            (code, reasons) -> {
              Condition condition = new Condition(code, reasons.size());
              int ageSeconds = ageSecondsByCondition.getOrDefault(condition, 0) + 1;
              ages.put(condition, ageSeconds);
              if (ageSeconds == SECONDS_BEFORE_LOGGING) {
                LOG.warn(
                    "{}",
                    reasons.stream()
                        .map(Readiness.Reason::message)
                        .collect(Collectors.joining(" "))
                        .replaceAll("\\p{Cc}", "?"));
              }
            });
    ageSecondsByCondition = ages;
  }

  /** Logs a warning if no number of agents would let this configuration reach its ceiling. */
  static void checkConfiguredCeiling(HeadstartConfig config) {
    if (!FleetSizing.compute(config, 0).reachesCeiling()) {
      LOG.warn(
          "{}",
          new ReadinessCheck(config)
              .describeShortfall(
                  config.admission().ceiling().perSecond(),
                  config.autoscaler().maxWorkers(),
                  config.autoscaler().workerRate().perSecond()));
    }
  }
}
