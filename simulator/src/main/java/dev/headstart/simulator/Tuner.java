package dev.headstart.simulator;

import dev.headstart.simulator.policy.Parameter;
import dev.headstart.simulator.traffic.Workload;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Searches a policy's parameters for the cheapest run that holds the contract on one workload.
 *
 * <p>The first parameter, such as the minimum fleet, trades cost for safety, so it is bisected for
 * every setting of the others. Those follow by coordinate descent from two starting points. A plain
 * descent over all parameters would stall: a faster reaction costs more until the minimum fleet is
 * lowered with it. Not thread-safe.
 */
public final class Tuner {
  private static final int MAX_PASS_COUNT = 3;
  private static final double MIN_GAIN_PER_PASS = 0.005;

  private final Workload workload;
  private final Parameter capacityParameter;
  private final List<Parameter> otherParameters;
  private final Map<Map<String, Double>, Outcome> outcomesByValues = new HashMap<>();

  private Tuner(Workload workload, Trial start) {
    this.workload = workload;
    List<Parameter> parameters = start.policy().listParameters(start.createContext(workload));
    capacityParameter = parameters.get(0);
    otherParameters = parameters.subList(1, parameters.size());
  }

  /**
   * Returns the best run found; if none holds the contract, the one with the fewest late messages.
   */
  public static Outcome tunePolicy(Workload workload, Trial start) {
    Tuner tuner = new Tuner(workload, start);
    return Stream.of(start.withValues(start.policy().getFastestValues()), start)
        .distinct()
        .map(tuner::descendFrom)
        .min(Outcome.BEST_FIRST)
        .orElseThrow();
  }

  private Outcome descendFrom(Trial start) {
    Outcome best = bisectCapacity(start, runTrial(start));
    for (int pass = 0; pass < MAX_PASS_COUNT; pass++) {
      Outcome bestBeforePass = best;
      for (Parameter parameter : otherParameters) {
        for (double value : parameter.candidates()) {
          best = bisectCapacity(best.trial().withValues(Map.of(parameter.name(), value)), best);
        }
      }
      if (bestBeforePass.contractHeld()
          && best.getCoreSeconds() > (1 - MIN_GAIN_PER_PASS) * bestBeforePass.getCoreSeconds()) {
        break;
      }
    }
    return best;
  }

  /**
   * Returns the better of {@code incumbent} and {@code trial} at the lowest capacity that holds.
   * The search widens from the incumbent's capacity, and ends once a miss costs as much as the
   * incumbent, or more capacity has no effect and the most misses too.
   */
  private Outcome bisectCapacity(Trial trial, Outcome incumbent) {
    List<Double> candidates = capacityParameter.candidates();
    Outcome best = incumbent;
    double previousMissCost = -1;
    int highestMissed = -1;
    int lowestHeld = candidates.size();
    int index = candidates.indexOf(trial.values().getOrDefault(capacityParameter.name(), -1.0));
    int stride = index < 0 ? candidates.size() : 1;
    while (lowestHeld - highestMissed > 1) {
      if (index <= highestMissed || index >= lowestHeld) {
        index = (highestMissed + lowestHeld) / 2;
      }
      Outcome outcome = runAtCapacity(trial, index);
      best = Outcome.BEST_FIRST.compare(outcome, best) < 0 ? outcome : best;
      if (outcome.contractHeld()) {
        lowestHeld = index;
        index -= stride;
      } else if (best.contractHeld()
          && (outcome.getCoreSeconds() >= best.getCoreSeconds()
              || (outcome.getCoreSeconds() == previousMissCost
                  && !runAtCapacity(trial, candidates.size() - 1).contractHeld()))) {
        break;
      } else {
        highestMissed = index;
        index = Math.min(index + stride, candidates.size() - 1);
        previousMissCost = outcome.getCoreSeconds();
      }
      stride = Math.min(candidates.size(), 4 * stride);
    }
    return best;
  }

  private Outcome runAtCapacity(Trial trial, int index) {
    return runTrial(
        trial.withValues(
            Map.of(capacityParameter.name(), capacityParameter.candidates().get(index))));
  }

  private Outcome runTrial(Trial trial) {
    return outcomesByValues.computeIfAbsent(
        trial.values(), values -> Simulator.runTrial(workload, trial));
  }
}
