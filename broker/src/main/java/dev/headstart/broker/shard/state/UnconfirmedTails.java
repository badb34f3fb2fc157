package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.ShardPosition;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The messages at the end of a leader's own log from which it continued after a downtime or a
 * pause. A lost majority may have committed others at their offsets. A follower's entries are on a
 * majority, and a score proves that its message was committed. One thread writes; any may read.
 */
public final class UnconfirmedTails {
  /** Slow disks add one every few seconds, and must not displace that of a recovery. */
  private static final int MAX_TAIL_COUNT = 1024;

  /** Only a lost history has a time between {@code stopTimeMs} and {@code restartTimeMs}. */
  private record Tail(long firstOffset, long stopTimeMs, long restartTimeMs) {
    boolean isLaterThan(ShardPosition position) {
      return position.timeMs() < restartTimeMs
          && position.restarts().stream().allMatch(mark -> mark.timeMs() < restartTimeMs);
    }
  }

  private volatile List<Tail> tails = List.of();

  /**
   * Returns the first offset from which the history of {@code position} may have had other
   * messages, or {@link Long#MAX_VALUE}.
   *
   * @param isKnownLost whether that history is lost whatever its time. A majority can elect a
   *     leader before the partitioned one stops.
   */
  public long findUnconfirmedOffset(ShardPosition position, boolean isKnownLost) {
    return tails.stream()
        .filter(tail -> tail.isLaterThan(position))
        .filter(tail -> isKnownLost || position.timeMs() > tail.stopTimeMs())
        .mapToLong(Tail::firstOffset)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  void addTail(long firstOffset, long stopTimeMs, long restartTimeMs) {
    List<Tail> all = new ArrayList<>(tails);
    all.add(new Tail(firstOffset, stopTimeMs, restartTimeMs));
    tails = List.copyOf(all.subList(Math.max(0, all.size() - MAX_TAIL_COUNT), all.size()));
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(
        tails,
        (tail, output) -> {
          output.writeLong(tail.firstOffset());
          output.writeLong(tail.stopTimeMs());
          output.writeLong(tail.restartTimeMs());
        });
  }

  void restoreFrom(BinaryReader reader) {
    tails =
        reader.readList(input -> new Tail(input.readLong(), input.readLong(), input.readLong()));
  }
}
