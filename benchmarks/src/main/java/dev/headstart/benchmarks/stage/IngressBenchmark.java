package dev.headstart.benchmarks.stage;

import com.fasterxml.jackson.core.JsonParser;
import dev.headstart.core.Json;
import dev.headstart.core.message.ZstdBlocks;
import java.io.IOException;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.infra.Blackhole;

/** Parsing and compression, each beside its lower bounds. */
public class IngressBenchmark {
  @Benchmark
  public Object parseBatch(SampleBatches batches) {
    return SampleBatches.parseBody(batches.getNextBatch().body());
  }

  /** Replaces both {@link #parseBatch} and {@link #compressBatch}. */
  @Benchmark
  public Object ingestBinaryBatch(SampleBatches batches) {
    return SampleBatches.parseChunks(batches.getNextBatch().binaryBody()).compressBlocks();
  }

  /** The least that Jackson can do: find the tokens, and neither validate nor copy a value. */
  @Benchmark
  public int skipTokens(SampleBatches batches) throws IOException {
    int tokenCount = 0;
    try (JsonParser parser = Json.MAPPER.createParser(batches.getNextBatch().body())) {
      while (parser.nextToken() != null) {
        tokenCount++;
      }
    }
    return tokenCount;
  }

  /** The memory bound of any stage that reads and writes every byte. */
  @Benchmark
  public byte[] copyBody(SampleBatches batches) {
    return batches.getNextBatch().body().clone();
  }

  @Benchmark
  public Object compressBatch(SampleBatches batches) {
    return batches.getNextBatch().parsed().compressBlocks();
  }

  @Benchmark
  public void compressWithZstdOnly(SampleBatches batches, Blackhole sink) {
    batches.getNextBatch().blocks().forEach(block -> sink.consume(ZstdBlocks.compress(block)));
  }

  @Benchmark
  public void decompressBatch(SampleBatches batches, Blackhole sink) {
    batches
        .getNextBatch()
        .compressedBlocks()
        .forEach(block -> sink.consume(ZstdBlocks.decompress(block)));
  }
}
