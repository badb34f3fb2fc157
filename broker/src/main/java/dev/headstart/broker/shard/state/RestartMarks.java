package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.RestartMark;
import dev.headstart.broker.shard.ShardPosition;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import java.util.ArrayList;
import java.util.List;

/** A shard's latest {@link RestartMark}s, oldest first. One thread writes; any may read. */
public final class RestartMarks {
  private volatile List<RestartMark> marks = List.of();

  /**
   * Returns the marks whose offsets are retained and, within the limit, the one before them. The
   * history has no other mark after the list's first.
   */
  public List<RestartMark> listMarks(long earliestOffset) {
    List<RestartMark> all = new ArrayList<>(marks);
    if (!all.isEmpty() && all.size() < RestartMark.MAX_COUNT) {
      all.add(0, RestartMark.ORIGIN);
    }
    while (all.size() > 1 && all.get(1).offset() < earliestOffset) {
      all.remove(0);
    }
    return all;
  }

  /** Returns true only if the shard's records satisfy {@code mark}. */
  public boolean impliesMark(RestartMark mark) {
    return mark.equals(RestartMark.ORIGIN) || marks.stream().anyMatch(own -> own.impliesMark(mark));
  }

  /**
   * Returns the lowest offset of a restart that the history of {@code position} did not have, or
   * {@link Long#MAX_VALUE}.
   */
  public long findUnsharedOffset(ShardPosition position) {
    return marks.stream()
        .filter(own -> own.timeMs() > position.timeMs() || isOmitted(own, position.restarts()))
        .mapToLong(RestartMark::offset)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Returns whether {@code others}, a result of {@link #listMarks}, would have had {@code mark}.
   */
  private static boolean isOmitted(RestartMark mark, List<RestartMark> others) {
    return others.stream().anyMatch(other -> other.timeMs() < mark.timeMs())
        && others.stream().anyMatch(other -> other.timeMs() > mark.timeMs())
        && others.stream().noneMatch(other -> other.impliesMark(mark));
  }

  void addMark(RestartMark mark) {
    List<RestartMark> all = new ArrayList<>(marks);
    all.removeIf(earlier -> earlier.offset() == mark.offset());
    all.add(mark);
    marks = List.copyOf(all.subList(Math.max(0, all.size() - RestartMark.MAX_COUNT), all.size()));
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(
        marks,
        (mark, output) -> {
          output.writeLong(mark.offset());
          output.writeLong(mark.timeMs());
        });
  }

  void restoreFrom(BinaryReader reader) {
    marks = reader.readList(input -> new RestartMark(input.readLong(), input.readLong()));
  }
}
