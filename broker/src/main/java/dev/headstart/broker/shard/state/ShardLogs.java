package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.replication.StateSnapshot;
import java.nio.file.Path;
import java.util.List;

/** The segment logs in a shard's directory. */
record ShardLogs(
    SegmentLog messages,
    SegmentLog scores,
    SegmentLog registered,
    SegmentLog appended,
    SegmentLog series,
    SegmentLog history,
    SegmentLog ingress,
    SegmentLog corrections,
    SegmentLog requests,
    SegmentLog requestBlocks) {
  private static final int SCORE_CACHE_DIVISOR = 8;
  private static final int PRODUCER_CACHE_BYTES = 1 << 20;
  private static final int SERIES_CACHE_BYTES = 4 << 20;
  private static final int CORRECTION_CACHE_BYTES = 1 << 20;

  static ShardLogs createLogs(Path directory, long cacheBytes) {
    long scoreCacheBytes = cacheBytes / SCORE_CACHE_DIVISOR;
    return new ShardLogs(
        new SegmentLog(directory, "messages", cacheBytes - scoreCacheBytes),
        new SegmentLog(directory, "scores", scoreCacheBytes),
        new SegmentLog(directory, "registered", PRODUCER_CACHE_BYTES),
        new SegmentLog(directory, "appended", PRODUCER_CACHE_BYTES),
        new SegmentLog(directory, "series", SERIES_CACHE_BYTES),
        new SegmentLog(directory, "history", SERIES_CACHE_BYTES),
        new SegmentLog(directory, "ingress", PRODUCER_CACHE_BYTES),
        new SegmentLog(directory, "corrections", CORRECTION_CACHE_BYTES),
        new SegmentLog(directory, "requests", PRODUCER_CACHE_BYTES),
        new SegmentLog(directory, "blocks", PRODUCER_CACHE_BYTES));
  }

  /** Checkpoints store the indexes in this order, so a new log goes last. */
  List<SegmentLog> listLogs() {
    return List.of(
        messages,
        scores,
        registered,
        appended,
        series,
        history,
        ingress,
        corrections,
        requests,
        requestBlocks);
  }

  List<StateSnapshot.FilePrefix> listFilesForSnapshot() {
    return listLogs().stream().flatMap(log -> log.listFilesForSnapshot().stream()).toList();
  }

  void captureState(Checkpoint.Builder checkpoint) {
    checkpoint.addRows(
        CheckpointSection.LOG_INDEXES,
        listLogs().stream().map(SegmentLog::encodeIndex).toList(),
        (index, writer) -> writer.writeBytes(index));
  }

  /** A checkpoint of an earlier release lacks the last logs, which then start empty. */
  void restoreState(Checkpoint checkpoint) {
    checkpoint.readSection(
        CheckpointSection.LOG_INDEXES,
        reader -> {
          List<byte[]> indexes = reader.readList(BinaryReader::readBytes);
          for (int index = 0; index < indexes.size(); index++) {
            listLogs().get(index).restoreIndex(indexes.get(index));
          }
        });
  }
}
