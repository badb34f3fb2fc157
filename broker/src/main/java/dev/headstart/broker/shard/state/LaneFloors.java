package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.LaneBounds;
import dev.headstart.broker.shard.OffsetRange;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.record.ChunkReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds out which chunks of the lanes a shard no longer needs, without tracking any chunk.
 *
 * <p>The shard refuses references below a lane's floor. Each time that the floor rises, a mark
 * records it beside the shard's end offset, so no later record refers to a lower position. Once all
 * earlier records have expired, the mark's floor is released. No clock affects what is released.
 * The apply thread writes; the public methods are thread-safe.
 */
public final class LaneFloors {
  /** The gaps between marks grow to this fraction of their age, so a few hundred always suffice. */
  private static final int GAPS_PER_AGE = 32;

  private record Mark(long clockMs, long endOffset, long floor) {}

  private final Map<Integer, LaneBounds> boundsByLane = new ConcurrentHashMap<>();
  private final Map<Integer, List<Mark>> marksByLane = new HashMap<>();

  public LaneBounds getBounds(int lane) {
    return boundsByLane.getOrDefault(lane, LaneBounds.INITIAL);
  }

  /** Returns the lanes to which a retained record may refer. */
  public List<Integer> listNeededLanes() {
    return boundsByLane.keySet().stream()
        .filter(lane -> getBounds(lane).releasedPosition() != LaneBounds.CLOSED)
        .toList();
  }

  /** Returns false if one of {@code chunks} is a reference below its lane's floor. */
  boolean admitChunks(List<ShardBlock.Chunk> chunks) {
    for (ShardBlock.Chunk chunk : chunks) {
      ChunkReference reference =
          ChunkReference.findReference(chunk.compressedMessages(), 0).orElse(null);
      if (reference != null
          && reference.position()
              < boundsByLane
                  .computeIfAbsent(reference.lane(), lane -> LaneBounds.INITIAL)
                  .floor()) {
        return false;
      }
    }
    return true;
  }

  /** {@code retained} runs from the earliest record to the end of the admitted ones. */
  void raiseFloor(ShardCommand.RaiseFloor command, OffsetRange retained, long clockMs) {
    LaneBounds bounds = getBounds(command.lane());
    List<Mark> marks = marksByLane.computeIfAbsent(command.lane(), lane -> new ArrayList<>());
    if (command.floor() > bounds.floor()) {
      addMark(marks, new Mark(clockMs, retained.end(), command.floor()));
    }
    long releasedPosition = bounds.releasedPosition();
    while (!marks.isEmpty() && marks.get(0).endOffset() <= retained.earliest()) {
      releasedPosition = marks.remove(0).floor();
    }
    boundsByLane.put(
        command.lane(),
        new LaneBounds(Math.max(bounds.floor(), command.floor()), releasedPosition));
  }

  /** Removing a mark only delays the release of its floor until the next one's. */
  private static void addMark(List<Mark> marks, Mark added) {
    marks.add(added);
    for (int index = marks.size() - 2; index >= 0; index--) {
      Mark next = marks.get(index + 1);
      if (marks.get(index).endOffset() == next.endOffset()
          || (index > 0
              && next.clockMs() - marks.get(index - 1).clockMs()
                  <= (added.clockMs() - next.clockMs()) / GAPS_PER_AGE)) {
        marks.remove(index);
      }
    }
  }

  void captureState(Checkpoint.Builder checkpoint) {
    checkpoint.addSection(
        CheckpointSection.LANE_FLOORS,
        writer ->
            writer.writeList(boundsByLane.keySet().stream().sorted().toList(), this::writeLane));
  }

  void restoreState(Checkpoint checkpoint) {
    checkpoint.readSection(
        CheckpointSection.LANE_FLOORS,
        reader -> {
          for (int count = reader.readInt(); count > 0; count--) {
            int lane = reader.readInt();
            boundsByLane.put(lane, new LaneBounds(reader.readLong(), reader.readLong()));
            marksByLane.put(
                lane,
                reader.readList(
                    mark -> new Mark(mark.readLong(), mark.readLong(), mark.readLong())));
          }
        });
  }

  private void writeLane(int lane, BinaryWriter writer) {
    writer.writeInt(lane);
    writer.writeLong(getBounds(lane).floor());
    writer.writeLong(getBounds(lane).releasedPosition());
    writer.writeList(
        marksByLane.getOrDefault(lane, List.of()),
        (mark, output) -> {
          output.writeLong(mark.clockMs());
          output.writeLong(mark.endOffset());
          output.writeLong(mark.floor());
        });
  }
}
