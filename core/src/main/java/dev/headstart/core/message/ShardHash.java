package dev.headstart.core.message;

import org.jspecify.annotations.Nullable;

/** Maps keys and producers to shards. Stored data depends on the mapping, so it never changes. */
public final class ShardHash {
  private static final long FNV_OFFSET_BASIS = 0xcbf29ce484222325L;
  private static final long FNV_PRIME = 0x100000001b3L;

  private ShardHash() {}

  public static int getShard(Utf8Slice match, Utf8Slice player, int shardCount) {
    long hash = hashField(hashField(FNV_OFFSET_BASIS, match), player);
    hash = (hash ^ (hash >>> 32)) * 0x9e3779b97f4a7c15L;
    return (int) (((hash >>> 32) * shardCount) >>> 32);
  }

  public static int getShard(String match, @Nullable String player, int shardCount) {
    return getShard(Utf8Slice.of(match), Utf8Slice.of(player), shardCount);
  }

  /** Returns the shard that registers the batches of {@code producer}. */
  public static int getHomeShard(String producer, int shardCount) {
    return getShard(producer, null, shardCount);
  }

  private static long hashField(long seed, Utf8Slice field) {
    long hash = seed;
    byte[] bytes = field.getBytes();
    int end = field.getOffset() + field.getLength();
    for (int i = field.getOffset(); i < end; i++) {
      hash = (hash ^ (bytes[i] & 0xFF)) * FNV_PRIME;
    }
    return (hash ^ 0xFF) * FNV_PRIME;
  }
}
