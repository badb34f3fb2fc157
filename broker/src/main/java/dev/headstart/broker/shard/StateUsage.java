package dev.headstart.broker.shard;

/**
 * How much a shard uses of its limit on producers, keys, matches or parked records.
 *
 * @param setting the limit's configuration key
 */
public record StateUsage(String setting, int count, int limit) {
  public static final String PRODUCER_LIMIT = "storage.max_producers_per_shard";
  public static final String IDEMPOTENCY_LIMIT = "storage.max_idempotency_keys_per_shard";
  public static final String KEY_LIMIT = "storage.max_keys_per_shard";
  public static final String MATCH_LIMIT = "storage.max_matches_per_shard";
  public static final String PARKED_LIMIT = "storage.max_parked_per_shard";
}
