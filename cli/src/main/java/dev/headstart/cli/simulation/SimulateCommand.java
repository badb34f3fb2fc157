package dev.headstart.cli.simulation;

import dev.headstart.cli.common.ConfigOptions;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.report.Report;
import dev.headstart.report.ReportFiles;
import dev.headstart.report.ReportSummary;
import dev.headstart.simulator.Simulator;
import dev.headstart.simulator.Trial;
import dev.headstart.simulator.Tuner;
import dev.headstart.simulator.policy.PolicyKind;
import dev.headstart.simulator.traffic.Workload;
import dev.headstart.workload.Names;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one policy on a trace in virtual time. */
@Command(
    name = "simulate",
    description = "Runs a trace in virtual time. Exits with 1 if the contract is missed.")
public final class SimulateCommand implements Callable<Integer> {
  @Mixin WorkloadOptions workloadOptions = new WorkloadOptions();
  @Mixin ConfigOptions configOptions = new ConfigOptions();

  @Option(
      names = "--report",
      paramLabel = "FILE.json",
      description = "The report to write, with an HTML page beside it.")
  @Nullable Path reportFile;

  @Option(
      names = "--policy",
      paramLabel = "NAME",
      description =
          "signal, feedback, hedged, static, schedule, hpa, keda, knative, flink or oracle (default: autoscaler.policy, which is signal).")
  @Nullable String policyName;

  @Option(
      names = "--tune",
      description =
          "Searches the policy's parameters for the cheapest run that holds the contract.")
  boolean tune;

  @Option(names = "--warm-pool", description = "Gives a baseline policy the warm pool.")
  boolean warmPool;

  @Option(
      names = "--param",
      paramLabel = "NAME=VALUE",
      split = ",",
      description = "Sets policy parameters, as --tune prints them.")
  Map<String, Double> values = new LinkedHashMap<>();

  @Override
  public Integer call() throws IOException {
    HeadstartConfig config = configOptions.loadConfig();
    PolicyKind policy =
        Names.parseName(
            PolicyKind.class,
            "policy",
            policyName == null ? config.autoscaler().policy().name() : policyName);
    Workload workload = workloadOptions.loadWorkload(reportFile);
    Trial trial = new Trial(policy, config, warmPool || policy.hasWarmPoolByDefault(), values);
    if (tune) {
      trial = Tuner.tunePolicy(workload, trial).trial();
      System.out.println("Tuned parameters: " + trial.formatValues());
    }
    Report report = Simulator.createReport(workload, trial);
    if (reportFile != null) {
      System.out.println(
          "Wrote " + reportFile + " and " + ReportFiles.writeReport(report, reportFile));
    }
    System.out.println(ReportSummary.formatSummary(report));
    return report.contractHeld() ? 0 : 1;
  }
}
