package dev.headstart.broker.shard.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.BrokerContext;
import dev.headstart.broker.shard.ShardStatistics;
import dev.headstart.broker.shard.replica.LocalReplicas;
import dev.headstart.core.Json;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.net.Connection;
import dev.headstart.core.net.MessageType;
import dev.headstart.replication.peer.ClusterScope;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;

/**
 * Polls every broker for its disk state and the statistics of the shards that it leads.
 * Thread-safe.
 */
final class ReportExchange {
  static final long POLL_INTERVAL_MS = 100;
  private static final MessageType REPORT = MessageType.fromBroker(210, "shard-report");
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final long DISK_STATE_LIFETIME_NS = TimeUnit.SECONDS.toNanos(2);

  record Report(boolean diskFull, List<ShardStatistics> shards) {}

  private record Observation(ShardStatistics statistics, long timeNs, long previousScoredCount) {}

  private final int brokerId;
  private final ClusterScope cluster;
  private final int shardCount;
  private final LocalReplicas replicas;
  private final PeerConnections peers;
  private final DiskWatermark disk;
  private final Set<Integer> polledBrokerIds = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Long> diskFullTimeNsByBroker = new ConcurrentHashMap<>();
  private final Map<Integer, Observation> observationByShard = new ConcurrentHashMap<>();

  ReportExchange(
      BrokerContext context, LocalReplicas replicas, PeerConnections peers, DiskWatermark disk) {
    this.brokerId = context.address().id();
    this.cluster = context.cluster();
    this.shardCount = context.config().cluster().shards();
    this.replicas = replicas;
    this.peers = peers;
    this.disk = disk;
    context
        .getClusterHandlers()
        .onRequest(REPORT, (connection, payload) -> completedFuture(Json.encode(createReport())));
  }

  void pollBrokers(List<BrokerAddress> brokers) {
    recordReport(brokerId, createReport());
    for (BrokerAddress broker : brokers) {
      peers
          .findConnection(broker.id(), REPORT)
          .ifPresent(connection -> pollBroker(broker.id(), connection));
    }
  }

  boolean isDiskFull() {
    long nowNs = System.nanoTime();
    return disk.isFull()
        || diskFullTimeNsByBroker.values().stream()
            .anyMatch(timeNs -> nowNs - timeNs < DISK_STATE_LIFETIME_NS);
  }

  List<ShardStatistics> getStatistics() {
    return observationByShard.values().stream()
        .map(
            observation ->
                observation
                    .statistics()
                    .withAgeMs(
                        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - observation.timeNs())))
        .sorted(Comparator.comparingInt(ShardStatistics::shard))
        .toList();
  }

  /**
   * Returns the leader's scored count of one poll before the latest. A replica below it is lagging.
   */
  long getPreviousScoredCount(int shard) {
    Observation observation = observationByShard.get(shard);
    return observation == null ? 0 : observation.previousScoredCount();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The next poll follows a failed one.
  private void pollBroker(int peerId, Connection connection) {
    if (polledBrokerIds.add(peerId)) {
      connection
          .request(REPORT, cluster.addClusterId(new byte[0]), POLL_TIMEOUT)
          .whenComplete(
              (response, failure) -> {
                polledBrokerIds.remove(peerId);
                if (failure == null) {
                  recordReport(peerId, Json.decode(response, Report.class));
                } else if (failure instanceof TimeoutException) {
                  peers.reconnect(peerId);
                }
              });
    }
  }

  private Report createReport() {
    return new Report(
        disk.isFull(),
        IntStream.range(0, shardCount)
            .mapToObj(replicas::findLeader)
            .flatMap(Optional::stream)
            .map(leader -> leader.getStatistics(brokerId))
            .toList());
  }

  private void recordReport(int reporterId, Report report) {
    long nowNs = System.nanoTime();
    if (report.diskFull()) {
      diskFullTimeNsByBroker.put(reporterId, nowNs);
    } else {
      diskFullTimeNsByBroker.remove(reporterId);
    }
    for (ShardStatistics statistics : report.shards()) {
      observationByShard.merge(
          statistics.shard(),
          new Observation(statistics, nowNs, 0),
          ReportExchange::mergeObservations);
    }
  }

  /** Ignores the lower counts of a deposed leader while its successor is reporting. */
  private static Observation mergeObservations(Observation previous, Observation next) {
    boolean isBehind =
        next.statistics().admittedCount() < previous.statistics().admittedCount()
            || next.statistics().scoredCount() < previous.statistics().scoredCount();
    return isBehind && next.timeNs() - previous.timeNs() < POLL_TIMEOUT.toNanos()
        ? previous
        : new Observation(next.statistics(), next.timeNs(), previous.statistics().scoredCount());
  }
}
