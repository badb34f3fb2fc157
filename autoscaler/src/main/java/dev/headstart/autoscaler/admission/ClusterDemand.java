package dev.headstart.autoscaler.admission;

import static java.util.Objects.requireNonNull;

import dev.headstart.autoscaler.signal.MovingAverage;
import dev.headstart.autoscaler.signal.TrafficSampler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The offered rate of each match over all brokers, from their admission reports. Not thread-safe.
 *
 * <p>When a limit applies, matches that are not bursting are admitted in full, and the brokers
 * split the remainder in proportion to their bursting traffic.
 */
final class ClusterDemand {
  private static final long STALE_AFTER_MS = 750;
  private static final double BASELINE_WINDOW_MS = 120_000;
  private static final double RATE_WINDOW_MS = 750;
  private static final double BURST_RATIO = 2;
  private static final double MAX_SPARED_SHARE = 0.9;

  /** The limit's worth of this many seconds is the largest batch of a quiet match. */
  private static final double MAX_UNTRACKED_BATCH_SECONDS = 0.05;

  /** The first messages of the matches that appeared in this period count as untracked traffic. */
  private static final double UNTRACKED_WINDOW_MS = 1000;

  /** A younger match has no baseline that could show it to be steady. */
  private static final double MIN_STEADY_AGE_MS = 10_000;

  private static final double MIN_TRACKED_RATE = 0.01;
  private static final int MAX_MATCH_COUNT = 4 * TrafficSampler.MAX_MATCH_COUNT;

  /**
   * One broker's part of a cluster-wide limit.
   *
   * @param sparedMatches matches that are admitted in full
   * @param steadyMatches those of them that are old enough to be known as steady
   * @param limitedMatches the other tracked matches
   * @param maxUntrackedCount a match that is not tracked is spared up to this many messages a batch
   * @param localRate messages per second that this broker admits of all other matches
   * @param limitedShare the rate of {@code limitedMatches}, as a share of the limit
   */
  record Allocation(
      Set<String> sparedMatches,
      Set<String> steadyMatches,
      Set<String> limitedMatches,
      double maxUntrackedCount,
      double localRate,
      double limitedShare) {
    /** A batch is atomic, so it is spared when most of its messages are. */
    boolean sparesBatch(Map<String, ? extends Number> countsByMatch) {
      return hasMajority(
          countsByMatch,
          (match, count) ->
              sparedMatches.contains(match)
                  || (count <= maxUntrackedCount && !limitedMatches.contains(match)));
    }

    /**
     * Returns whether the batch is small and all limited matches are quiet. The match with the
     * highest rate is always limited, and between another match's flushes that is a quiet one.
     */
    boolean isQuietBatch(Map<String, ? extends Number> countsByMatch) {
      return limitedShare <= 1 - MAX_SPARED_SHARE
          && hasMajority(countsByMatch, (match, count) -> count <= maxUntrackedCount);
    }

    boolean isSteadyBatch(Map<String, ? extends Number> countsByMatch) {
      return hasMajority(countsByMatch, (match, count) -> steadyMatches.contains(match));
    }

    private static boolean hasMajority(
        Map<String, ? extends Number> countsByMatch, BiPredicate<String, Double> isIncluded) {
      double balance = 0;
      for (Map.Entry<String, ? extends Number> entry : countsByMatch.entrySet()) {
        double count = entry.getValue().doubleValue();
        balance += isIncluded.test(entry.getKey(), count) ? count : -count;
      }
      return balance > 0;
    }
  }

  /** {@code isCurrent} is false for a report that had queued up behind others. */
  private record ReceivedReport(
      AdmissionReport report, long receivedMs, long unreportedMs, boolean isCurrent) {
    long getReadingMs() {
      return receivedMs - report.pipeline().backlogAgeMs();
    }
  }

  private static final class MatchDemand {
    final MovingAverage rate = new MovingAverage(RATE_WINDOW_MS);
    final MovingAverage localRate = new MovingAverage(RATE_WINDOW_MS);
    final MovingAverage baselineRate = new MovingAverage(BASELINE_WINDOW_MS);
    final double firstIntervalCount;

