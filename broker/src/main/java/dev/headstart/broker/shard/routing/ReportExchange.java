package dev.headstart.broker.shard.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.BrokerContext;
import dev.headstart.broker.rpc.PeerRpc;
import dev.headstart.broker.rpc.RpcMethod;
import dev.headstart.broker.shard.ShardStatistics;
import dev.headstart.broker.shard.replica.LocalReplicas;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.net.TrafficClass;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Polls every broker for its disk state and the statistics of the shards that it leads.
 * Thread-safe.
 */
final class ReportExchange {
  static final long POLL_INTERVAL_MS = 100;
  private static final RpcMethod<Boolean, Report> REPORT =
      RpcMethod.ofJson(210, "shard-report", TrafficClass.QUERY, Boolean.class, Report.class);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final long DISK_STATE_LIFETIME_NS = TimeUnit.SECONDS.toNanos(2);

  record Report(boolean diskFull, List<ShardStatistics> shards) {}

  private record Observation(ShardStatistics statistics, long timeNs, long previousScoredCount) {}

  private final int brokerId;

  private final int shardCount;
  private final LocalReplicas replicas;
  private final PeerRpc rpc;
  private final DiskWatermark disk;
  private final Set<Integer> polledBrokerIds = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Long> diskFullTimeNsByBroker = new ConcurrentHashMap<>();
  private final Map<Integer, Observation> observationByShard = new ConcurrentHashMap<>();

  ReportExchange(BrokerContext context, LocalReplicas replicas, DiskWatermark disk) {
    this.brokerId = context.address().id();

    this.shardCount = context.config().cluster().shards();
    this.replicas = replicas;
    this.rpc = context.rpc();
    this.disk = disk;
    rpc.registerHandler(REPORT, (sender, ignored) -> completedFuture(createReport()));
  }

  void pollBrokers(List<BrokerAddress> brokers) {
    recordReport(brokerId, createReport());
    for (BrokerAddress broker : brokers) {
      if (broker.id() != brokerId) {
        pollBroker(broker.id());
      }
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
  private void pollBroker(int peerId) {
    if (polledBrokerIds.add(peerId)) {
      rpc.call(peerId, REPORT, true, POLL_TIMEOUT)
          .whenComplete(
              (response, failure) -> {
                polledBrokerIds.remove(peerId);
                if (failure == null) {
                  recordReport(peerId, response);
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
