package dev.headstart.core.config;

import static dev.headstart.core.config.ConfigChecks.require;

import dev.headstart.core.InvalidInputException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The {@code cluster} section, identical on every node.
 *
 * @param brokers the brokers that form the cluster
 * @param configuredShards the shard count, fixed when the cluster is created; if it is empty, a
 *     broker takes that of its cluster
 * @param lanes the count of active lanes; see {@link #getLaneCount}
 * @param replicas the number of voters of every group
 * @param singleMachine lets replicas share a machine, which gives up the two-machine promise; only
 *     {@code headstart local} should set it
 * @param shadow whether the cluster only observes mirrored traffic, with a simulated fleet, and
 *     saves no message; fixed when the cluster is created
 */
public record ClusterConfig(
    List<BrokerAddress> brokers,
    @ConfigKey("shards") Optional<Integer> configuredShards,
    Optional<Integer> lanes,
    int replicas,
    boolean singleMachine,
    boolean shadow) {
  public static final int DEFAULT_PORT = 7400;

  /** The default and the minimum of {@code replicas}. */
  public static final int REPLICA_COUNT = 3;

  private static final int MAX_REPLICA_COUNT = 5;
  private static final int MAX_SHARDS = 16;

  /** Each shard pays for its own log entries; see journal/shard-count.md. */
  private static final int DEFAULT_SHARDS = 1;

  private static final int MAX_LANES = 64;

  /**
   * From this many brokers, a cluster has one lane for each by default. Lanes let one key use all
   * brokers, and on three they only cost CPU. See journal/lanes.md.
   */
  public static final int MIN_BROKERS_FOR_LANES = 6;

  public static final ClusterConfig DEFAULTS =
      new ClusterConfig(
          createLoopbackBrokers(DEFAULT_PORT, REPLICA_COUNT),
          Optional.empty(),
          Optional.empty(),
          REPLICA_COUNT,
          false,
          false);

  public ClusterConfig {
    brokers = List.copyOf(brokers);
    require(
        brokers.size() >= REPLICA_COUNT,
        "brokers",
        "must list at least 3 brokers, found " + brokers.size());
    require(
        brokers.stream().map(BrokerAddress::id).distinct().count() == brokers.size(),
        "brokers",
        "must have distinct ids");
    require(
        hasDistinctAddresses(brokers),
        "brokers",
        "must have distinct addresses; each also listens on its port + 20 and port + 40");
    int shards = configuredShards.orElse(DEFAULT_SHARDS);
    require(
        shards >= 1 && shards <= MAX_SHARDS,
        "shards",
        "must be between 1 and " + MAX_SHARDS + ", found " + shards);
    require(isReplicaCount(replicas), "replicas", "must be 3 or 5, found " + replicas);
    int laneCount = lanes.orElse(0);
    require(
        laneCount >= 0 && laneCount <= MAX_LANES,
        "lanes",
        "must be between 0 and " + MAX_LANES + ", found " + laneCount);
  }

  public static boolean isReplicaCount(int count) {
    return count == REPLICA_COUNT || count == MAX_REPLICA_COUNT;
  }

  /** Returns the configured shard count, or else that of a new cluster. */
  public int shards() {
    return configuredShards.orElse(DEFAULT_SHARDS);
  }

  /** Returns how many lanes must be active while the cluster has {@code brokerCount} brokers. */
  public int getLaneCount(int brokerCount) {
    return shadow
        ? 0
        : lanes.orElse(brokerCount >= MIN_BROKERS_FOR_LANES ? Math.min(brokerCount, MAX_LANES) : 0);
  }

  private static boolean hasDistinctAddresses(List<BrokerAddress> brokers) {
    return brokers.stream()
        .allMatch(broker -> brokers.stream().filter(broker::overlapsAddress).count() == 1);
  }

  /** Returns brokers 0 to {@code count - 1} on consecutive loopback ports. */
  public static List<BrokerAddress> createLoopbackBrokers(int firstPort, int count) {
    return IntStream.range(0, count)
        .mapToObj(id -> new BrokerAddress(id, "127.0.0.1", firstPort + id))
        .toList();
  }

  public BrokerAddress getBroker(int id) {
    return brokers.stream()
        .filter(broker -> broker.id() == id)
        .findFirst()
        .orElseThrow(
            () -> new InvalidInputException("cluster.brokers has no broker with id " + id));
  }
}