    MatchDemand(double firstIntervalCount) {
      this.firstIntervalCount = firstIntervalCount;
    }

    /** Returns the time for which the match has been tracked, up to the baseline's window. */
    double getAgeMs() {
      return baselineRate.getWeight();
    }
  }

  private final Map<String, ReceivedReport> peerReports = new TreeMap<>();
  private final Map<String, MatchDemand> matches = new TreeMap<>();
  private @Nullable ReceivedReport localReport;
  private double offeredRate;

  /**
   * Stores a peer's report and returns the share of it that is current. Reports that queued up
   * during a pause or a partition arrive together, and only {@link #STALE_AFTER_MS} of them count.
   */
  double addPeerReport(AdmissionReport report, long nowMs) {
    ReceivedReport previous = peerReports.get(report.brokerId());
    long unreportedMs =
        previous == null
            ? STALE_AFTER_MS
            : Math.min(
                STALE_AFTER_MS,
                previous.unreportedMs() + Math.max(0, nowMs - previous.receivedMs()));
    long currentMs = Math.min(unreportedMs, report.durationMs());
    peerReports.put(
        report.brokerId(),
        new ReceivedReport(
            report, nowMs, unreportedMs - currentMs, 2 * currentMs > report.durationMs()));
    return (double) currentMs / report.durationMs();
  }

