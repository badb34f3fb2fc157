package dev.headstart.report;

import dev.headstart.core.history.ProducerWait;
import dev.headstart.report.BrokerFailures.Failure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Selects the recorded waits of producers that can hide late messages. Not thread-safe. */
final class ProducerWaits {
  /** Milliseconds count from the start of the report's range. */
  record Interval(long startMs, long endMs, ProducerWait source) {}

  private record SilenceId(int producerHash, long startMs) {}

  private static final int WAIT_BYTES = 160;

  private final long rangeStartMs;
  private final long deadlineMs;
  private final ReportBudget budget;
  private final List<ProducerWait> waits = new ArrayList<>();
  private final Map<SilenceId, ProducerWait> openSilences = new HashMap<>();

  /** The match masks of the {@link ProducerWait.Kind#FIRST} rows. */
  private final NavigableMap<Long, Long> firstMasksBySecond = new TreeMap<>();

  ProducerWaits(long rangeStartMs, long deadlineMs, ReportBudget budget) {
    this.rangeStartMs = rangeStartMs;
    this.deadlineMs = deadlineMs;
    this.budget = budget;
  }

  /** Takes the waits of each producer in the order in which they were recorded. */
  void addWait(ProducerWait wait) {
    if (wait.kind() == ProducerWait.Kind.FIRST) {
      budget.chargeBytes(ReportBudget.MAP_ENTRY_BYTES);
      firstMasksBySecond.merge(
          Math.floorDiv(wait.endMs() - rangeStartMs, 1000), wait.matchMask(), (a, b) -> a | b);
      return;
    }
    SilenceId id = new SilenceId(wait.producerHash(), wait.startMs());
    if (wait.kind() == ProducerWait.Kind.SILENT) {
      budget.chargeBytes(WAIT_BYTES);
      openSilences.put(id, wait);
      return;
    }
    if (wait.kind() != ProducerWait.Kind.BLOCKED && openSilences.remove(id) != null) {
      budget.chargeBytes(-WAIT_BYTES);
    }
    if (wait.kind() == ProducerWait.Kind.BLOCKED
        || (wait.kind() == ProducerWait.Kind.UNEXPLAINED
            && wait.endMs() - wait.startMs() > deadlineMs)) {
      budget.chargeBytes(WAIT_BYTES);
      waits.add(wait);
    }
  }

  /**
   * Returns the intervals in which a producer was blocked, or was silent without an explanation
   * through a broker's failure. Those of one producer do not overlap.
   *
   * @param clusterStartS no producer waits for its first batch through a failure up to this second
   */
  List<Interval> listIntervals(List<Failure> failures, int clusterStartS) {
    List<Interval> intervals = new ArrayList<>();
    for (ProducerWait wait :
        Stream.concat(waits.stream(), openSilences.values().stream()).toList()) {
      long startMs = wait.startMs() - rangeStartMs;
      long endMs = wait.endMs() - rangeStartMs;
      if (wait.kind() == ProducerWait.Kind.BLOCKED) {
        intervals.add(new Interval(startMs, endMs, wait));
        continue;
      }
      for (Failure failure : failures) {
        if (startMs < failure.latestS() * 1000L && endMs >= failure.earliestS() * 1000L) {
          // A producer needs some time to notice the recovery.
          long recoveryMs = (failure.endS() + BrokerFailures.MAX_DETECTION_S) * 1000L;
          intervals.add(
              new Interval(
                  Math.max(startMs, failure.earliestS() * 1000L),
                  wait.kind() == ProducerWait.Kind.SILENT
                      ? recoveryMs
                      : Math.min(endMs, recoveryMs),
                  wait));
        }
      }
    }
    return Stream.concat(
            joinOverlaps(intervals),
            failures.stream()
                .filter(failure -> failure.latestS() > clusterStartS)
                .flatMap(failure -> listFirstIntervals(failure).stream()))
        .toList();
  }

  /** Returns the time from {@code failure} until each match's latest first batch without an age. */
  private List<Interval> listFirstIntervals(Failure failure) {
    List<Interval> intervals = new ArrayList<>();
    long matchMask = 0;
    for (Map.Entry<Long, Long> entry :
        firstMasksBySecond
            .subMap(
                (long) failure.earliestS(),
                true,
                (long) failure.endS() + BrokerFailures.MAX_DETECTION_S,
                false)
            .descendingMap()
            .entrySet()) {
      if ((entry.getValue() & ~matchMask) != 0) {
        matchMask |= entry.getValue();
        intervals.add(
            new Interval(
                failure.earliestS() * 1000L,
                (entry.getKey() + 1) * 1000,
                new ProducerWait(ProducerWait.Kind.FIRST, 0, 0, 0, 0, matchMask)));
      }
    }
    return intervals;
  }

  private static Stream<Interval> joinOverlaps(List<Interval> intervals) {
    intervals.sort(
        Comparator.comparingInt((Interval interval) -> interval.source.producerHash())
            .thenComparingLong(Interval::startMs));
    Deque<Interval> joined = new ArrayDeque<>();
    for (Interval interval : intervals) {
      Interval last = joined.peekLast();
      if (last != null
          && last.source.producerHash() == interval.source.producerHash()
          && interval.startMs < last.endMs) {
        joined.removeLast();
        joined.add(
            new Interval(
                last.startMs,
                Math.max(last.endMs, interval.endMs),
                last.source.addMatches(interval.source.matchMask())));
      } else {
        joined.add(interval);
      }
    }
    return joined.stream();
  }
}
