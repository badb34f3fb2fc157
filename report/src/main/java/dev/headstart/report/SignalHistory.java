package dev.headstart.report;

import dev.headstart.core.control.ClusterStatus;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Signal levels and alerts by second, and the firings derived from them. Not thread-safe. */
final class SignalHistory {
  private static final int MIN_GAP_BETWEEN_FIRINGS_S = 10;

  private static final long DECAY_MS = 60_000;

  private final Map<Integer, Map<String, Double>> levelsBySecond = new HashMap<>();
  private final Map<String, Map<String, BitSet>> firingSecondsBySignal = new TreeMap<>();

  /** The counts of a live cluster, which replace those derived from the levels. */
  private @Nullable Map<String, ClusterStatus.SignalRecord> recordsBySignal;

  private final Map<String, BitSet> alertSecondsByMatch = new HashMap<>();

  void addAlert(int second, String match) {
    alertSecondsByMatch.computeIfAbsent(match, key -> new BitSet()).set(second);
  }

  Map<String, BitSet> getAlertSecondsByMatch() {
    return alertSecondsByMatch;
  }

  BitSet listAlertSeconds() {
    BitSet seconds = new BitSet();
    alertSecondsByMatch.values().forEach(seconds::or);
    return seconds;
  }

  /**
   * Returns the seconds of the alerts in which a burst began. An alert can join several warnings,
   * so it is true only from the first one that led to that burst, and until one that follows its
   * decay.
   */
  BitSet listTrueAlertSeconds(List<GroundTruth.Burst> bursts) {
    BitSet trueSeconds = new BitSet();
    for (GroundTruth.Burst burst : bursts) {
      BitSet seconds = alertSecondsByMatch.getOrDefault(burst.match(), new BitSet());
      NavigableSet<Long> firingsMs = new TreeSet<>();
      firingSecondsBySignal
          .values()
          .forEach(
              byMatch ->
                  firingsMs.addAll(
                      listFiringTimesMs(byMatch.getOrDefault(burst.match(), new BitSet()))));
      int alertS = seconds.nextSetBit(Math.max(0, (int) (burst.onsetMs() / 1000) - 1));
      if (alertS < 0 || alertS * 1000L > burst.peakMs()) {
        continue;
      }
      int startS = seconds.previousClearBit(alertS) + 1;
      int endS = seconds.nextClearBit(alertS);
      Long warningMs = firingsMs.ceiling(burst.peakMs() - BurstFinder.MAX_LEAD_MS);
      if (startS * 1000L < burst.peakMs() - BurstFinder.MAX_LEAD_MS
          && warningMs != null
          && warningMs < burst.onsetMs()) {
        startS = (int) (warningMs / 1000);
      }
      Long laterMs = firingsMs.higher(burst.peakMs() + DECAY_MS);
      trueSeconds.set(startS, laterMs == null ? endS : (int) Math.min(endS, laterMs / 1000));
    }
    return trueSeconds;
  }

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
        if (next.isPresent() && !next.get().hasWarning()) {
          continue; // The signal reacts to the burst itself.
        }
        if (next.isPresent()) {
          hitCount++;
          firingCount++;
          if (firingMs / 1000 < next.get().onsetMs() / 1000) {
            firstHitsMs.putIfAbsent(next.get(), firingMs);
          }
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
