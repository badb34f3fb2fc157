package dev.headstart.broker.control.controller;

import dev.headstart.core.config.Rate;
import dev.headstart.core.control.ScalingDecision;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Writes one sentence per committed decision. */
final class DecisionLogger {
  private static final Logger LOG = LoggerFactory.getLogger(Controller.class);

  /** Smaller resumes and suspensions only follow noise in the load, and are logged at DEBUG. */
  private static final int MIN_INFO_WORKER_COUNT = 3;

  private DecisionLogger() {}

  static void logDecisions(List<ScalingDecision> decisions) {
    for (ScalingDecision decision : decisions) {
      ScalingDecision.Actions actions = decision.actions();
      boolean routine =
          actions.launch() + actions.terminate() == 0
              && actions.resume() + actions.suspend() < MIN_INFO_WORKER_COUNT;
      LOG.atLevel(routine ? Level.DEBUG : Level.INFO)
          .log(
              "Decision {} of epoch {} ({}, offered {}): {}: {}{}",
              decision.index(),
              decision.epoch(),
              decision.phase(),
              new Rate(decision.inputs().getOrDefault("offered_rate", 0.0)),
              describeActions(actions),
              decision.reason(),
              decision.limits().isEmpty()
                  ? ""
                  : "; limited by " + String.join(", ", decision.limits()));
    }
  }

  private static String describeActions(ScalingDecision.Actions actions) {
    return Stream.of(
            Map.entry("launch", actions.launch()),
            Map.entry("resume", actions.resume()),
            Map.entry("suspend", actions.suspend()),
            Map.entry("terminate", actions.terminate()))
        .filter(action -> action.getValue() > 0)
        .map(action -> action.getKey() + " " + action.getValue())
        .collect(Collectors.joining(", "));
  }
}
