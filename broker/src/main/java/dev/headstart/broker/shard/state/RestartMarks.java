package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.RestartMark;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import java.util.ArrayList;
import java.util.List;

/** A shard's latest {@link RestartMark}s, oldest first. One thread writes; any may read. */
public final class RestartMarks {
  private volatile List<RestartMark> marks = List.of();

  /** Returns the marks whose offsets are retained, and always the latest one. */
  public List<RestartMark> listMarks(long earliestOffset) {
    List<RestartMark> all = marks;
    return all.stream()
        .filter(mark -> mark.offset() >= earliestOffset || mark.equals(all.get(all.size() - 1)))
        .toList();
  }

  /** Returns true only if the shard's records satisfy {@code mark}. */
  public boolean impliesMark(RestartMark mark) {
    return marks.stream()
        .anyMatch(own -> own.offset() <= mark.offset() && own.timeMs() >= mark.timeMs());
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
