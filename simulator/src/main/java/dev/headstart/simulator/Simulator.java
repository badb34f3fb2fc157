package dev.headstart.simulator;

import dev.headstart.core.config.AdmissionConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Tenants;
import dev.headstart.core.config.WarmTier;
import dev.headstart.report.Contract;
import dev.headstart.report.ContractWindow;
import dev.headstart.report.Report;
import dev.headstart.report.ReportBuilder;
import dev.headstart.simulator.cluster.MachineModel;
import dev.headstart.simulator.cluster.SimulatedCluster;
import dev.headstart.simulator.policy.PolicyContext;
import dev.headstart.simulator.traffic.Interval;
import dev.headstart.simulator.traffic.Workload;
import dev.headstart.workload.Names;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Runs trials on a workload in virtual time. The same inputs always give the same results. */
public final class Simulator {
  private Simulator() {}

  public static Report createReport(Workload workload, Trial trial) {
    return runClusters(workload, List.of(trial)).get(0).finishRun();
  }

  public static Outcome runTrial(Workload workload, Trial trial) {
    return runTrials(workload, List.of(trial)).get(0);
  }

  /** Runs the trials side by side, so that the trace is read and sampled only once. */
  public static List<Outcome> runTrials(Workload workload, List<Trial> trials) {
    List<SimulatedCluster> clusters = runClusters(workload, trials);
    List<Outcome> outcomes = new ArrayList<>();
    for (int index = 0; index < trials.size(); index++) {
      Report report = clusters.get(index).finishRun();
      Optional<ContractWindow> worstWindow =
          report.windows().stream()
              .min(
                  Comparator.comparing(ContractWindow::held)
                      .thenComparingDouble(ContractWindow::computeOnTimeShare));
      outcomes.add(
          new Outcome(
              trials.get(index),
              report.contractHeld(),
              report.cost(),
              report.totals(),
              clusters.get(index).getResumeCount(),
              worstWindow));
    }
    return outcomes;
  }

  private static List<SimulatedCluster> runClusters(Workload workload, List<Trial> trials) {
    List<SimulatedCluster> clusters =
        trials.stream().map(trial -> createCluster(workload, trial)).toList();
    Consumer<Interval> runInterval =
        interval -> clusters.forEach(cluster -> cluster.runInterval(interval));
    if (trials.stream().anyMatch(Trial::readsTexts)) {
      workload.streamIntervalsWithTexts(runInterval);
    } else {
      workload.streamIntervalsWithoutTexts(runInterval);
    }
    return clusters;
  }

  private static SimulatedCluster createCluster(Workload workload, Trial trial) {
    PolicyContext context = trial.createContext(workload);
    AdmissionConfig admission = context.config().admission();
    Contract contract =
        new Contract(admission.deadline().toMillis(), admission.ceiling().perSecond());
    ReportBuilder report =
        new ReportBuilder(
            "simulated", Names.formatName(trial.policy()), contract, workload.getDurationS());
    describeAssumptions(workload, context.config()).forEach(report::setParameter);
    report.setTenants(Tenants.of(context.config().tenants()));
    report.setParameter("policy_parameters", trial.formatValues());
    return new SimulatedCluster(
        workload, context.config(), trial.policy().createPolicy(context), report);
  }

  /** Returns what must be stated beside a simulated cost. */
  static Map<String, Object> describeAssumptions(Workload workload, HeadstartConfig config) {
    MachineModel machines = MachineModel.fromConfig(config);
    Map<String, Object> assumptions = new LinkedHashMap<>();
    assumptions.put("trace", workload.getName());
    assumptions.put("scale", workload.getScale());
    assumptions.put("worker_rate", machines.workerRate());
    assumptions.put("rate_spread", config.simulation().rateSpread());
    assumptions.put("cold_start_s", machines.coldStartMs() / 1000.0);
    if (config.warmPool().tiers().isEmpty()) {
      assumptions.put("resume_s", machines.resumeDelaysMs().get(0) / 1000.0);
      assumptions.put("warm_price", machines.tiers().get(0).price());
    } else {
      assumptions.put(
          "warm_tiers",
          machines.tiers().stream().map(WarmTier::describeTier).collect(Collectors.joining("; ")));
    }
    if (config.functions().isEnabled()) {
      assumptions.put("functions", config.functions().describeTier());
    }
    if (config.simulation().zoneCount() > 1) {
      assumptions.put("zones", config.simulation().zoneCount());
    }
    assumptions.put("text_cost_share", machines.textCostShare());
    assumptions.put("resume_failure_share", config.simulation().resumeFailureShare());
    assumptions.put("failover_stall_s", config.simulation().failoverStall().toMillis() / 1000.0);
    assumptions.put("max_workers", config.autoscaler().maxWorkers());
    assumptions.put("max_warm_workers", config.autoscaler().maxWarmWorkers());
    assumptions.put("broker_cores", config.prices().brokerCores());
    return assumptions;
  }
}
