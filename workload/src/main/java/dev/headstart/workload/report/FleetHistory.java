package dev.headstart.workload.report;

import dev.headstart.workload.trace.GroundTruth;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * The fleet, alerts and problems of each second, which explain the cost and the misses. Not
 * thread-safe.
 */
final class FleetHistory {
  private static final FleetSample NO_FLEET = new FleetSample(0, 0, 0, 0, 0);

  /** The status shows a problem some seconds after it begins, and its backlog outlasts it. */
  private static final int MAX_PROBLEM_DISTANCE_S = 5;

  private final NavigableMap<Integer, FleetSample> samplesBySecond = new TreeMap<>();
  private final Map<String, BitSet> alertSecondsByMatch = new HashMap<>();
  private final Map<String, BitSet> secondsByProblem = new TreeMap<>();

  void setSample(int second, FleetSample sample) {
    samplesBySecond.put(second, sample);
  }

  void addAlert(int second, String match) {
    alertSecondsByMatch.computeIfAbsent(match, key -> new BitSet()).set(second);
  }

  void addProblem(int second, String description) {
    secondsByProblem.computeIfAbsent(description, key -> new BitSet()).set(second);
  }

  /** A second without a sample repeats the previous pool sizes. */
  FleetSample getSample(int second) {
    Map.Entry<Integer, FleetSample> entry = samplesBySecond.floorEntry(second);
    return entry == null ? NO_FLEET : entry.getValue();
  }

  int getColdStarts(int second) {
    return samplesBySecond.getOrDefault(second, NO_FLEET).coldStarts();
  }

  /**
   * Divides the cost by its reason. The running workers that the offered rate keeps busy count as
   * {@code load}. During an alert, the idle ones beyond their usual number count as {@code
   * true_alerts} if a burst of that match began in the alert, and otherwise as {@code
   * false_alerts}. All other workers are the {@code reserve}.
   */
  Map<String, Double> divideCost(
      Report.Cost cost, long[] offeredRates, List<GroundTruth.Burst> bursts) {
    BitSet alertSeconds = new BitSet();
    BitSet trueAlertSeconds = new BitSet();
    alertSecondsByMatch.forEach(
        (match, seconds) -> {
          alertSeconds.or(seconds);
          for (int startS = seconds.nextSetBit(0);
              startS >= 0;
              startS = seconds.nextSetBit(seconds.nextClearBit(startS))) {
            long startMs = startS * 1000L;
            int endS = seconds.nextClearBit(startS);
            if (bursts.stream()
                .anyMatch(
                    burst ->
                        burst.match().equals(match)
                            && burst.peakMs() >= startMs
                            && burst.onsetMs() <= endS * 1000L)) {
              trueAlertSeconds.set(startS, endS);
            }
          }
        });
    double[] idleCounts = new double[offeredRates.length];
    double runningSeconds = 0;
    for (int second = 0; second < idleCounts.length; second++) {
      FleetSample fleet = getSample(second);
      runningSeconds += fleet.hot() + fleet.starting();
      idleCounts[second] =
          fleet.starting()
              + fleet.hot()
                  * Math.max(0, 1 - offeredRates[second] / Math.max(1, fleet.capacityPerSecond()));
    }
    double[] quietCounts =
        IntStream.range(0, idleCounts.length)
            .filter(second -> !alertSeconds.get(second) && offeredRates[second] > 0)
            .mapToDouble(second -> idleCounts[second])
            .sorted()
            .toArray();
    double usualIdleCount = quietCounts.length == 0 ? 0 : quietCounts[quietCounts.length / 2];
    double price = (cost.hot() + cost.starting()) / Math.max(1, runningSeconds);
    ToDoubleFunction<BitSet> priceAlerts =
        seconds ->
            price
                * seconds.get(0, idleCounts.length).stream()
                    .mapToDouble(second -> Math.max(0, idleCounts[second] - usualIdleCount))
                    .sum();
    double load = price * (runningSeconds - Arrays.stream(idleCounts).sum());
    double alerts = priceAlerts.applyAsDouble(alertSeconds);
    double trueAlerts = priceAlerts.applyAsDouble(trueAlertSeconds);
    Map<String, Double> parts = new LinkedHashMap<>();
    parts.put("load", load);
    parts.put("reserve", cost.coreSeconds() - cost.broker() - load - alerts);
    parts.put("true_alerts", trueAlerts);
    parts.put("false_alerts", alerts - trueAlerts);
    parts.put("brokers", cost.broker());
    return parts;
  }

  /**
   * Returns why a window is not held, and what was recorded in its {@code affectedSeconds}, in
   * which its messages were late, refused or unobserved.
   */
  String describeMiss(
      ContractWindow window, long refusedCount, BitSet affectedSeconds, long[] offeredRates) {
    List<String> sentences = new ArrayList<>();
    long lateCount = window.required() - window.onTime() - refusedCount;
    if (window.unknown()) {
      sentences.add("The brokers cannot know how many messages waited in their producers.");
    }
    if (refusedCount > 0) {
      sentences.add(
          String.format(Locale.ROOT, "%,d messages were refused below the ceiling.", refusedCount));
    }
    if (lateCount > 0) {
      sentences.add(
          String.format(Locale.ROOT, "%,d messages were scored late or not at all.", lateCount));
    }
    if (window.kind().equals("overload") && window.computeOnTimeShare() >= 0.99) {
      sentences.add("Above the ceiling, less than 95% of the ceiling was admitted.");
    }
    affectedSeconds.stream()
        .boxed()
        .filter(
            second ->
                samplesBySecond.floorKey(second) != null
                    && offeredRates[second] > getSample(second).capacityPerSecond())
        .max(
            Comparator.comparingDouble(
                second -> offeredRates[second] - getSample(second).capacityPerSecond()))
        .ifPresent(
            second ->
                sentences.add(
                    String.format(
                        Locale.ROOT,
                        "The load reached %,d/s while the workers could score %,.0f/s.",
                        offeredRates[second],
                        getSample(second).capacityPerSecond())));
    secondsByProblem.forEach(
        (description, seconds) -> {
          if (affectedSeconds.stream().anyMatch(second -> isNear(seconds, second))) {
            sentences.add(description);
          }
        });
    return String.join(" ", sentences);
  }

  private static boolean isNear(BitSet problemSeconds, int second) {
    return !problemSeconds
        .get(Math.max(0, second - MAX_PROBLEM_DISTANCE_S), second + MAX_PROBLEM_DISTANCE_S + 1)
        .isEmpty();
  }
}
