package dev.headstart.simulator.calibration;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.simulator.Outcome;
import dev.headstart.simulator.ParallelRuns;
import dev.headstart.simulator.Simulator;
import dev.headstart.simulator.Trial;
import dev.headstart.simulator.traffic.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Simulates the recorded nights to find the least cover that holds them. Not thread-safe. */
final class CoverSearch {
  /** The cheapest of several similar fits is usually the one that fits these nights by chance. */
  static final double MIN_SAVING = 0.03;

  private static final int MAX_STEP = 63;
  private static final double STEP_RATIO = 1.06;
  private static final int OUTLIER_STEP_COUNT = 4;

  private record RunKey(Workload night, HeadstartConfig config) {}

  private final int threadCount;
  private final Map<RunKey, Outcome> outcomes = new ConcurrentHashMap<>();

  CoverSearch(int threadCount) {
    this.threadCount = threadCount;
  }

  /**
   * Bisects {@code cover} on top of {@code config}, and adds the margin. More cover is assumed to
   * lose no night, so each step runs only the nights that less cover has missed.
   *
   * @param incumbent a configuration that holds {@code fittedNights}, or null
   * @return empty if no cover holds any night, or if too little cover already costs as much as
   *     {@code incumbent}
   */
  Optional<HeadstartConfig> findCover(
      List<Workload> fittedNights,
      HeadstartConfig config,
      Cover cover,
      @Nullable HeadstartConfig incumbent) {
    List<Workload> openNights =
        incumbent == null
            ? selectNights(fittedNights, cover.applyLevel(config, 1), true)
            : fittedNights;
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
      } else if (incumbent != null && isTooExpensive(openNights, tried, incumbent)) {
        return Optional.empty();
      } else {
        missedNightsByStep.put(step, missedNights);
        openNights = missedNights;
      }
    }
    int lowerStep = Math.max(0, heldStep - OUTLIER_STEP_COUNT);
    List<Workload> hardNights =
        selectNights(
            missedNightsByStep.floorEntry(lowerStep).getValue(),
            cover.applyLevel(config, getLevel(lowerStep)),
            false);
    double margin =
        Margins.getCoverMargin(fittedNights.size(), fittedNights.size() - hardNights.size());
    return Optional.of(cover.applyLevel(config, Math.min(1, (1 + margin) * getLevel(heldStep))));
  }

  /** Returns whether {@code config} costs too much to replace {@code incumbent}. */
  boolean isTooExpensive(List<Workload> tried, HeadstartConfig config, HeadstartConfig incumbent) {
    return sumCoreSeconds(tried, config) >= (1 - MIN_SAVING) * sumCoreSeconds(tried, incumbent);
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

  List<Outcome> runNights(List<Workload> tried, HeadstartConfig config) {
    return runPairs(tried, Collections.nCopies(tried.size(), config));
  }

  /** Runs each night with the configuration at the same index. */
  List<Outcome> runPairs(List<Workload> tried, List<HeadstartConfig> configs) {
    List<RunKey> keys =
        IntStream.range(0, tried.size())
            .mapToObj(index -> new RunKey(tried.get(index), configs.get(index)))
            .toList();
    List<Outcome> results = new ArrayList<>();
    ParallelRuns.runInOrder(keys, threadCount, this::runNight, results::add);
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
