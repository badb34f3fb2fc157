package dev.headstart.benchmarks.stage;

import dev.headstart.broker.output.ContentCoding;
import dev.headstart.broker.output.OffsetList;
import dev.headstart.broker.output.ScoreWriter;
import dev.headstart.broker.output.StreamFormat;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.record.ScoredCursor;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;

/** Encoding of scored records. It is its own cursor, and gives each message a random score. */
@State(Scope.Thread)
public class OutputBenchmark implements ScoredCursor {
  private final ScoreWriter lineWriter;
  private final ScoreWriter eventWriter;
  private final ScoreWriter gzipWriter;
  private final ScoreWriter zstdWriter;
  private final OffsetList offsets =
      OffsetList.parse("offsets", "0:10000000,1:1000000,2:1000000", 3);
  private final SplittableRandom random = new SplittableRandom(1);
  private MessageCursor messages = new MessageCursor(new byte[0]);
  private long offset = 10_000_000;
  private float score;
  private double keyScore;

  public OutputBenchmark() {
    lineWriter = createWriter(new StreamFormat(StreamFormat.Framing.LINES, ContentCoding.IDENTITY));
    eventWriter =
        createWriter(new StreamFormat(StreamFormat.Framing.EVENTS, ContentCoding.IDENTITY));
    gzipWriter = createWriter(new StreamFormat(StreamFormat.Framing.LINES, ContentCoding.GZIP));
    zstdWriter = createWriter(new StreamFormat(StreamFormat.Framing.LINES, ContentCoding.ZSTD));
  }

  @Benchmark
  public void encodeLines(SampleBatches batches) throws IOException {
    encodeBatch(batches, lineWriter);
  }

  @Benchmark
  public void encodeEvents(SampleBatches batches) throws IOException {
    encodeBatch(batches, eventWriter);
  }

  @Benchmark
  public void encodeGzipLines(SampleBatches batches) throws IOException {
    encodeBatch(batches, gzipWriter);
  }

  @Benchmark
  public void encodeZstdLines(SampleBatches batches) throws IOException {
    encodeBatch(batches, zstdWriter);
  }

  private void encodeBatch(SampleBatches batches, ScoreWriter writer) throws IOException {
    for (byte[] block : batches.getNextBatch().blocks()) {
      messages = new MessageCursor(block);
      while (next()) {
        writer.writeRecord(0, this, offsets);
      }
    }
  }

  private static ScoreWriter createWriter(StreamFormat format) {
    try {
      return new ScoreWriter(OutputStream.nullOutputStream(), format);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public boolean next() {
    offset++;
    score = 2 * random.nextFloat() - 1;
    keyScore = 0.99 * keyScore + 0.01 * score;
    return messages.next();
  }

  @Override
  public long getOffset() {
    return offset;
  }

  @Override
  public long getChunkFirstOffset() {
    return offset;
  }

  @Override
  public long getChunkEndOffset() {
    return offset + 1;
  }

  @Override
  public MessageCursor getMessage() {
    return messages;
  }

  @Override
  public @Nullable String getError() {
    return null;
  }

  @Override
  public float getScore() {
    return score;
  }

  @Override
  public String getModel() {
    return "minilm:4";
  }

  @Override
  public long getReceivedMs() {
    return 1_799_412_907_000L;
  }

  @Override
  public long getKeySequence() {
    return offset;
  }

  @Override
  public boolean hasKeyScore() {
    return true;
  }

  @Override
  public double getKeyScore() {
    return keyScore;
  }
}
