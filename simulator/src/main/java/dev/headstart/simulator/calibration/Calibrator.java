package dev.headstart.simulator.calibration;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.simulator.ParallelRuns;
import dev.headstart.simulator.traffic.Workload;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Fits the autoscaler's settings to recorded nights, without ground truth.
 *
 * <p>Ramps, leads, peaks and signals are measured, and extrapolated with a margin. Only the cover
 * for what they cannot explain is searched by simulation. A search over all settings would find a
 * cheaper one that holds the recorded nights, and misses the next.
 */
public final class Calibrator {
  private static final double MIN_SAVING = 0.01;

  private final CoverSearch search;
  private final List<Candidate> candidates = new ArrayList<>();
  private List<Cover> standingCovers =
      List.of(Cover.UNWARNED_RISE, Cover.STANDING_HEDGE, Cover.MIN_WORKERS);
  private Candidate best;

  private Calibrator(List<Workload> nights, HeadstartConfig base, int threadCount) {
    search = new CoverSearch(nights, threadCount);
    best = search.simulateConfig("unchanged", base);
    candidates.add(best);
  }

  /** Returns the cheapest configuration found among those that hold the most {@code workloads}. */
  public static Calibration calibrate(
      List<Workload> workloads, HeadstartConfig base, int threadCount) {
    if (workloads.isEmpty()) {
      throw new InvalidInputException("calibration needs at least one night");
    }
    List<Workload> nights = workloads.stream().map(Workload::withoutTruth).toList();
    List<RecordedNight> recorded = new ArrayList<>();
    ParallelRuns.runInOrder(
        nights, threadCount, night -> NightScanner.scanNight(night, base), recorded::add);
    SignalEvidence evidence = new SignalEvidence(recorded, base.autoscaler(), false);
    List<WarnedBurst> bursts = evidence.listBursts(evidence.selectSignals());
    Calibrator calibrator = new Calibrator(nights, base, threadCount);
    // A few quiet nights justify no saving, but a single missed one justifies more cover.
    if (bursts.size() >= SampleBounds.MIN_SAMPLE_COUNT || !calibrator.best.holdsEveryNight()) {
      calibrator.tryPolicies(LimitEstimator.applyPeak(base, recorded), recorded, evidence);
    }
    return new Calibration(
        nights.stream().map(Workload::getName).toList(),
        bursts,
        evidence.listWorths(),
        calibrator.candidates,
        calibrator.best);
  }

  private void tryPolicies(
      HeadstartConfig config, List<RecordedNight> recorded, SignalEvidence evidence) {
    Set<String> signals = evidence.selectSignals();
    List<WarnedBurst> bursts = evidence.listBursts(signals);
    // The likely winner runs first, because its cost ends the other searches early.
    boolean signalsFirst = 2 * countWarned(bursts) > bursts.size();
    if (!signalsFirst) {
      tryFeedback(config);
    }
    Set<String> events = new LinkedHashSet<>(signals);
    boolean usesTexts = events.removeIf(RecordedWarning::isTextSignal);
    List<WarnedBurst> eventBursts = evidence.listBursts(events);
    if (usesTexts && (signalsFirst || !eventBursts.equals(bursts))) {
      trySignals("signals", config, signals, bursts);
    }
    trySignals("events", config, events, eventBursts);
    SignalEvidence lenient = new SignalEvidence(recorded, config.autoscaler(), true);
    Set<String> lenientSignals = lenient.selectSignals();
    List<WarnedBurst> lenientBursts = lenient.listBursts(lenientSignals);
    if (countWarned(lenientBursts) > countWarned(bursts)) {
      HeadstartConfig undelayed = config.with("autoscaler.signals.min_warning_duration", "0s");
      trySignals("brief signals", undelayed, lenientSignals, lenientBursts);
    }
    if (signalsFirst) {
      tryFeedback(config);
    }
  }

  private void trySignals(
      String name, HeadstartConfig base, Set<String> signals, List<WarnedBurst> bursts) {
    if (countWarned(bursts) == 0) {
      return;
    }
    HeadstartConfig config = LimitEstimator.applySignals(base, signals, bursts);
    boolean allWarned = countWarned(bursts) == bursts.size();
    if (allWarned) {
      Candidate measured = search.simulateConfig(name, config);
      addCandidate(measured, MIN_SAVING);
      if (measured.holdsEveryNight()) {
        return;
      }
      tryCover(name, config, Cover.ALERT_HEDGE);
    }
    tryStandingCovers(name, config);
  }

  private void tryFeedback(HeadstartConfig config) {
    tryStandingCovers("feedback", config.with("autoscaler.policy", "feedback"));
  }

  /** A cover that has won is the only one tried for the remaining policies, which saves time. */
  private void tryStandingCovers(String name, HeadstartConfig config) {
    if (search.isTooExpensive(Cover.UNWARNED_RISE.applyLevel(config, 0), best)) {
      return;
    }
    for (Cover cover : standingCovers) {
      Candidate previousBest = best;
      tryCover(name, config, cover);
      if (!best.equals(previousBest) && best.holdsEveryNight()) {
        standingCovers = List.of(cover);
      }
    }
  }

  private void tryCover(String name, HeadstartConfig config, Cover cover) {
    search
        .findCover(name, config, cover, best)
        .ifPresent(candidate -> addCandidate(candidate, CoverSearch.MIN_SAVING));
  }

  private void addCandidate(Candidate candidate, double minSaving) {
    candidates.add(candidate);
    best = best.selectBetter(candidate, minSaving);
  }

  private static long countWarned(List<WarnedBurst> bursts) {
    return bursts.stream().filter(WarnedBurst::hasWarning).count();
  }
}
