package dev.headstart.simulator.traffic;

import dev.headstart.autoscaler.signal.TrafficSampler;
import dev.headstart.report.BurstFinder;
import dev.headstart.report.GroundTruth;
import dev.headstart.workload.generator.TracePlan;
import dev.headstart.workload.trace.EventLine;
import dev.headstart.workload.trace.GroundTruthFile;
import dev.headstart.workload.trace.TraceExpander;
import dev.headstart.workload.trace.TraceSummary;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A scaled trace, from a file or straight from the generator, that can be run many times.
 * Thread-safe.
 */
public final class Workload {
  private static final int OPENING_S = 3;

  private final String name;
  private final double scale;
  private final int durationS;
  private final List<EventLine> events;
  private final Optional<GroundTruth> truth;
  private final Supplier<TraceExpander> expanders;
  private final Executor executor;
  private final double openingRate;
  private boolean cachesIntervals = true;
  private @Nullable List<Interval> intervalsWithoutTexts;
  private @Nullable List<GroundTruth.Burst> bursts;

  private Workload(
      String name,
      double scale,
      int durationS,
      List<EventLine> events,
      Optional<GroundTruth> truth,
      Supplier<TraceExpander> expanders,
      Executor executor) {
    this.executor = executor;
    this.name = name;
    this.scale = scale;
    this.durationS = durationS;
    this.events = events;
    this.truth = truth;
    this.expanders = expanders;
    double[] openingRates = computeRates(listIntervals(Math.min(OPENING_S, durationS)));
    Arrays.sort(openingRates);
    openingRate = openingRates[openingRates.length / 2];
  }

  /** Validates the whole file, and reads the ground truth beside it if there is any. */
  public static Workload fromFile(Path file, double scale) {
    TraceSummary summary = TraceSummary.scanFile(file);
    return new Workload(
        String.valueOf(file.getFileName()),
        scale,
        summary.durationS(),
        summary.events(),
        GroundTruthFile.readBeside(file),
        () -> TraceExpander.open(file, summary, scale),
        ForkJoinPool.commonPool());
  }

  /** Generates lines on the calling thread, because many seeds run in parallel. */
  public static Workload fromPlan(TracePlan plan, double scale) {
    return new Workload(
        plan.getTruth().scenario(),
        scale,
        plan.getDurationS(),
        plan.getEvents(),
        Optional.of(plan.getTruth()),
        () -> new TraceExpander(plan.openLines(), Map.of(), scale),
        Runnable::run);
  }

  /**
   * Returns this workload without ground truth, so that every minute is a window of the contract.
   * It is read again for every run, so that any number of nights fit in memory.
   */
  public Workload asRecording() {
    Workload recording =
        new Workload(name, scale, durationS, events, Optional.empty(), expanders, executor);
    recording.cachesIntervals = false;
    return recording;
  }

  /** Streams counts and events only. */
  public void streamIntervalsWithoutTexts(Consumer<Interval> consumer) {
    if (cachesIntervals) {
      getIntervalsWithoutTexts().forEach(consumer);
    } else {
      readIntervals(durationS, false, consumer);
    }
  }

  /** Streams the trace through the samplers, in bounded memory. */
  public void streamIntervalsWithTexts(Consumer<Interval> consumer) {
    readIntervals(durationS, true, consumer);
  }

  /** Returns counts and events only. They are read once and kept, which makes tuning fast. */
  public synchronized List<Interval> getIntervalsWithoutTexts() {
    if (intervalsWithoutTexts == null) {
      intervalsWithoutTexts = listIntervals(durationS);
    }
    return intervalsWithoutTexts;
  }

  /** Returns the bursts of the ground truth, or else those that the rates show. */
  public synchronized List<GroundTruth.Burst> listBursts() {
    if (bursts == null) {
      bursts = truth.map(GroundTruth::bursts).orElseGet(this::findBursts);
    }
    return bursts;
  }

  private List<GroundTruth.Burst> findBursts() {
    Map<String, long[]> ratesByMatch = new TreeMap<>();
    long[] totalRates = new long[durationS];
    readIntervals(
        durationS,
        false,
        interval -> {
          int second = (int) (interval.startMs() / 1000);
          totalRates[second] += interval.countMessages();
          for (String match : interval.countsByMatch().keySet()) {
            if (ratesByMatch.size() < TrafficSampler.MAX_MATCH_COUNT
                || ratesByMatch.containsKey(match)) {
              long[] rates = ratesByMatch.computeIfAbsent(match, unused -> new long[durationS]);
              rates[second] += interval.countMessages(match);
            }
          }
        });
    return BurstFinder.findBursts(ratesByMatch.keySet(), ratesByMatch::get, totalRates);
  }

  /** Returns the offered messages of each second. */
  public double[] computeRates() {
    return computeRates(getIntervalsWithoutTexts());
  }

  private static double[] computeRates(List<Interval> intervals) {
    double[] rates = new double[(int) (intervals.size() * Interval.DURATION_MS / 1000)];
    intervals.forEach(
        interval -> rates[(int) (interval.startMs() / 1000)] += (double) interval.countMessages());
    return rates;
  }

  private List<Interval> listIntervals(int endS) {
    List<Interval> intervals = new ArrayList<>();
    readIntervals(endS, false, intervals::add);
    return intervals;
  }

  private void readIntervals(int endS, boolean withTexts, Consumer<Interval> consumer) {
    try (TraceExpander expander = expanders.get()) {
      new IntervalReader(expander, withTexts, executor).readIntervals(endS * 1000L, consumer);
    }
  }

  public String getName() {
    return name;
  }

  public double getScale() {
    return scale;
  }

  public int getDurationS() {
    return durationS;
  }

  public List<EventLine> getEvents() {
    return events;
  }

  public Optional<GroundTruth> getTruth() {
    return truth;
  }

  /** Returns the median messages per second of the first three seconds. */
  public double getOpeningRate() {
    return openingRate;
  }
}
