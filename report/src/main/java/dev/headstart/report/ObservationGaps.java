package dev.headstart.report;

import dev.headstart.core.history.ProducerWait;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * Finds the intervals in which messages may have missed the deadline inside their producers, where
 * no broker can count them. Seconds and milliseconds count from the start of the report's range.
 * Not thread-safe.
 */
final class ObservationGaps {

  /** A match with a message this close to an outage, or within its length, may have sent in it. */
  private static final int LIVE_MARGIN_S = 60;

  /** Up to this length, received messages show that seconds without a sample were no outage. */
  private static final int MAX_FAILOVER_S = 10;

  private static final int RATE_WINDOW_S = 10;
  private static final int MAX_CATCH_UP_S = 60;
  private static final double CATCH_UP_RATIO = 1.25;

  /**
   * A message that was produced from {@code startMs} until {@code endMs} may have been late.
   *
   * @param messageCount the messages of the batch that is known to have waited
   * @param share the fraction of the match's messages that may have waited
   */
  record Gap(long startMs, long endMs, long messageCount, double share, Problem cause) {
    Gap(long startMs, long endMs, long messageCount, Problem cause) {
      this(startMs, endMs, messageCount, 1, cause);
    }

    Gap moveEnd(long nextEndMs) {
      return new Gap(startMs, nextEndMs, messageCount, share, cause);
    }
  }

  private record Run(int startS, int endS) {}

  private final long deadlineMs;
  private final NavigableSet<Integer> sampledSeconds = new TreeSet<>();
  private final Set<Integer> unavailableSeconds = new HashSet<>();
  private final List<Gap> commonGaps = new ArrayList<>();
  private final List<ProducerWaits.Interval> producerWaits = new ArrayList<>();
  private final Set<Integer> receiptSeconds = new HashSet<>();
  private final NavigableMap<Integer, Integer> minLatenciesMsBySecond = new TreeMap<>();
  private final Map<String, NavigableMap<Integer, Long>> receiptsByMatch = new HashMap<>();
  private final Map<String, List<Gap>> blockagesByMatch = new HashMap<>();

  ObservationGaps(long deadlineMs) {
    this.deadlineMs = deadlineMs;
  }

  void addSample(int second, List<String> problems) {
    sampledSeconds.add(second);
    if (problems.contains("shard_unavailable")) {
      unavailableSeconds.add(second);
    }
  }

  void addReceipts(String match, int second, long count) {
    receiptSeconds.add(second);
    getReceipts(match).merge(second, count, Long::sum);
  }

  /** Records the latency of messages that were received in {@code second}. */
  void addLatency(int second, int latencyMs) {
    minLatenciesMsBySecond.merge(second, latencyMs, Math::min);
  }

  boolean hasReceipts(String match, int startS, int endS) {
    return startS < endS && !getReceipts(match).subMap(startS, endS).isEmpty();
  }

  /**
   * Records a noted batch that had waited {@code waitMs} in {@code second}, and blocked its
   * producer.
   */
  void addBlockage(String match, int second, long waitMs, long latencyMs, long messageCount) {
    long timeMs = second * 1000L + 500;
    if (waitMs + latencyMs > deadlineMs) {
      blockagesByMatch
          .computeIfAbsent(match, key -> new ArrayList<>())
          .add(
              new Gap(
                  timeMs - waitMs,
                  timeMs + Math.min(0, latencyMs - deadlineMs),
                  messageCount,
                  Problem.BLOCKED_PRODUCER));
    }
  }

  void addProducerWaits(List<ProducerWaits.Interval> intervals) {
    producerWaits.addAll(intervals);
  }

  /** Records an interval in which the history is incomplete for every match. */
  void addCommonGap(int startS, int endS, Problem cause) {
    commonGaps.add(new Gap(startS * 1000L, endS * 1000L, 0, cause));
  }

  int countAvailableSeconds(int durationS) {
    return (int) sampledSeconds.subSet(0, durationS).stream().filter(this::isAvailable).count();
  }

  /** Returns the first second in which every shard was available, or else {@code defaultS}. */
  int findFirstAvailableSecond(int defaultS) {
    return sampledSeconds.stream().filter(this::isAvailable).findFirst().orElse(defaultS);
  }

  Set<String> listMatches() {
    Set<String> matches = new TreeSet<>(receiptsByMatch.keySet());
    matches.addAll(blockagesByMatch.keySet());
    return matches;
  }

  /** Returns the gaps from {@code startS} until {@code endS} that can affect every match. */
  List<Gap> findOutages(int startS, int endS) {
    List<Gap> outages = new ArrayList<>();
    for (Run run : findRuns(startS, endS, second -> !isAvailable(second))) {
      if (run.endS - run.startS > MAX_FAILOVER_S) {
        addOutage(outages, run, 0);
      } else {
        for (Run silence :
            findRuns(run.startS, run.endS, second -> !receiptSeconds.contains(second))) {
          // Messages on both sides show that the stall included parts of those seconds.
          boolean interruptsTraffic =
              receiptSeconds.contains(silence.startS - 1) && receiptSeconds.contains(silence.endS);
          addOutage(outages, silence, interruptsTraffic ? 500 : 0);
        }
      }
    }
    return outages;
  }

