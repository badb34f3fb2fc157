package dev.headstart.benchmarks.stage;

import dev.headstart.benchmarks.ScratchDirectory;
import dev.headstart.benchmarks.TagMix;
import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.broker.shard.state.FileRepairer;
import dev.headstart.broker.shard.state.LogEntry;
import dev.headstart.broker.shard.state.SeriesSettings;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.broker.shard.state.ShardState;
import dev.headstart.broker.shard.state.StoredRecordReader;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.config.StorageConfig;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.record.ScoredCursor;
import dev.headstart.core.record.StoredRecords;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;

/** The work of one shard replica, without replication, beside its lower bound. */
@State(Scope.Thread)
@SuppressWarnings("NullAway.Init") // JMH calls openShards first.
public class ShardBenchmark {
  private static final int STORED_BATCH_COUNT = 1024;
  private static final int READ_BYTES = 256 << 10;

  /** Each batch takes 1 ms of log clock, so this retention keeps a few full segments. */
  private static final LogEntry.Settings SETTINGS =
      new LogEntry.Settings(
          8000,
          0,
          (int) StorageConfig.DEFAULTS.segmentSize().bytes(),
          1,
          1,
          0,
          0,
          0,
          new SeriesSettings(TagMix.NAMES, /* isOnlyShard= */ true));

  private final List<List<ShardBlock.Chunk>> chunksByBatch = new ArrayList<>();
  private final float[] scores = new float[SampleBatches.MESSAGE_COUNT];
  private ScratchDirectory directory;
  private ShardState cachedShard;
  private ShardState uncachedShard;
  private ScoredCursor cursor;
  private long nextReadOffset;

  @Setup
  public void openShards(SampleBatches batches) throws IOException {
    Arrays.fill(scores, 0.25f);
    while (chunksByBatch.size() < SampleBatches.BATCH_COUNT) {
      chunksByBatch.add(
          batches.getNextBatch().parsed().compressBlocks().stream()
              .flatMap(block -> block.chunks().stream())
              .toList());
    }
    directory = ScratchDirectory.create();
    cachedShard =
        fillShard(StorageConfig.DEFAULTS.cacheSize().bytes() / ClusterConfig.DEFAULTS.shards());
    uncachedShard = fillShard(0);
    openNextCursor(cachedShard);
  }

  @TearDown
  public void deleteShards() throws IOException {
    directory.close();
  }

  /** Encodes and decodes an entry, applies its messages and scores, and writes both to files. */
  @Benchmark
  public void applyAndWriteEntry() throws IOException {
    applyNextBatch(cachedShard);
  }

  @Benchmark
  public double readFromMemory() throws IOException {
    return readNextBatch(cachedShard);
  }

  /** Reads and verifies files that are in the operating system's cache. */
  @Benchmark
  public double readFromFiles() throws IOException {
    return readNextBatch(uncachedShard);
  }

  /** Finds each message's fields. With decompression, this is the bound of applying and reading. */
  @Benchmark
  public int scanMessages(SampleBatches batches) {
    int textBytes = 0;
    for (byte[] block : batches.getNextBatch().blocks()) {
      MessageCursor message = new MessageCursor(block);
      while (message.next()) {
        textBytes += message.getText().getLength();
      }
    }
    return textBytes;
  }

  private ShardState fillShard(long cacheBytes) throws IOException {
    FileRepairer repairer =
        new FileRepairer(
            name -> CompletableFuture.failedFuture(new IOException("no replica holds " + name)));
    ShardState shard =
        new ShardState(
            Files.createTempDirectory(directory.path(), "shard"),
            cacheBytes,
            repairer,
            Optional.empty());
    for (int i = 0; i < STORED_BATCH_COUNT; i++) {
      applyNextBatch(shard);
    }
    return shard;
  }

  private void applyNextBatch(ShardState shard) throws IOException {
    long sequence = shard.getClockMs() + 1;
    BatchId batch = new BatchId("producer", sequence, 0);
    List<ShardCommand> commands =
        List.of(
            new ShardCommand.Register(new BatchAttempt(batch, 0)),
            new ShardCommand.Append(
                batch, chunksByBatch.get((int) (sequence % chunksByBatch.size()))),
            new ShardCommand.Scores(shard.getScoredCount(), scores));
    shard.apply(
        LogEntry.decode(
            ByteBuffer.wrap(
                new LogEntry(sequence, sequence, sequence, SETTINGS, commands).encode())));
    shard.getMessageLog().writePending();
    shard.getScoreLog().writePending();
  }

  private double readNextBatch(ShardState shard) throws IOException {
    double sum = 0;
    for (int i = 0; i < SampleBatches.MESSAGE_COUNT; i++) {
      while (!cursor.next()) {
        openNextCursor(shard);
      }
      sum += cursor.getKeyScore() + cursor.getMessage().getText().getLength();
    }
    return sum;
  }

  private void openNextCursor(ShardState shard) throws IOException {
    StoredRecords records =
        StoredRecordReader.read(shard, nextReadOffset, READ_BYTES, SegmentLog::read);
    nextReadOffset = records.getNextOffset() % shard.getScoredCount();
    cursor = records.openCursor();
  }
}
