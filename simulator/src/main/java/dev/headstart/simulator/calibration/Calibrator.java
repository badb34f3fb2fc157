package dev.headstart.simulator.calibration;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.simulator.ParallelRuns;
import dev.headstart.simulator.traffic.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Fits the autoscaler's settings to recorded nights, without ground truth.
 *
 * <p>Ramps, leads and signals are measured, and extrapolated with a margin. Only the cover for what
 * they cannot explain is searched by simulation. A search over all settings would find a cheaper
 * one that holds the recorded nights, and misses the next. The result replaces the given
 * configuration only if it is also better on each night when it is fitted without that night.
 */
public final class Calibrator {
  /** What a calibration may size for the recorded nights instead of the configured limits. */
  public enum Limit {
    /** The reserve. */
    PEAK,
    /** The warnings that are hedged, and the start, size and end of a hedge. */
    LEADS
  }

  private static final double MIN_SAVING = 0.01;

  private record Method(String name, Narrowing narrowing, Optional<Cover> cover) {}

  private final HeadstartConfig base;
  private final Set<Limit> limits;
  private final CoverSearch search;
  private final List<Workload> nights;
  private final Map<Workload, RecordedNight> recordings = new HashMap<>();
  private final Map<Candidate, Method> methods = new LinkedHashMap<>();
  private final Candidate unchanged;
  private Candidate best;

  private Calibrator(
      List<Workload> nights, HeadstartConfig base, Set<Limit> limits, int threadCount) {
    this.nights = nights;
    this.base = base;
    this.limits = limits;
    search = new CoverSearch(threadCount);
    ParallelRuns.runInOrder(
        nights,
        threadCount,
        night -> Map.entry(night, NightScanner.scanNight(night, base)),
        entry -> recordings.put(entry.getKey(), entry.getValue()));
    unchanged = new Candidate("unchanged", base, search.runNights(nights, base));
    best = unchanged;
  }

  /** Returns the cheapest configuration found among those that hold the most {@code workloads}. */
  public static Calibration calibrate(
      List<Workload> workloads, HeadstartConfig base, Set<Limit> limits, int threadCount) {
    if (workloads.isEmpty()) {
      throw new InvalidInputException("calibration needs at least one night");
    }
    List<Workload> nights = workloads.stream().map(Workload::asRecording).toList();
    return new Calibrator(nights, base, limits, threadCount).selectCandidate();
  }

  private Calibration selectCandidate() {
    SignalEvidence evidence = createEvidence(nights);
    List<WarnedBurst> bursts = evidence.listBursts(evidence.selectSignals());
    // A few quiet nights justify no saving, but a single missed one justifies more cover.
    if ((bursts.size() >= SampleBounds.MIN_SAMPLE_COUNT && nights.size() > 1)
        || !unchanged.holdsEveryNight()) {
      findCandidates();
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

  /** Tries the signals alone, the measured limits too, and each cover if those miss a night. */
  private void findCandidates() {
    // A few nights do not show every lead, ramp or share, so the configured ones stay covered.
    Narrowing narrowing = limits.contains(Limit.LEADS) ? Narrowing.ALL_LEADS : Narrowing.NONE;
    if (narrowing != Narrowing.NONE) {
      addCandidate(
          new Method("signals", Narrowing.NONE, Optional.empty()),
          fitLimits(nights, Narrowing.NONE));
    }
    HeadstartConfig config = fitLimits(nights, narrowing);
    if (addCandidate(new Method("measured", narrowing, Optional.empty()), config).holdsEveryNight()
        || (best.holdsEveryNight() && search.isTooExpensive(nights, config, best.config()))) {
      return;
    }
    for (Cover cover : Cover.values()) {
      Method method = new Method("measured and " + cover.getKey(), narrowing, Optional.of(cover));
      search
          .findCover(nights, config, cover, best.holdsEveryNight() ? best.config() : null)
          .ifPresent(covered -> addCandidate(method, covered));
    }
  }

  private Candidate addCandidate(Method method, HeadstartConfig config) {
    Candidate candidate = new Candidate(method.name(), config, search.runNights(nights, config));
    methods.put(candidate, method);
    best =
        best.selectBetter(
            candidate, method.cover().isEmpty() ? MIN_SAVING : CoverSearch.MIN_SAVING);
    return candidate;
  }

  /** Returns each night's outcome with {@code candidate} fitted again to the other nights. */
  private Candidate leaveEachNightOut(Candidate candidate) {
    Method method = Objects.requireNonNull(methods.get(candidate));
    List<HeadstartConfig> configs = new ArrayList<>();
    for (Workload night : nights) {
      List<Workload> others = nights.stream().filter(other -> !other.equals(night)).toList();
      HeadstartConfig config = fitLimits(others, method.narrowing());
      configs.add(
          method
              .cover()
              .flatMap(cover -> search.findCover(others, config, cover, null))
              .orElse(config));
    }
    return new Candidate(candidate.name(), candidate.config(), search.runPairs(nights, configs));
  }

  private HeadstartConfig fitLimits(List<Workload> fittedNights, Narrowing narrowing) {
    HeadstartConfig config =
        limits.contains(Limit.PEAK) || base.autoscaler().maxPeak().isPresent()
            ? LimitEstimator.applyPeak(base, listRecordings(fittedNights))
            : base;
    SignalEvidence evidence = createEvidence(fittedNights);
    Set<String> signals = evidence.selectSignals();
    return LimitEstimator.applySignals(config, signals, evidence.listBursts(signals), narrowing);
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
