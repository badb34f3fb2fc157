package dev.headstart.broker.shard;

/**
 * A limit on keys or matches that a batch would exceed.
 *
 * @param setting the configuration key, such as {@code storage.max_keys_per_shard}
 */
public record StateLimit(String setting, int value) {}