  /** Returns the gaps of {@code match} , which may overlap. */
  List<Gap> findGaps(String match, List<Gap> outages) {
    NavigableMap<Integer, Long> receipts = getReceipts(match);
    List<Gap> gaps = new ArrayList<>(blockagesByMatch.getOrDefault(match, List.of()));
    outages.stream().filter(outage -> isLiveAround(receipts, outage)).forEach(gaps::add);
    producerWaits.stream()
        .filter(wait -> wait.source().mayConcernMatch(match))
        .map(wait -> createGap(wait, receipts))
        .filter(gap -> gap.startMs < gap.endMs && isLiveAround(receipts, gap))
        .forEach(gaps::add);
    gaps.replaceAll(gap -> extendThroughCatchUp(receipts, gap));
    // A range that starts with a producer's first batch is not affected by the time before it.
    gaps.replaceAll(gap -> gap.cause == Problem.NEW_PRODUCER ? gap : extendToRecovery(gap));
    commonGaps.stream().filter(gap -> isLiveAround(receipts, gap)).forEach(gaps::add);
    return gaps;
  }

  /** A producer whose rate is unknown may have had all of the match's messages. */
  private Gap createGap(ProducerWaits.Interval wait, NavigableMap<Integer, Long> receipts) {
    int startS = (int) Math.floorDiv(wait.startMs(), 1000);
    double matchRate =
        receipts.subMap(startS - RATE_WINDOW_S, startS).values().stream()
                .mapToLong(Long::longValue)
                .sum()
            / (double) RATE_WINDOW_S;
    double rate = wait.source().rate();
    return new Gap(
        wait.startMs(),
        wait.endMs() - Math.max(0, deadlineMs - findLatencyAfterMs(wait)),
        0,
        rate == 0 || rate >= matchRate ? 1 : rate / matchRate,
        switch (wait.source().kind()) {
          case BLOCKED -> Problem.BLOCKED_PRODUCER;
          case FIRST -> Problem.NEW_PRODUCER;
          default -> Problem.SILENT_PRODUCER;
        });
  }

  /**
   * Returns the lowest latency of the next two seconds, which the messages that waited behind a
   * blocked batch had in addition. The second of its end has that batch's own latency.
   */
  private long findLatencyAfterMs(ProducerWaits.Interval wait) {
    int endS = (int) Math.floorDiv(wait.endMs(), 1000);
    return wait.source().kind() != ProducerWait.Kind.BLOCKED
        ? 0
        : minLatenciesMsBySecond.subMap(endS + 1, endS + 3).values().stream()
            .mapToInt(Integer::intValue)
            .min()
            .orElse(0);
  }

  /**
   * Adds {@code run} with {@code marginMs} on each side, less the deadline, in which a message is
   * not yet late.
   */
  private void addOutage(List<Gap> outages, Run run, long marginMs) {
    long startMs = run.startS * 1000L - marginMs;
    long endMs = run.endS * 1000L + marginMs - deadlineMs;
    if (startMs < endMs) {
      outages.add(new Gap(startMs, endMs, 0, Problem.OUTAGE));
    }
  }

  private static List<Run> findRuns(int startS, int endS, IntPredicate isIncluded) {
    List<Run> runs = new ArrayList<>();
    int runStartS = startS;
    for (int second = startS; second <= endS; second++) {
      if (second == endS || !isIncluded.test(second)) {
        if (second > runStartS) {
          runs.add(new Run(runStartS, second));
        }
        runStartS = second + 1;
      }
    }
    return runs;
  }

  /** While producers send their backlog, new messages wait behind it. */
  private Gap extendThroughCatchUp(NavigableMap<Integer, Long> receipts, Gap gap) {
    int startS = (int) Math.floorDiv(gap.startMs, 1000);
    double rate =
        receipts.subMap(startS - 1 - RATE_WINDOW_S, startS - 1).values().stream()
            .mapToLong(Long::longValue)
            .average()
            .orElse(Double.POSITIVE_INFINITY);
    int recoveryS = (int) Math.floorDiv(gap.endMs + deadlineMs, 1000);
    // The backlog is at most the gap's messages, and the second of the recovery is partly empty.
    double backlogCount = rate * (gap.endMs - gap.startMs) / 1000;
    int second = recoveryS + 1;
    while (second < recoveryS + MAX_CATCH_UP_S
        && backlogCount > 0
        && receipts.getOrDefault(second, 0L) > CATCH_UP_RATIO * rate) {
      backlogCount -= receipts.getOrDefault(second++, 0L) - rate;
    }
    return second == recoveryS + 1 ? gap : gap.moveEnd(second * 1000L - deadlineMs);
  }

  /** In a long gap, a producer whose buffer is full drops its newest messages too. */
  private Gap extendToRecovery(Gap gap) {
    long recoveryMs = Math.floorDiv(gap.endMs + deadlineMs + 999, 1000) * 1000;
    return gap.endMs - gap.startMs >= deadlineMs ? gap.moveEnd(recoveryMs) : gap;
  }

  private static boolean isLiveAround(NavigableMap<Integer, Long> receipts, Gap gap) {
    long marginS = Math.max(LIVE_MARGIN_S, (gap.endMs - gap.startMs) / 1000);
    Integer second = receipts.ceilingKey((int) (gap.startMs / 1000 - marginS));
    return second != null && second <= gap.endMs / 1000 + marginS;
  }

  private boolean isAvailable(int second) {
    return sampledSeconds.contains(second) && !unavailableSeconds.contains(second);
  }

  private NavigableMap<Integer, Long> getReceipts(String match) {
    return receiptsByMatch.computeIfAbsent(match, key -> new TreeMap<>());
  }
}
