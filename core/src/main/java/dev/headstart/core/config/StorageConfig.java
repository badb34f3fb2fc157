package dev.headstart.core.config;

import static dev.headstart.core.config.ConfigChecks.require;

import java.time.Duration;

/**
 * The {@code storage} section: what shards keep, and their limits.
 *
 * @param retention how long scored output stays readable; unscored messages are always kept
 * @param seriesRetention series stay readable for this long, and at least for {@code retention}
 * @param minStateRetention idle keys, and the producers of a full shard, are kept for {@code
 *     retention}, but at least this long, so that a short retention cannot turn a delayed retry
 *     into a duplicate
 * @param minFreeDisk ingress refuses batches while a group has no majority with this much free disk
 *     space
 * @param segmentSize the size at which a segment file is closed and the next one begins
 * @param cacheSize the memory in which a broker keeps the latest messages and scores of all shards
 * @param entryInterval the mean time between the log entries of a shard with several producers; a
 *     longer one saves CPU and adds latency
 * @param sharedDispatchRate the rate from which the followers of a shard with a backlog send tasks
 *     to workers
 * @param operationTimeout how long a broker retries an operation on a shard before it answers 503
 * @param maxProducersPerShard the most producer ids that one shard registers
 * @param idempotencyWindow how long a request's {@code Idempotency-Key} is remembered
 * @param maxIdempotencyKeysPerShard the most such keys that one tenant has on one shard
 * @param maxKeysPerShard the most (match, player) keys that one shard holds
 * @param maxMatchesPerShard the most matches that have keys on one shard
 * @param maxParkedPerShard while one shard retries this many records, a further failing text waits
 */
public record StorageConfig(
    Duration retention,
    Duration seriesRetention,
    Duration minStateRetention,
    ByteSize minFreeDisk,
    ByteSize segmentSize,
    ByteSize cacheSize,
    Duration entryInterval,
    Rate sharedDispatchRate,
    Duration operationTimeout,
    int maxProducersPerShard,
    Duration idempotencyWindow,
    int maxIdempotencyKeysPerShard,
    int maxKeysPerShard,
    int maxMatchesPerShard,
    int maxParkedPerShard) {
  public static final Duration MIN_RETENTION = Duration.ofSeconds(1);
  public static final StorageConfig DEFAULTS =
      new StorageConfig(
          Duration.ofDays(1),
          Duration.ofDays(30),
          Duration.ofMinutes(10),
          ByteSize.ofGibibytes(1),
          ByteSize.ofMebibytes(64),
          ByteSize.ofMebibytes(192),
          Duration.ofMillis(25),
          new Rate(150_000),
          Duration.ofSeconds(3),
          3_000_000,
          Duration.ofHours(1),
          4_000_000,
          375_000,
          75_000,
          12_000_000);

  public StorageConfig {
    require(retention.compareTo(MIN_RETENTION) >= 0, "retention", "must be at least 1s");
    require(!seriesRetention.isNegative(), "series_retention", "must not be negative");
    require(!minStateRetention.isNegative(), "min_state_retention", "must not be negative");
    require(minFreeDisk.bytes() >= 0, "min_free_disk", "must not be negative");
    require(
        segmentSize.bytes() >= 1 << 10 && segmentSize.bytes() <= 1 << 30,
        "segment_size",
        "must be between 1KiB and 1GiB, found " + segmentSize);
    require(
        cacheSize.bytes() >= 1 << 10, "cache_size", "must be at least 1KiB, found " + cacheSize);
    require(
        !entryInterval.isNegative() && entryInterval.toMillis() <= 200,
        "entry_interval",
        "must be between 0ms and 200ms");
    require(
        operationTimeout.toMillis() >= 100 && operationTimeout.toMillis() <= 60_000,
        "operation_timeout",
        "must be between 100ms and 60s");
    require(maxProducersPerShard > 0, "max_producers_per_shard", "must be positive");
    require(
        idempotencyWindow.toMillis() >= 1000 && idempotencyWindow.toDays() <= 30,
        "idempotency_window",
        "must be between 1s and 30d");
    require(maxIdempotencyKeysPerShard > 0, "max_idempotency_keys_per_shard", "must be positive");
    require(maxKeysPerShard > 0, "max_keys_per_shard", "must be positive");
    require(maxMatchesPerShard > 0, "max_matches_per_shard", "must be positive");
    require(maxParkedPerShard > 0, "max_parked_per_shard", "must be positive");
  }
}
