package dev.headstart.simulator.calibration;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.simulator.Outcome;
import dev.headstart.simulator.ParallelRuns;
import dev.headstart.simulator.Simulator;
import dev.headstart.simulator.Trial;
import dev.headstart.simulator.traffic.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Simulates the recorded nights to find the least cover that holds them. Not thread-safe. */
final class CoverSearch {
  /** The cheapest of several similar fits is usually the one that fits these nights by chance. */
  static final double MIN_SAVING = 0.03;

  private static final int MAX_STEP = 63;
  private static final double STEP_RATIO = 1.06;
  private static final double MIN_MARGIN = 0.03;
  private static final double SINGLE_NIGHT_MARGIN = 0.15;

  private static final double OUTLIER_MARGIN = 0.25;
  private static final int OUTLIER_STEP_COUNT = 4;

  private record RunKey(Workload night, HeadstartConfig config) {}

  private final List<Workload> nights;
  private final int threadCount;
  private final Map<RunKey, Outcome> outcomes = new ConcurrentHashMap<>();

  CoverSearch(List<Workload> nights, int threadCount) {
    this.nights = nights;
    this.threadCount = threadCount;
  }

  Candidate simulateConfig(String name, HeadstartConfig config) {
    return new Candidate(name, config, runNights(nights, config));
  }

  /**
   * Bisects {@code cover} on top of {@code config}, and adds the margin. More cover is assumed to
   * lose no night, so each step runs only the nights that less cover has missed.
   *
   * @return empty if no cover holds any night, or if too little cover already costs as much as
   *     {@code incumbent}, which holds
   */
  Optional<Candidate> findCover(
      String name, HeadstartConfig config, Cover cover, Candidate incumbent) {
    List<Workload> openNights = nights;
    if (!incumbent.holdsEveryNight()) {
      openNights = selectNights(nights, cover.applyLevel(config, 1), true);
    }
    if (openNights.isEmpty()) {
      return Optional.empty();
    }
    NavigableMap<Integer, List<Workload>> missedNightsByStep =
        new TreeMap<>(Map.of(-1, openNights));
    int heldStep = MAX_STEP;
    while (heldStep - missedNightsByStep.lastKey() > 1) {
      int step = (missedNightsByStep.lastKey() + heldStep) / 2;
      HeadstartConfig tried = cover.applyLevel(config, getLevel(step));
      List<Workload> missedNights = selectNights(openNights, tried, false);
      if (missedNights.isEmpty()) {
        heldStep = step;
      } else if (isTooExpensive(openNights, tried, incumbent)) {
        return Optional.empty();
      } else {
        missedNightsByStep.put(step, missedNights);
        openNights = missedNights;
      }
    }
    // Where most nights need far less than the hardest, the next one may need far more.
    int lowerStep = Math.max(0, heldStep - OUTLIER_STEP_COUNT);
    List<Workload> hardNights =
        selectNights(
            missedNightsByStep.floorEntry(lowerStep).getValue(),
            cover.applyLevel(config, getLevel(lowerStep)),
            false);
    double margin =
        MIN_MARGIN
            + (SINGLE_NIGHT_MARGIN + OUTLIER_MARGIN * (nights.size() - hardNights.size()))
                / nights.size();
    double level = Math.min(1, (1 + margin) * getLevel(heldStep));
    return Optional.of(
        simulateConfig(name + " and " + cover.getKey(), cover.applyLevel(config, level)));
  }

  /** Returns whether {@code config} costs too much to replace {@code incumbent}. */
  boolean isTooExpensive(HeadstartConfig config, Candidate incumbent) {
    return isTooExpensive(nights, config, incumbent);
  }

  private boolean isTooExpensive(
      List<Workload> tried, HeadstartConfig config, Candidate incumbent) {
    return incumbent.holdsEveryNight()
        && sumCoreSeconds(tried, config)
            >= (1 - MIN_SAVING) * sumCoreSeconds(tried, incumbent.config());
  }

  private static double getLevel(int step) {
    return StrictMath.pow(STEP_RATIO, step - MAX_STEP);
  }

  private List<Workload> selectNights(List<Workload> tried, HeadstartConfig config, boolean held) {
    List<Outcome> results = runNights(tried, config);
    return IntStream.range(0, tried.size())
        .filter(index -> results.get(index).contractHeld() == held)
        .mapToObj(tried::get)
        .toList();
  }

  private double sumCoreSeconds(List<Workload> tried, HeadstartConfig config) {
    return runNights(tried, config).stream().mapToDouble(Outcome::getCoreSeconds).sum();
  }

  private List<Outcome> runNights(List<Workload> tried, HeadstartConfig config) {
    List<Outcome> results = new ArrayList<>();
    ParallelRuns.runInOrder(
        tried, threadCount, night -> runNight(new RunKey(night, config)), results::add);
    return results;
  }

  private Outcome runNight(RunKey key) {
    // Not computeIfAbsent, which would block other keys for the length of a run.
    Outcome outcome = outcomes.get(key);
    if (outcome == null) {
      outcome = Simulator.runTrial(key.night(), Trial.ofConfiguredPolicy(key.config()));
      outcomes.put(key, outcome);
    }
    return outcome;
  }
}
