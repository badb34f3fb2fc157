package dev.headstart.benchmarks.stage;

import dev.headstart.benchmarks.KeyMix;
import dev.headstart.benchmarks.ScratchDirectory;
import dev.headstart.benchmarks.TextsOption;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.broker.shard.state.FileRepairer;
import dev.headstart.broker.shard.state.LogEntry;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.broker.shard.state.ShardState;
import dev.headstart.core.message.MessageBlockWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;

/** The apply thread's work for each {@link KeyMix}, in entries of 16 batches at 640,000/s. */
@State(Scope.Thread)
@SuppressWarnings("NullAway.Init") // JMH calls openShard first.
public class ManyKeysBenchmark {
  private static final int BATCHES_PER_ENTRY = 16;
  private static final long ENTRY_INTERVAL_MS = 25;
  private static final LogEntry.Settings SETTINGS =
      new LogEntry.Settings(2000, 3_600_000, 16 << 20, 1, 1, 0);

  @Param("")
  public String textsFile = "";

  @Param public KeyMix mix = KeyMix.HOT;

  private final List<List<ShardBlock.Chunk>> chunksByBatch = new ArrayList<>();
  private final float[] scores = new float[BATCHES_PER_ENTRY * SampleBatches.MESSAGE_COUNT];
  private final List<ShardCommand> commands = new ArrayList<>();
  private ScratchDirectory directory;
  private ShardState shard;
  private long sequence;

  @Setup
  public void openShard() throws IOException {
    List<String> texts = TextsOption.readTexts(Path.of(textsFile));
    SplittableRandom random = new SplittableRandom(1);
    while (chunksByBatch.size() < 256 + 2 * mix.getKeyCount() / SampleBatches.MESSAGE_COUNT) {
      MessageBlockWriter batch = new MessageBlockWriter();
      while (batch.getCount() < SampleBatches.MESSAGE_COUNT) {
        int key = mix.drawKey(random);
        String text = texts.get(random.nextInt(texts.size()));
        batch.append(mix.getMatch(key), mix.getPlayer(key), null, text, MessageBlockWriter.NO_TIME);
      }
      chunksByBatch.add(ShardBlock.encode(0, batch).chunks());
    }
    for (int index = 0; index < scores.length; index++) {
      scores[index] = (float) random.nextDouble(-1, 1);
    }
    directory = ScratchDirectory.create();
    FileRepairer repairer =
        new FileRepairer(name -> CompletableFuture.failedFuture(new IOException(name)));
    shard = new ShardState(directory.path(), 64 << 20, repairer, Optional.empty());
    while (sequence < chunksByBatch.size()) {
      applyKeys();
    }
  }

  @TearDown
  public void deleteShard() throws IOException {
    directory.close();
  }

  /** Includes the writes, which a broker leaves to another thread. */
  @Benchmark
  public void applyKeys() throws IOException {
    commands.add(
        new ShardCommand.Append(
            new BatchId("producer", ++sequence, 0),
            chunksByBatch.get((int) (sequence % chunksByBatch.size()))));
    if (commands.size() == BATCHES_PER_ENTRY) {
      commands.add(new ShardCommand.Scores(shard.getScoredCount(), scores));
      long clockMs = shard.getClockMs() + ENTRY_INTERVAL_MS;
      shard.apply(new LogEntry(clockMs, clockMs, clockMs, SETTINGS, commands));
      commands.clear();
      for (SegmentLog log : shard.getLogs()) {
        log.writePending();
      }
    }
  }
}
