package dev.headstart.simulator.calibration;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.simulator.ParallelRuns;
import dev.headstart.simulator.backtest.Fold;
import dev.headstart.simulator.traffic.Workload;
import dev.headstart.workload.Names;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fits the autoscaler's settings to recorded nights, without ground truth.
 *
 * <p>Ramps, leads and signals are measured, and extrapolated with a margin. Only the cover for what
 * they cannot explain is searched by simulation. A search over all settings would find a cheaper
 * one that holds the recorded nights, and misses the next. The result replaces the given
 * configuration only if it is also better on each night when it is fitted without that night.
 */
public final class Calibrator {
  private static final double MIN_SAVING = 0.01;

  /** The signals that a candidate relies on. */
  private enum Signals {
    ALL_SIGNALS,
    EVENTS_ONLY,
    FEEDBACK
  }

  private record Method(Signals signals, @Nullable Cover cover) {}

  private final HeadstartConfig base;
  private final boolean limitsPeak;
  private final CoverSearch search;
  private final List<Workload> nights;
  private final Map<Workload, RecordedNight> recordings = new HashMap<>();
  private final Map<Candidate, Method> methods = new LinkedHashMap<>();
  private final Candidate unchanged;
  private Candidate best;

  private Calibrator(
      List<Workload> nights, HeadstartConfig base, boolean limitsPeak, int threadCount) {
    this.nights = nights;
    this.base = base;
    this.limitsPeak = limitsPeak;
    search = new CoverSearch(threadCount);
    ParallelRuns.runInOrder(
        nights,
        threadCount,
        night -> Map.entry(night, NightScanner.scanNight(night, base)),
        entry -> recordings.put(entry.getKey(), entry.getValue()));
    unchanged = new Candidate("unchanged", base, search.runNights(nights, base));
    best = unchanged;
  }

  /**
   * Returns the cheapest configuration found among those that hold the most {@code workloads}.
   *
   * @param limitsPeak whether the reserve may be sized for less than the ceiling
   */
  public static Calibration calibrate(
      List<Workload> workloads, HeadstartConfig base, boolean limitsPeak, int threadCount) {
    if (workloads.isEmpty()) {
      throw new InvalidInputException("calibration needs at least one night");
    }
    List<Workload> nights = workloads.stream().map(Workload::asRecording).toList();
    return new Calibrator(nights, base, limitsPeak, threadCount).selectCandidate();
  }

  private Calibration selectCandidate() {
    SignalEvidence evidence = createEvidence(nights);
    List<WarnedBurst> bursts = evidence.listBursts(evidence.selectSignals());
    // A few quiet nights justify no saving, but a single missed one justifies more cover.
    boolean mayNarrow = bursts.size() >= SampleBounds.MIN_SAMPLE_COUNT && nights.size() > 1;
    if (mayNarrow || !unchanged.holdsEveryNight()) {
      trySignals(Signals.ALL_SIGNALS);
    }
    if (mayNarrow) {
      trySignals(Signals.EVENTS_ONLY);
      trySignals(Signals.FEEDBACK);
    }
    Map<Candidate, Candidate> heldOut = new HashMap<>();
    Candidate selected = best;
    // One night has no others to be fitted to, and only ever adds cover.
    while (!selected.equals(unchanged) && nights.size() > 1) {
      Candidate validated = leaveEachNightOut(selected);
      heldOut.put(selected, validated);
      if (validated.holdsTheNightsOf(unchanged)
          && unchanged.selectBetter(validated, MIN_SAVING).equals(validated)) {
        break;
      }
      selected =
          methods.keySet().stream()
              .filter(candidate -> !heldOut.containsKey(candidate))
              .reduce(unchanged, (first, second) -> first.selectBetter(second, MIN_SAVING));
    }
    return new Calibration(
        nights,
        bursts,
        evidence.listWorths(),
        Stream.concat(Stream.of(unchanged), methods.keySet().stream()).toList(),
        heldOut,
        selected);
  }

  /** Tries the measured limits, and each kind of cover if they miss a night. */
  private void trySignals(Signals signals) {
    HeadstartConfig config = fitLimits(signals, nights);
    if (methods.keySet().stream().anyMatch(candidate -> candidate.config().equals(config))
        || addCandidate(new Method(signals, null), config).holdsEveryNight()
        || (best.holdsEveryNight() && search.isTooExpensive(nights, config, best.config()))) {
      return;
    }
    for (Cover cover : Cover.values()) {
      if (cover != Cover.ALERT_HEDGE || signals != Signals.FEEDBACK) {
        search
            .findCover(nights, config, cover, best.holdsEveryNight() ? best.config() : null)
            .ifPresent(covered -> addCandidate(new Method(signals, cover), covered));
      }
    }
  }

  private Candidate addCandidate(Method method, HeadstartConfig config) {
    Cover cover = method.cover();
    String name =
        Names.formatName(method.signals()).replace('-', ' ')
            + (cover == null ? "" : " and " + cover.getKey());
    Candidate candidate = new Candidate(name, config, search.runNights(nights, config));
    methods.put(candidate, method);
    best = best.selectBetter(candidate, cover == null ? MIN_SAVING : CoverSearch.MIN_SAVING);
    return candidate;
  }

  /** Returns each night's outcome with {@code candidate}'s method, fitted to the other nights. */
  private Candidate leaveEachNightOut(Candidate candidate) {
    Method method = Objects.requireNonNull(methods.get(candidate));
    Cover cover = method.cover();
    List<HeadstartConfig> configs = new ArrayList<>();
    for (Fold fold : Fold.leaveOneOut(nights)) {
      HeadstartConfig config = fitLimits(method.signals(), fold.trainingNights());
      configs.add(
          cover == null
              ? config
              : search.findCover(fold.trainingNights(), config, cover, null).orElse(config));
    }
    return new Candidate(candidate.name(), candidate.config(), search.runPairs(nights, configs));
  }

  private HeadstartConfig fitLimits(Signals signals, List<Workload> fittedNights) {
    HeadstartConfig config =
        limitsPeak || base.autoscaler().maxPeak().isPresent()
            ? LimitEstimator.applyPeak(base, listRecordings(fittedNights))
            : base;
    if (signals == Signals.FEEDBACK) {
      return config.with("autoscaler.policy", "feedback");
    }
    SignalEvidence evidence = createEvidence(fittedNights);
    Set<String> selected = evidence.selectSignals();
    if (signals == Signals.EVENTS_ONLY) {
      selected.removeIf(RecordedWarning::isTextSignal);
    }
    return LimitEstimator.applySignals(config, selected, evidence.listBursts(selected));
  }

  private SignalEvidence createEvidence(List<Workload> fittedNights) {
    return new SignalEvidence(listRecordings(fittedNights), base.autoscaler());
  }

  private List<RecordedNight> listRecordings(List<Workload> fittedNights) {
    return fittedNights.stream()
        .map(night -> Objects.requireNonNull(recordings.get(night)))
        .toList();
  }
}
