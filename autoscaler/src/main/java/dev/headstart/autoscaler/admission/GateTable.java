package dev.headstart.autoscaler.admission;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/** The latest report of every gate, this one included, and the peers' counts. Not thread-safe. */
final class GateTable {
  private static final long STALE_AFTER_MS = 750;

  /** The growth of a peer's counts, of which only {@code share} is recent enough to be included. */
  record Change(
      double share,
      double admittedCount,
      double finishedCount,
      double ceilingCount,
      double largeBatchCount,
      Map<String, Double> quotaCounts) {
    static final Change NONE = new Change(0, 0, 0, 0, 0, Map.of());
  }

  private record ReceivedReport(AdmissionReport report, long receivedMs) {
    long getReadingMs() {
      return receivedMs - report.pipeline().backlogAgeMs();
    }
  }

  private static final class Peer {
    final Map<String, Long> quotaCounts = new HashMap<>();
    AdmissionNotice notice;
    long receivedMs;

    /** The time that this gate has seen pass, and that no notice of the peer has covered yet. */
    long uncoveredMs = STALE_AFTER_MS;

    Peer(AdmissionNotice notice, long nowMs) {
      this.notice = notice;
      receivedMs = nowMs;
      quotaCounts.putAll(notice.quotaCounts());
    }
  }

  private final String brokerId;
  private final Map<String, ReceivedReport> reports = new TreeMap<>();
  private final Map<String, Peer> peers = new HashMap<>();

  GateTable(String brokerId) {
    this.brokerId = brokerId;
  }

  /**
   * Stores a peer's counts. After a pause or a partition, the counts of many seconds arrive
   * together, and only those of {@link #STALE_AFTER_MS} are still in the window or the buckets.
   */
  Change addNotice(AdmissionNotice notice, long nowMs) {
    Peer peer = peers.get(notice.brokerId());
    if (peer == null || peer.notice.startMs() != notice.startMs()) {
      peers.put(notice.brokerId(), new Peer(notice, nowMs));
      return Change.NONE;
    }
    AdmissionNotice previous = peer.notice;
    long durationMs = notice.timeMs() - previous.timeMs();
    if (durationMs < 0) {
      return Change.NONE;
    }
    long uncoveredMs =
        Math.min(STALE_AFTER_MS, peer.uncoveredMs + Math.max(0, nowMs - peer.receivedMs));
    double share = durationMs <= uncoveredMs ? 1 : (double) uncoveredMs / durationMs;
    peer.uncoveredMs = Math.max(0, uncoveredMs - durationMs);
    peer.notice = notice;
    peer.receivedMs = nowMs;
    Map<String, Double> quotaCounts = new HashMap<>();
    notice
        .quotaCounts()
        .forEach(
            (tenant, count) -> {
              Long previousCount = peer.quotaCounts.put(tenant, count);
              quotaCounts.put(
                  tenant, share * (count - (previousCount == null ? 0 : previousCount)));
            });
    return new Change(
        share,
        share * (notice.admittedCount() - previous.admittedCount()),
        share * (notice.finishedCount() - previous.finishedCount()),
        share * (notice.ceilingCount() - previous.ceilingCount()),
        share * (notice.largeBatchCount() - previous.largeBatchCount()),
        quotaCounts);
  }

  void addReport(AdmissionReport report, long nowMs) {
    reports.put(report.getBrokerId(), new ReceivedReport(report, nowMs));
    if (report.getBrokerId().equals(brokerId)) {
      reports.values().removeIf(received -> nowMs - received.receivedMs() > STALE_AFTER_MS);
    }
  }

  /** Returns the number of gates that are reporting, this one included. */
  int getGateCount() {
    return reports.size() + (reports.containsKey(brokerId) ? 0 : 1);
  }

  List<AdmissionReport> listReports() {
    return reports.values().stream().map(ReceivedReport::report).toList();
  }

  /** Returns the latest notices of the peers that are not silent. */
  List<AdmissionNotice> listNotices(long nowMs) {
    return peers.values().stream()
        .filter(peer -> nowMs - peer.receivedMs <= STALE_AFTER_MS)
        .map(peer -> peer.notice)
        .toList();
  }

  /** Returns the longest wait that a peer has announced within the last {@code maxAgeMs}. */
  long findLongestWaitMs(long maxAgeMs, long nowMs) {
    long waitMs = 0;
    for (Peer peer : peers.values()) {
      if (peer.notice.waitMs() > 0 && nowMs - peer.receivedMs <= maxAgeMs) {
        waitMs = Math.max(waitMs, peer.notice.waitMs() + nowMs - peer.receivedMs);
      }
    }
    return waitMs;
  }

  /** Returns what the peers with a lower id have claimed within the last {@code maxAgeMs}. */
  long sumPrecedingClaims(long maxAgeMs, long nowMs) {
    long count = 0;
    for (Peer peer : peers.values()) {
      if (peer.notice.brokerId().compareTo(brokerId) < 0 && nowMs - peer.receivedMs <= maxAgeMs) {
        count += peer.notice.claimedCount();
      }
    }
    return count;
  }

  /** Returns the sum over the latest reports of {@code count} per second. */
  double sumRates(ToDoubleFunction<AdmissionReport> count) {
    return reports.values().stream()
        .map(ReceivedReport::report)
        .mapToDouble(report -> 1000 * count.applyAsDouble(report) / report.durationMs())
        .sum();
  }

  /** Counts each shard once: after a failover, both its old and its new leader have reported it. */
  double getBacklogCount() {
    Map<Integer, Double> backlogByShard = new TreeMap<>();
    reports.values().stream()
        .sorted(Comparator.comparingLong(ReceivedReport::getReadingMs))
        .forEachOrdered(
            received -> backlogByShard.putAll(received.report().pipeline().backlogByShard()));
    return backlogByShard.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  void correctBacklog(BacklogModel backlog, long nowMs) {
    long firstMs = nowMs;
    long lastMs = Long.MIN_VALUE;
    long longestSaveMs = 0;
    for (ReceivedReport received : reports.values()) {
      longestSaveMs = Math.max(longestSaveMs, received.report().pipeline().longestSaveMs());
      firstMs = Math.min(firstMs, received.getReadingMs());
      lastMs = Math.max(lastMs, received.getReadingMs());
    }
    // A reading lacks the messages that were still being saved.
    backlog.correctCount(getBacklogCount(), firstMs - longestSaveMs, lastMs, nowMs);
  }
}
