package dev.headstart.simulator.backtest;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.simulator.Outcome;
import dev.headstart.simulator.ParallelRuns;
import dev.headstart.simulator.Simulator;
import dev.headstart.simulator.Trial;
import dev.headstart.simulator.Tuner;
import dev.headstart.simulator.backtest.BacktestRow.Information;
import dev.headstart.simulator.calibration.Calibrator;
import dev.headstart.simulator.calibration.Margins;
import dev.headstart.simulator.policy.PolicyKind;
import dev.headstart.simulator.traffic.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Compares policies on nights that they have not seen. {@code signal} learns from training nights
 * by calibration, and a rival by tuning with the same warm tiers. Not thread-safe.
 */
public final class Backtest {
  private record Run(Workload night, Trial trial) {}

  private final List<Fold> folds;
  private final List<Workload> scoredNights;
  private final HeadstartConfig config;
  private final int threadCount;

  public Backtest(List<Fold> folds, HeadstartConfig config, int threadCount) {
    this.folds = folds;
    this.config = config;
    this.threadCount = threadCount;
    scoredNights = folds.stream().flatMap(fold -> fold.scoredNights().stream()).toList();
  }

  /** Passes each row to {@code consumer} as soon as it is known. */
  public void comparePolicies(
      List<PolicyKind> policies, boolean withHindsight, Consumer<BacktestRow> consumer) {
    List<BacktestRow> signalRows = new ArrayList<>();
    for (PolicyKind policy : policies) {
      if (policy.hasWarmPoolByDefault()) {
        BacktestRow row = scoreSetting(Information.DEFAULTS, Trial.ofDefaults(policy, config));
        consumer.accept(row);
        if (policy == PolicyKind.SIGNAL) {
          signalRows.add(row);
        }
      }
    }
    List<BacktestRow> trainedRows = fitAndScore(Information.TRAINED, policies, folds);
    trainedRows.forEach(consumer);
    if (policies.contains(PolicyKind.SIGNAL)) {
      signalRows.add(trainedRows.get(policies.indexOf(PolicyKind.SIGNAL)));
    }
    matchNightsHeld(policies, trainedRows, signalRows).forEach(consumer);
    if (withHindsight) {
      List<Fold> ownNights =
          scoredNights.stream().map(night -> new Fold(List.of(night), List.of(night))).toList();
      fitAndScore(Information.HINDSIGHT, policies, ownNights).forEach(consumer);
    }
  }

  /** Retunes each rival that misses a night that {@code signal} holds, or any night without it. */
  private List<BacktestRow> matchNightsHeld(
      List<PolicyKind> policies, List<BacktestRow> trainedRows, List<BacktestRow> signalRows) {
    List<Workload> requiredNights =
        signalRows.isEmpty()
            ? scoredNights
            : signalRows.stream().flatMap(row -> listHeldNights(row).stream()).distinct().toList();
    List<PolicyKind> rivals =
        IntStream.range(0, policies.size())
            .filter(index -> !listHeldNights(trainedRows.get(index)).containsAll(requiredNights))
            .mapToObj(policies::get)
            .filter(PolicyKind::isRival)
            .toList();
    return fitAndScore(
        Information.MATCHED, rivals, List.of(new Fold(requiredNights, scoredNights)));
  }

  private List<Workload> listHeldNights(BacktestRow row) {
    return IntStream.range(0, scoredNights.size())
        .filter(index -> row.nights().get(index).outcome().contractHeld())
        .mapToObj(scoredNights::get)
        .toList();
  }

  private List<BacktestRow> fitAndScore(
      Information information, List<PolicyKind> policies, List<Fold> fittedFolds) {
    int threadsPerFit =
        Math.max(1, threadCount / Math.max(1, policies.size() * fittedFolds.size()));
    List<Supplier<List<Run>>> fits = new ArrayList<>();
    for (PolicyKind policy : policies) {
      for (Fold fold : fittedFolds) {
        fits.add(
            () ->
                listRuns(
                    fold.scoredNights(),
                    fitPolicy(policy, fold.trainingNights(), information, threadsPerFit)));
      }
    }
    List<Run> runs = new ArrayList<>();
    ParallelRuns.runInOrder(fits, threadCount, Supplier::get, runs::addAll);
    int nightCount = scoredNights.size();
    return IntStream.range(0, policies.size())
        .mapToObj(
            index ->
                scoreRuns(
                    policies.get(index),
                    information,
                    runs.subList(index * nightCount, (index + 1) * nightCount)))
        .toList();
  }

  private Trial fitPolicy(
      PolicyKind policy, List<Workload> nights, Information information, int threadsPerFit) {
    if (policy == PolicyKind.SIGNAL) {
      return Trial.ofConfiguredPolicy(
          Calibrator.calibrate(nights, config, Set.of(), threadsPerFit).getConfig());
    }
    Trial tuned = Tuner.findCheapestSetting(nights, new Trial(policy, config, true, Map.of()));
    return information == Information.TRAINED ? addMargins(tuned, nights.size()) : tuned;
  }

  /** Gives a rival's hot capacity and its largest fleet the least margins of a calibration. */
  private static Trial addMargins(Trial tuned, int nightCount) {
    Map<String, Double> values = new TreeMap<>(tuned.values());
    values.replaceAll(
        (name, value) ->
            switch (name) {
              case "min_workers" -> Math.ceil(value * (1 + Margins.getCoverMargin(nightCount, 0)));
              case "standing_hedge" ->
                  Math.ceil(1000 * value * (1 + Margins.getCoverMargin(nightCount, 0))) / 1000;
              case "fleet_cap", "peak_share" ->
                  Math.max(value, Math.min(1, value * (1 + Margins.PEAK)));
              default -> value;
            });
    return new Trial(tuned.policy(), tuned.config(), true, values);
  }

  private BacktestRow scoreSetting(Information information, Trial trial) {
    return scoreRuns(trial.policy(), information, listRuns(scoredNights, trial));
  }

  private static List<Run> listRuns(List<Workload> nights, Trial trial) {
    return nights.stream().map(night -> new Run(night, trial)).toList();
  }

  private BacktestRow scoreRuns(PolicyKind policy, Information information, List<Run> runs) {
    List<BacktestRow.Night> nights = new ArrayList<>();
    ParallelRuns.runInOrder(runs, threadCount, this::scoreRun, nights::add);
    return new BacktestRow(policy, information, nights);
  }

  private BacktestRow.Night scoreRun(Run run) {
    List<Outcome> outcomes =
        Simulator.runTrials(
            run.night, List.of(run.trial, Trial.ofDefaults(PolicyKind.STATIC, config)));
    return new BacktestRow.Night(
        run.night.getTruth().map(truth -> "seed " + truth.seed()).orElse(run.night.getName()),
        outcomes.get(0),
        outcomes.get(0).getCoreSeconds() / outcomes.get(1).getCoreSeconds());
  }
}
