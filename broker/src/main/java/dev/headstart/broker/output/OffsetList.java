package dev.headstart.broker.output;

import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.shard.RestartMark;
import dev.headstart.broker.shard.ShardPosition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * An offset for each of some shards, written as {@code 0:18,1:43}. An entry may have the time of a
 * {@link ShardPosition}, as in {@code 0:18@1799412907123}, and after it {@link RestartMark}s, as in
 * {@code ~12-1799412000456}. Not thread-safe.
 */
public final class OffsetList {
  private static final long ABSENT = -1;

  private final long[] offsetsByShard;
  private final long[] timesMsByShard;
  private final List<List<RestartMark>> restartsByShard;

  OffsetList(int shardCount) {
    offsetsByShard = new long[shardCount];
    Arrays.fill(offsetsByShard, ABSENT);
    timesMsByShard = offsetsByShard.clone();
    restartsByShard = new ArrayList<>(Collections.nCopies(shardCount, List.of()));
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
      String[] values = parts[1].split("@", 2);
      offsets.setOffset(shard, ApiRequest.parseWholeNumber("an offset in " + source, values[0]));
      if (values.length == 2) {
        List<String> fields = List.of(values[1].split("~", -1));
        offsets.raiseTime(shard, ApiRequest.parseWholeNumber("a time in " + source, fields.get(0)));
        offsets.setRestarts(shard, parseRestarts(source, fields.subList(1, fields.size())));
      }
    }
    return offsets;
  }

  private static List<RestartMark> parseRestarts(String source, List<String> texts) {
    List<RestartMark> marks = new ArrayList<>();
    for (String text : texts) {
      String[] numbers = text.split("-", -1);
      if (numbers.length != 2 || marks.size() == RestartMark.MAX_COUNT) {
        throw new ApiException(
            400,
            "an entry of %s may end with up to %d restart marks such as ~12-1799412000456, found \"~%s\""
                .formatted(source, RestartMark.MAX_COUNT, String.join("~", texts)));
      }
      marks.add(
          new RestartMark(
              ApiRequest.parseWholeNumber("an offset in " + source, numbers[0]),
              ApiRequest.parseWholeNumber("a time in " + source, numbers[1])));
    }
    return marks;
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

  /** Returns the shard's entry if it has a time. */
  Optional<ShardPosition> findPosition(int shard) {
    return timesMsByShard[shard] == ABSENT
        ? Optional.empty()
        : Optional.of(
            new ShardPosition(getOffset(shard), getTimeMs(shard), restartsByShard.get(shard)));
  }

  long getTimeMs(int shard) {
    return timesMsByShard[shard];
  }

  /**
   * Gives the shard a time of at least {@code timeMs}, which is negative for a record without one.
   */
  void raiseTime(int shard, long timeMs) {
    timesMsByShard[shard] = Math.max(timesMsByShard[shard], Math.max(0, timeMs));
  }

  void setRestarts(int shard, List<RestartMark> restarts) {
    restartsByShard.set(shard, restarts);
  }

  void appendTo(JsonBuffer text, boolean includesTimes) {
    int startSize = text.getSize();
    for (int shard = 0; shard < offsetsByShard.length; shard++) {
      if (hasShard(shard)) {
        if (text.getSize() > startSize) {
          text.appendRaw(',');
        }
        text.appendLong(shard).appendRaw(':').appendLong(getOffset(shard));
        if (includesTimes && timesMsByShard[shard] != ABSENT) {
          text.appendRaw('@').appendLong(timesMsByShard[shard]);
          for (RestartMark mark : restartsByShard.get(shard)) {
            text.appendRaw('~').appendLong(mark.offset()).appendRaw('-').appendLong(mark.timeMs());
          }
        }
      }
    }
  }

  String formatEntries(boolean includesTimes) {
    JsonBuffer text = new JsonBuffer();
    appendTo(text, includesTimes);
    return text.toString();
  }

  @Override
  public String toString() {
    return formatEntries(/* includesTimes= */ false);
  }
}
