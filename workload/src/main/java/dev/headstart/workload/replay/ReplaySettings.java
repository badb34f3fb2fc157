package dev.headstart.workload.replay;

import dev.headstart.core.InvalidInputException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What to replay, and how.
 *
 * @param producerCount the fixed number of producer ids, each with one batch in flight
 * @param textsFile a trace from which each message draws its text; null for its own line's text
 * @param ownTextRate the messages per second of each match that keep their own line's text
 * @param drainTimeout how long the output may stand still before missing messages count as lost
 * @param part this process's share of a replay on several machines; null for the whole replay
 */
public record ReplaySettings(
    Path trace,
    double scale,
    int producerCount,
    @Nullable Path textsFile,
    double ownTextRate,
    Duration drainTimeout,
    @Nullable Part part) {
  public static final int DEFAULT_PRODUCER_COUNT = 64;
  public static final Duration DEFAULT_DRAIN_TIMEOUT = Duration.ofSeconds(90);
  private static final int MAX_PRODUCER_COUNT = 4000;

  /**
   * Sends, reads and audits the shards whose id modulo {@code count} is {@code index}. With more
   * parts than shards, several share the sending for one shard, and the first of them reads it.
   *
   * @param startTime the wall-clock time of the trace's time 0, the same for all parts
   * @param measurementsFile where to write the input of {@link MeasurementLog#mergeLogs}
   */
  public record Part(int index, int count, Instant startTime, Path measurementsFile) {
    public Part {
      if (index < 0 || index >= count) {
        throw new InvalidInputException("part I/N needs 0 <= I < N, found " + index + "/" + count);
      }
    }
  }

  public ReplaySettings {
    requireRange("producers", producerCount, MAX_PRODUCER_COUNT);
  }

  public static ReplaySettings of(Path trace, double scale) {
    return new ReplaySettings(
        trace, scale, DEFAULT_PRODUCER_COUNT, null, 0, DEFAULT_DRAIN_TIMEOUT, null);
  }

  boolean readsShard(int shard) {
    return part == null || shard % part.count() == part.index();
  }

  boolean sharesShards(int shardCount) {
    return part != null && part.count() > shardCount;
  }

  /** Exactly one part sends a shard's messages of each turn. */
  boolean sendsMessages(int shard, int shardCount, long turn) {
    if (part == null || part.count() <= shardCount) {
      return readsShard(shard);
    }
    int sharingCount = (part.count() - shard + shardCount - 1) / shardCount;
    return part.index() == shard + shardCount * Math.floorMod(turn, sharingCount);
  }

  /** Only one part posts the events and samples the fleet. */
  boolean isFirstPart() {
    return part == null || part.index() == 0;
  }

  private static void requireRange(String name, int value, int maximum) {
    if (value < 1 || value > maximum) {
      throw new InvalidInputException(
          name + " must be between 1 and " + maximum + ", found " + value);
    }
  }
}
