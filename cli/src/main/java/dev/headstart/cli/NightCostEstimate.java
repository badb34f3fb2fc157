package dev.headstart.cli;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Rate;
import dev.headstart.report.Report;
import dev.headstart.simulator.Improvements;
import dev.headstart.simulator.Outcome;
import dev.headstart.simulator.Simulator;
import dev.headstart.simulator.Trial;
import dev.headstart.simulator.policy.PolicyKind;
import dev.headstart.simulator.traffic.Workload;
import dev.headstart.workload.generator.PlanningNight;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Option;

/** The part of {@code plan} that prices a night, by simulating it with the configured tiers. */
final class NightCostEstimate {
  private static final int MAX_INCIDENT_COUNT = 200;
  private static final double SECONDS_PER_HOUR = 3600;

  @Option(
      names = "--night",
      paramLabel = "DURATION",
      description = "The length of a night (default: 130m).")
  Duration duration = Duration.ofMinutes(130);

  @Option(
      names = "--bursts",
      paramLabel = "N",
      description = "Warned bursts in a night (default: ${DEFAULT-VALUE}).")
  int burstCount = 12;

  @Option(
      names = "--decoys",
      paramLabel = "N",
      description =
          "Warnings that raise an alert but precede no burst (default: ${DEFAULT-VALUE}).")
  int decoyCount = 18;

  /**
   * The text for the user, and the night with its outcomes for this configuration and the peak
   * fleet.
   */
  record Estimate(String description, Workload night, Outcome configured, Outcome peakFleet) {}

  Estimate estimateCost(HeadstartConfig config, Rate baseline, double coreHourPrice) {
    PlanningNight night =
        new PlanningNight(
            (int) duration.toSeconds(),
            baseline.perSecond(),
            config.admission().ceiling().perSecond(),
            burstCount,
            decoyCount);
    // The night's empty texts stand for texts of the reference length.
    HeadstartConfig simulated = config.with("simulation.text_cost_share", "0");
    Workload workload = Workload.fromPlan(night.createPlan(), 1);
    List<Outcome> outcomes =
        Simulator.runTrials(
            workload,
            List.of(
                Trial.ofConfiguredPolicy(simulated),
                Trial.ofDefaults(PolicyKind.STATIC, simulated)));
    Report.Cost cost = outcomes.get(0).cost();
    String description =
        String.format(
            Locale.ROOT,
            """
        A simulated night of %d min with %d bursts and %d decoys costs %.2f, and %s the contract.
          %.1f core-hours: %.1f hot, %.1f starting, %.1f warm, %s%.1f brokers
          %.0f%% of the cost of the peak fleet all night""",
            duration.toMinutes(),
            burstCount,
            decoyCount,
            cost.coreSeconds() / SECONDS_PER_HOUR * coreHourPrice,
            outcomes.get(0).contractHeld() ? "holds" : "MISSES",
            cost.coreSeconds() / SECONDS_PER_HOUR,
            cost.hot() / SECONDS_PER_HOUR,
            cost.starting() / SECONDS_PER_HOUR,
            cost.warm() / SECONDS_PER_HOUR,
            cost.functions() > 0
                ? String.format(
                    Locale.ROOT, "%.1f functions, ", cost.functions() / SECONDS_PER_HOUR)
                : "",
            cost.broker() / SECONDS_PER_HOUR,
            100 * cost.coreSeconds() / outcomes.get(1).getCoreSeconds());
    return new Estimate(
        description + "\n" + Improvements.describeSavings(workload, simulated),
        workload,
        outcomes.get(0),
        outcomes.get(1));
  }

  void checkOptions() {
    if (duration.toMinutes() < 5 || duration.compareTo(Duration.ofHours(12)) > 0) {
      throw new InvalidInputException("--night must be between 5m and 12h");
    }
    if (Math.min(burstCount, decoyCount) < 0
        || Math.max(burstCount, decoyCount) > MAX_INCIDENT_COUNT) {
      throw new InvalidInputException(
          "--bursts and --decoys must be between 0 and " + MAX_INCIDENT_COUNT);
    }
  }
}
