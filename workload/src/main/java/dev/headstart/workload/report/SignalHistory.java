package dev.headstart.workload.report;

import dev.headstart.core.control.ClusterStatus;
import dev.headstart.workload.trace.GroundTruth;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Signal levels by second, and the firings derived from them. Not thread-safe. */
final class SignalHistory {
  private static final int MIN_GAP_BETWEEN_FIRINGS_S = 10;

  private static final long DECAY_MS = 60_000;

  private final Map<Integer, Map<String, Double>> levelsBySecond = new HashMap<>();
  private final Map<String, Map<String, BitSet>> firingSecondsBySignal = new TreeMap<>();

  /** The counts of a live cluster, which replace those derived from the levels. */
  private @Nullable Map<String, ClusterStatus.SignalRecord> recordsBySignal;

  void recordLevel(int second, String match, String signal, double level) {
    levelsBySecond
        .computeIfAbsent(second, key -> new TreeMap<>())
        .merge(signal, Math.round(level * 100) / 100.0, Math::max);
    BitSet firingSeconds =
        firingSecondsBySignal
            .computeIfAbsent(signal, key -> new TreeMap<>())
            .computeIfAbsent(match, key -> new BitSet());
    if (level >= 1) {
      firingSeconds.set(second);
    }
  }

  void setRecords(
      List<ClusterStatus.SignalRecord> opening, List<ClusterStatus.SignalRecord> closing) {
    Map<String, ClusterStatus.SignalRecord> differences = new HashMap<>();
    closing.forEach(record -> differences.put(record.signal(), record));
    // A count that has fallen was reset during the run.
    opening.forEach(
        first ->
            differences.computeIfPresent(
                first.signal(),
                (signal, last) ->
                    last.hits() < first.hits() || last.falseAlarms() < first.falseAlarms()
                        ? last
                        : new ClusterStatus.SignalRecord(
                            signal,
                            last.hits() - first.hits(),
                            last.falseAlarms() - first.falseAlarms(),
                            last.totalLeadMs() - first.totalLeadMs())));
    differences
        .keySet()
        .forEach(signal -> firingSecondsBySignal.computeIfAbsent(signal, key -> new TreeMap<>()));
    recordsBySignal = differences;
  }

  Map<String, Double> getLevels(int second) {
    return levelsBySecond.getOrDefault(second, Map.of());
  }

  List<SignalAccuracy> computeStatistics(List<GroundTruth.Burst> bursts) {
    return firingSecondsBySignal.entrySet().stream()
        .map(entry -> evaluateSignal(entry.getKey(), entry.getValue(), bursts))
        .toList();
  }

  private SignalAccuracy evaluateSignal(
      String signal, Map<String, BitSet> firingSecondsByMatch, List<GroundTruth.Burst> bursts) {
    int firingCount = 0;
    int hitCount = 0;
    Map<GroundTruth.Burst, Long> firstHitsMs = new HashMap<>();
    for (Map.Entry<String, BitSet> entry : firingSecondsByMatch.entrySet()) {
      for (long firingMs : listFiringTimesMs(entry.getValue())) {
        Optional<GroundTruth.Burst> next =
            findPeak(bursts, entry.getKey(), firingMs, Long.MAX_VALUE)
                .filter(burst -> firingMs / 1000 >= burst.warningMs() / 1000);
        if (next.isPresent()) {
          hitCount++;
          firingCount++;
          firstHitsMs.putIfAbsent(next.get(), firingMs);
        } else if (findPeak(bursts, entry.getKey(), firingMs - DECAY_MS, firingMs).isEmpty()) {
          firingCount++;
        }
      }
    }
    if (recordsBySignal != null) {
      ClusterStatus.SignalRecord record = recordsBySignal.get(signal);
      hitCount = record == null ? 0 : (int) record.hits();
      firingCount = record == null ? 0 : (int) (record.hits() + record.falseAlarms());
    }
    return new SignalAccuracy(
        signal,
        firingCount,
        hitCount,
        firingCount == 0 ? null : (double) hitCount / firingCount,
        firstHitsMs.size(),
        computeMedianLeadS(firstHitsMs, GroundTruth.Burst::onsetMs),
        computeMedianLeadS(firstHitsMs, GroundTruth.Burst::peakMs));
  }

  private static List<Long> listFiringTimesMs(BitSet seconds) {
    return seconds.stream()
        .filter(
            second ->
                seconds.get(Math.max(0, second - MIN_GAP_BETWEEN_FIRINGS_S), second).isEmpty())
        .mapToObj(second -> second * 1000L)
        .toList();
  }

  private static Optional<GroundTruth.Burst> findPeak(
      List<GroundTruth.Burst> bursts, String match, long fromMs, long toMs) {
    return bursts.stream()
        .filter(
            burst ->
                burst.match().equals(match) && burst.peakMs() >= fromMs && burst.peakMs() <= toMs)
        .findFirst();
  }

  private static @Nullable Double computeMedianLeadS(
      Map<GroundTruth.Burst, Long> firstHitsMs, ToLongFunction<GroundTruth.Burst> referenceMs) {
    long[] leadsMs =
        firstHitsMs.entrySet().stream()
            .mapToLong(hit -> referenceMs.applyAsLong(hit.getKey()) - hit.getValue())
            .sorted()
            .toArray();
    return leadsMs.length == 0
        ? null
        : (leadsMs[(leadsMs.length - 1) / 2] + leadsMs[leadsMs.length / 2]) / 2000.0;
  }
}
