package dev.headstart.broker.shard;

/**
 * The result of {@link ShardService#findOffset}.
 *
 * @param offset that of the first retained record from the requested time on, or else the end
 * @param expiredEndMs retention has removed no record that was received at this time or later
 * @param isFinal whether every record from before the requested time is scored, and no further one
 *     can arrive, so that {@code offset} is their end
 */
public record TimeLookup(long offset, long expiredEndMs, boolean isFinal) {}