  /** Ends one interval: combines this broker's {@code report} with the peers' latest. */
  void addLocalReport(AdmissionReport report, long nowMs) {
    peerReports.values().removeIf(peer -> nowMs - peer.receivedMs() > STALE_AFTER_MS);
    localReport = new ReceivedReport(report, nowMs, 0, /* isCurrent= */ true);
    Map<String, Double> localRates = new HashMap<>();
    addRates(report, localRates);
    Map<String, Double> rates = new HashMap<>(localRates);
    peerReports.values().forEach(peer -> addRates(peer.report(), rates));
    double durationMs = (double) report.durationMs();
    rates.forEach(
        (match, rate) -> {
          if (matches.size() < MAX_MATCH_COUNT) {
            matches.computeIfAbsent(match, unused -> new MatchDemand(rate * durationMs / 1000));
          }
        });
    matches.forEach(
        (match, demand) -> {
          demand.rate.addValue(rates.getOrDefault(match, 0.0), durationMs);
          demand.baselineRate.addValue(rates.getOrDefault(match, 0.0), durationMs);
          demand.localRate.addValue(localRates.getOrDefault(match, 0.0), durationMs);
        });
    matches.values().removeIf(demand -> demand.rate.getMean() < MIN_TRACKED_RATE);
    offeredRate = rates.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  /** Returns the messages per second offered to all brokers in the latest interval. */
  double getOfferedRate() {
    return offeredRate;
  }

  /** Returns the index of {@code brokerId} among the reporting brokers, on which they agree. */
  int getBrokerIndex(String brokerId) {
    return (int) peerReports.keySet().stream().filter(id -> id.compareTo(brokerId) < 0).count();
  }

  int getBrokerCount() {
    return peerReports.size() + 1;
  }

  /**
   * Returns false while the messages of {@code brokerId} may be old, after a pause or partition.
   */
  boolean isPeerCurrent(String brokerId, long nowMs) {
    ReceivedReport peer = peerReports.get(brokerId);
    return peer != null && peer.isCurrent() && nowMs - peer.receivedMs() <= STALE_AFTER_MS;
  }

  /** Returns the latest report of each broker, this one included. */
  List<AdmissionReport> getReports() {
    return listReceivedReports().stream().map(ReceivedReport::report).toList();
  }

  /** Counts each shard once: after a failover, both its old and its new leader have reported it. */
  double getBacklogCount() {
    Map<Integer, Double> backlogByShard = new TreeMap<>();
    listReceivedReports().stream()
        .sorted(Comparator.comparingLong(ReceivedReport::getReadingMs))
        .forEachOrdered(
            received -> backlogByShard.putAll(received.report().pipeline().backlogByShard()));
    return backlogByShard.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  void correctBacklog(BacklogModel backlog, long nowMs) {
    long firstMs = nowMs;
    long lastMs = Long.MIN_VALUE;
    long longestSaveMs = 0;
    for (ReceivedReport received : listReceivedReports()) {
      longestSaveMs = Math.max(longestSaveMs, received.report().pipeline().longestSaveMs());
      firstMs = Math.min(firstMs, received.getReadingMs());
      lastMs = Math.max(lastMs, received.getReadingMs());
    }
    // A reading lacks the messages that were still being saved.
    backlog.correctCount(getBacklogCount(), firstMs - longestSaveMs, lastMs, nowMs);
  }

  /**
   * Divides {@code limit} messages per second among the matches: steady ones, then new ones, then
   * bursting ones, each smallest first.
   */
  Allocation allocateLimit(double limit) {
    // The matches below this rate cannot cause an overload together, however much they vary.
    double negligibleRate = (1 - MAX_SPARED_SHARE) * limit / Math.max(1, matches.size());
    Predicate<MatchDemand> isBursting =
        demand ->
            demand.rate.getMean()
                > Math.max(negligibleRate, BURST_RATIO * demand.baselineRate.getMean());
    List<Map.Entry<String, MatchDemand>> ascending = new ArrayList<>(matches.entrySet());
    ascending.sort(
        Map.Entry.comparingByValue(
            Comparator.comparing(isBursting::test)
                .thenComparing(
                    demand ->
                        demand.getAgeMs() < MIN_STEADY_AGE_MS
                            && demand.rate.getMean() > negligibleRate)
                .thenComparingDouble(demand -> demand.rate.getMean())));
    Set<String> limited = new HashSet<>();
    Set<String> spared = new HashSet<>();
    Set<String> steady = new HashSet<>();
    double sparedRate = 0;
    double limitedRate = 0;
    double localLimitedRate = 0;
    for (Map.Entry<String, MatchDemand> entry : ascending) {
      MatchDemand demand = entry.getValue();
      double rate = demand.rate.getMean();
      int remainingCount = ascending.size() - spared.size();
      boolean withinFairShare = rate <= (limit - sparedRate) / remainingCount;
      boolean bursting = isBursting.test(demand);
      // At least one match stays limited, or the limit would have no effect.
      if (remainingCount > 1
          && (withinFairShare || !bursting)
          && sparedRate + rate <= MAX_SPARED_SHARE * limit) {
        spared.add(entry.getKey());
        sparedRate += rate;
        if (demand.getAgeMs() >= MIN_STEADY_AGE_MS) {
          steady.add(entry.getKey());
        }
      } else {
        limited.add(entry.getKey());
        limitedRate += rate;
        localLimitedRate += demand.localRate.getMean();
      }
    }
    double localShare = limitedRate > 0 ? localLimitedRate / limitedRate : 1.0 / getBrokerCount();
    double maxUntrackedCount = MAX_UNTRACKED_BATCH_SECONDS * limit;
    double untrackedCount =
        matches.values().stream()
            .filter(demand -> demand.getAgeMs() <= UNTRACKED_WINDOW_MS)
            .mapToDouble(demand -> Math.min(demand.firstIntervalCount, maxUntrackedCount))
            .sum();
    // A burst can hide among untracked matches if many appear, or there are too many to track.
    boolean mayHideBurst =
        untrackedCount > 2 * maxUntrackedCount
            || matches.size() >= MAX_MATCH_COUNT
            || (limited.contains(TrafficSampler.OVERFLOW_MATCH)
                && requireNonNull(matches.get(TrafficSampler.OVERFLOW_MATCH)).rate.getMean()
                    > (1 - MAX_SPARED_SHARE) * limit);
    return new Allocation(
        spared,
        steady,
        limited,
        mayHideBurst ? 0 : maxUntrackedCount,
        (limit - sparedRate) * localShare,
        limit > 0 ? limitedRate / limit : 1);
  }

  private List<ReceivedReport> listReceivedReports() {
    return Stream.concat(Stream.ofNullable(localReport), peerReports.values().stream()).toList();
  }

  private static void addRates(AdmissionReport report, Map<String, Double> rates) {
    report
        .offeredCounts()
        .forEach(
            (match, count) -> rates.merge(match, count * 1000 / report.durationMs(), Double::sum));
  }
}
