package dev.headstart.autoscaler.admission;

/** A shard's committed messages and scores since its creation, as of {@code ageMs} ago. */
public record ShardProgress(int shard, long committedCount, long scoredCount, long ageMs) {}
