package dev.headstart.broker.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.broker.ingress.ParsedBatch;
import dev.headstart.broker.output.ContentCoding;
import dev.headstart.broker.output.OffsetList;
import dev.headstart.broker.output.ScoreWriter;
import dev.headstart.broker.output.StreamFormat;
import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.broker.shard.state.FileRepairer;
import dev.headstart.broker.shard.state.LogEntry;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.broker.shard.state.ShardState;
import dev.headstart.broker.shard.state.StoredRecordReader;
import dev.headstart.core.config.LimitsConfig;
import dev.headstart.core.config.StorageConfig;
import dev.headstart.core.message.ChunkBodies;
import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.record.ScoredCursor;
import dev.headstart.core.task.LoopGuard;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the code that handles each message on generated batches, so that the JVM has loaded and
 * compiled it before the first real one. It has a shard of its own, and uses no disk and no
 * network. See journal/warm-up.md.
 */
final class WarmUp implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final int ROUND_COUNT = 20;
  private static final int BATCHES_PER_ROUND = 10;
  private static final int MAX_BATCH_SIZE = 1500;
  private static final int CACHE_BYTES = 16 << 20;
  private static final long ENTRY_INTERVAL_MS = 250;

  /** A broker that is short of CPU should spend it on catching up. */
  private static final Duration MAX_DURATION = Duration.ofSeconds(5);

  /** With the escapes and multi-byte characters of real texts, whose branches must be compiled. */
  private static final List<String> WORDS =
      List.of("what", "a", "GOAL!!", "referee", "@fan", "#final", "más", "⚽", "😱", "\"no\"", "\n");

  private record Batch(String jsonLines, MessageBlockWriter messages) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private volatile boolean isFinished;

  /** Starts the thread, unless {@code isEnabled} is false. */
  static WarmUp start(boolean isEnabled) {
    WarmUp warmUp = new WarmUp();
    warmUp.isFinished = !isEnabled;
    if (isEnabled) {
      LoopGuard.createThread("warm-up", warmUp::runRounds, warmUp::isFinished).start();
    }
    return warmUp;
  }

  boolean isFinished() {
    return isFinished;
  }

  @Override
  public void close() {
    isFinished = true;
  }

  private void runRounds() {
    long startNs = System.nanoTime();
    try {
      for (int round = 0;
          round < ROUND_COUNT
              && !isFinished
              && System.nanoTime() - startNs < MAX_DURATION.toNanos();
          round++) {
        runRound();
      }
      LOG.info("Warmed up in {} ms", Duration.ofNanos(System.nanoTime() - startNs).toMillis());
    } catch (IOException | RuntimeException e) {
      LOG.warn("The warm-up has failed, so the first seconds of load may be slow", e);
    } finally {
      isFinished = true;
    }
  }

  /** Returns the number of records that it has read back. */
  long runRound() throws IOException {
    // Nothing calls writePending, so the directory is never opened.
    ShardState shard =
        new ShardState(
            Path.of("warm-up"),
            CACHE_BYTES,
            new FileRepairer(name -> CompletableFuture.failedFuture(new IOException(name))),
            Optional.empty());
    for (int sequence = 1; sequence <= BATCHES_PER_ROUND; sequence++) {
      Batch batch = createBatch();
      ParsedBatch parsed =
          sequence % 2 == 0
              ? ParsedBatch.parseBody(batch.jsonLines().getBytes(UTF_8), LimitsConfig.DEFAULTS, 1)
              : ParsedBatch.parseChunks(
                  ChunkBodies.encodeBody(batch.messages(), 1, new byte[0]),
                  LimitsConfig.DEFAULTS,
                  1,
                  bytes -> {});
      applyBatch(shard, sequence, parsed);
    }
    return readRecords(shard);
  }

  private Batch createBatch() {
    StringBuilder lines = new StringBuilder();
    MessageBlockWriter messages = new MessageBlockWriter();
    for (int count = 1 + random.nextInt(MAX_BATCH_SIZE); count > 0; count--) {
      String match = "match-" + random.nextInt(1 << random.nextInt(8));
      String player = random.nextInt(10) == 0 ? null : "player-" + random.nextInt(22);
      String id = "id-" + random.nextInt();
      StringBuilder text = new StringBuilder();
      for (int wordCount = 1 + random.nextInt(30); wordCount > 0; wordCount--) {
        text.append(WORDS.get(random.nextInt(WORDS.size()))).append(' ');
      }
      messages.append(match, player, id, text.toString(), count);
      lines.append("{\"match\":\"").append(match);
      if (player != null) {
        lines.append("\",\"player\":\"").append(player);
      }
      lines.append("\",\"id\":\"").append(id).append("\",\"time_ms\":").append(count);
      lines
          .append(",\"text\":\"")
          .append(text.toString().replace("\"", "\\\"").replace("\n", "\\n"));
      lines.append("\"}\n");
    }
    return new Batch(lines.toString(), messages);
  }

  private void applyBatch(ShardState shard, int sequence, ParsedBatch parsed) throws IOException {
    BatchId id = new BatchId("warm-up", sequence, 0);
    List<ShardCommand> commands = new ArrayList<>();
    commands.add(new ShardCommand.Register(new BatchAttempt(id, 0)));
    commands.add(new ShardCommand.Append(id, parsed.compressBlocks().get(0).chunks()));
    float[] scores = new float[parsed.getMessageCount()];
    for (int index = 0; index < scores.length; index++) {
      scores[index] = 2 * random.nextFloat() - 1;
    }
    commands.add(new ShardCommand.Scores(shard.getScoredCount(), scores));
    long timeMs = sequence * ENTRY_INTERVAL_MS;
    LogEntry entry =
        new LogEntry(
            timeMs, timeMs, timeMs, LogEntry.Settings.from(StorageConfig.DEFAULTS), commands);
    shard.apply(LogEntry.decode(ByteBuffer.wrap(entry.encode())));
  }

  private static long readRecords(ShardState shard) throws IOException {
    OffsetList offsets = OffsetList.parse("offsets", "0:0", 1);
    StreamFormat format = new StreamFormat(StreamFormat.Framing.LINES, ContentCoding.IDENTITY);
    long recordCount = 0;
    try (ScoreWriter writer = new ScoreWriter(OutputStream.nullOutputStream(), format)) {
      ScoredCursor cursor =
          StoredRecordReader.read(shard, 0, CACHE_BYTES, SegmentLog::readTail).openCursor();
      for (; cursor.next(); recordCount++) {
        writer.writeRecord(0, cursor, offsets);
      }
    }
    return recordCount;
  }
}
