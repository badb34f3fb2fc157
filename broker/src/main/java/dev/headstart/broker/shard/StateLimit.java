package dev.headstart.broker.shard;

import java.util.Set;

/**
 * A limit on keys or matches that a batch would exceed.
 *
 * @param setting the configuration key, such as {@code storage.max_keys_per_shard}
 * @param excessKeys the keys of the batch that do not fit
 */
public record StateLimit(String setting, int value, Set<MessageKey> excessKeys) {}
