package dev.headstart.broker.shard.lane;

import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.broker.shard.state.StoredRecordReader;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.record.ChunkReference;
import dev.headstart.core.record.SegmentRecord;
import dev.headstart.replication.StateSnapshot;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The state of one lane, as a function of its log: one segment record for each frame. One thread
 * calls {@link #apply} and {@link #captureSnapshot}; the other methods are thread-safe.
 */
final class LaneState {
  private static final int CHECKPOINT_VERSION = 1;

  private final SegmentLog log;
  private volatile long clockMs;

  LaneState(Path directory, long cacheBytes, Optional<StateSnapshot> snapshot) {
    log = new SegmentLog(directory, "chunks", cacheBytes);
    if (snapshot.isPresent()) {
      BinaryReader reader = new BinaryReader(snapshot.get().checkpoint());
      var unused = reader.readVersion("a lane checkpoint", CHECKPOINT_VERSION, CHECKPOINT_VERSION);
      clockMs = reader.readLong();
      log.restoreIndex(reader.readBytes());
    }
  }

  /** Returns the position of the entry's first frame. */
  long apply(LaneEntry entry) {
    long entryClockMs = Math.max(clockMs, entry.clockMs());
    clockMs = entryClockMs;
    log.dropBeforeOffset(entry.releasedPosition());
    while (log.getEndOffset() < entry.minPosition()) {
      int count = (int) Math.min(Integer.MAX_VALUE, entry.minPosition() - log.getEndOffset());
      log.append(count, entryClockMs, new byte[0], entry.rollPolicy());
    }
    long firstPosition = log.getEndOffset();
    for (byte[] frame : entry.frames()) {
      log.append(1, entryClockMs, frame, entry.rollPolicy());
    }
    return firstPosition;
  }

  /** The snapshot is valid once the log has written its pending records. */
  StateSnapshot captureSnapshot() {
    BinaryWriter writer = new BinaryWriter(1024);
    writer.writeByte(CHECKPOINT_VERSION);
    writer.writeLong(clockMs);
    writer.writeBytes(log.encodeIndex());
    return new StateSnapshot(writer.toByteArray(), log.listFilesForSnapshot());
  }

  /** Returns the frame of {@code reference}, if {@code reader} finds it. */
  <E extends Exception> Optional<byte[]> findFrame(
      ChunkReference reference, StoredRecordReader.LogReader<E> reader) throws E {
    return reader.read(log, reference.position(), reference.position() + 1, 1).stream()
        .findFirst()
        .map(SegmentRecord::openPayload)
        .map(payload -> payload.readRange(payload.getRemainingBytes()))
        .filter(reference::matchesFrame);
  }

  SegmentLog getLog() {
    return log;
  }

  long getEndPosition() {
    return log.getEndOffset();
  }

  long getClockMs() {
    return clockMs;
  }
}
