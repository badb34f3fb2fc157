package dev.headstart.simulator;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.simulator.policy.PolicyKind;
import dev.headstart.simulator.traffic.Workload;
import dev.headstart.workload.generator.TracePlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The runs on one seed of a scenario.
 *
 * @param outcomes one for each evaluated trial
 * @param tunedRivals each rival tuned on this very trace with the warm pool, if requested
 */
public record SeedResult(
    long seed,
    int decoyCount,
    List<Outcome> outcomes,
    double staticCoreSeconds,
    List<Outcome> tunedRivals) {
  /** Generates the trace in memory and runs {@code trials} on it. Rivals use {@code config}. */
  public static SeedResult evaluatePlan(
      TracePlan plan, HeadstartConfig config, List<Trial> trials, List<PolicyKind> rivals) {
    Workload workload = Workload.fromPlan(plan, 1);
    List<Trial> allTrials = new ArrayList<>(trials);
    allTrials.add(Trial.ofDefaults(PolicyKind.STATIC, config));
    List<Outcome> outcomes = Simulator.runTrials(workload, allTrials);
    return new SeedResult(
        plan.getTruth().seed(),
        plan.getTruth().decoys().size(),
        outcomes.subList(0, trials.size()),
        outcomes.get(trials.size()).getCoreSeconds(),
        rivals.stream()
            .map(rival -> Tuner.tunePolicy(workload, new Trial(rival, config, true, Map.of())))
            .toList());
  }

  /** Returns the cheapest rival that holds the contract. */
  Optional<Outcome> findCheapestRival() {
    return tunedRivals.stream().filter(Outcome::contractHeld).min(Outcome.BEST_FIRST);
  }
}
