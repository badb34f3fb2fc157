package dev.headstart.broker.output;

import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import java.util.Arrays;
import java.util.stream.IntStream;

/** An offset for each of some shards, written as {@code 0:18,1:43}. Not thread-safe. */
public final class OffsetList {
  private static final long ABSENT = -1;

  private final long[] offsetsByShard;

  OffsetList(int shardCount) {
    offsetsByShard = new long[shardCount];
    Arrays.fill(offsetsByShard, ABSENT);
  }

  /** Parses {@code text}, or throws a 400 that names the parameter or header {@code source}. */
  public static OffsetList parse(String source, String text, int shardCount) {
    OffsetList offsets = new OffsetList(shardCount);
    for (String entry : text.split(",", -1)) {
      String[] parts = entry.strip().split(":", -1);
      if (parts.length != 2) {
        throw new ApiException(
            400,
            source
                + " must be earliest, latest, a time or shard:offset pairs such as 0:18,1:43, found \""
                + text
                + "\"");
      }
      int shard = parseShard(parts[0], shardCount);
      if (offsets.hasShard(shard)) {
        throw new ApiException(400, source + " lists shard " + shard + " twice");
      }
      offsets.setOffset(shard, ApiRequest.parseWholeNumber("an offset in " + source, parts[1]));
    }
    return offsets;
  }

  static int parseShard(String text, int shardCount) {
    long shard = ApiRequest.parseWholeNumber("shard", text.strip());
    if (shard >= shardCount) {
      throw new ApiException(
          400, "shard " + shard + " does not exist; the shards are 0 to " + (shardCount - 1));
    }
    return (int) shard;
  }

  int[] getShards() {
    return IntStream.range(0, offsetsByShard.length).filter(this::hasShard).toArray();
  }

  boolean hasShard(int shard) {
    return offsetsByShard[shard] != ABSENT;
  }

  long getOffset(int shard) {
    return offsetsByShard[shard];
  }

  void setOffset(int shard, long offset) {
    offsetsByShard[shard] = offset;
  }

  void appendTo(JsonBuffer text) {
    int startSize = text.getSize();
    for (int shard = 0; shard < offsetsByShard.length; shard++) {
      if (hasShard(shard)) {
        if (text.getSize() > startSize) {
          text.appendRaw(',');
        }
        text.appendLong(shard).appendRaw(':').appendLong(getOffset(shard));
      }
    }
  }

  @Override
  public String toString() {
    JsonBuffer text = new JsonBuffer();
    appendTo(text);
    return text.toString();
  }
}
