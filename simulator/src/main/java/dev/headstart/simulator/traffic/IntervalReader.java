package dev.headstart.simulator.traffic;

import dev.headstart.autoscaler.signal.TrafficDigest;
import dev.headstart.autoscaler.signal.TrafficSampler;
import dev.headstart.workload.trace.TraceExpander;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Cuts a trace into intervals, and passes its texts through the production samplers.
 *
 * <p>Parsing, each broker's sampling and the consumer form a pipeline over chunks of 15 s. Each
 * stage handles its chunks in order, so the result does not depend on the executor's threads.
 */
final class IntervalReader {
  private static final long CHUNK_MS = 15_000;
  private static final int MAX_PENDING_CHUNKS = 3;
  private static final int BROKER_COUNT = 3;

  private final TraceExpander expander;
  private final boolean withTexts;
  private final Executor executor;
  private final List<TrafficSampler> samplers;
  private CompletableFuture<List<OfferedLines>> lastParsed =
      CompletableFuture.completedFuture(List.of());
  private CompletableFuture<List<Interval>> lastSampled =
      CompletableFuture.completedFuture(List.of());

  /** Without texts, digests hold counts only, and one sampler suffices. */
  IntervalReader(TraceExpander expander, boolean withTexts, Executor executor) {
    this.expander = expander;
    this.withTexts = withTexts;
    this.executor = executor;
    samplers =
        IntStream.rangeClosed(1, withTexts ? BROKER_COUNT : 1)
            .mapToObj(id -> new TrafficSampler(Integer.toString(id)))
            .toList();
  }

  /** Passes every interval before {@code endMs} to {@code consumer}, on the calling thread. */
  void readIntervals(long endMs, Consumer<Interval> consumer) {
    ArrayDeque<CompletableFuture<List<Interval>>> pendingChunks = new ArrayDeque<>();
    for (long startMs = 0; startMs < endMs; startMs += CHUNK_MS) {
      pendingChunks.addLast(submitChunk(startMs, Math.min(endMs, startMs + CHUNK_MS)));
      if (pendingChunks.size() >= MAX_PENDING_CHUNKS) {
        pendingChunks.removeFirst().join().forEach(consumer);
      }
    }
    pendingChunks.forEach(chunk -> chunk.join().forEach(consumer));
  }

  private CompletableFuture<List<Interval>> submitChunk(long startMs, long endMs) {
    CompletableFuture<List<OfferedLines>> parsed =
        lastParsed.thenApplyAsync(previous -> parseChunk(startMs, endMs), executor);
    List<CompletableFuture<List<TrafficDigest>>> digestsByBroker =
        IntStream.range(0, samplers.size())
            .mapToObj(
                broker ->
                    parsed.thenCombineAsync(
                        lastSampled, (chunk, previous) -> sampleChunk(chunk, broker), executor))
            .toList();
    lastParsed = parsed;
    lastSampled =
        CompletableFuture.allOf(digestsByBroker.toArray(CompletableFuture[]::new))
            .thenApply(
                unused ->
                    combineChunk(
                        parsed.join(),
                        digestsByBroker.stream().map(CompletableFuture::join).toList()));
    return lastSampled;
  }

  private List<OfferedLines> parseChunk(long startMs, long endMs) {
    return LongStream.iterate(
            startMs, timeMs -> timeMs < endMs, timeMs -> timeMs + Interval.DURATION_MS)
        .mapToObj(timeMs -> OfferedLines.readInterval(expander, timeMs))
        .toList();
  }

  private List<TrafficDigest> sampleChunk(List<OfferedLines> chunk, int brokerIndex) {
    TrafficSampler sampler = samplers.get(brokerIndex);
    List<TrafficDigest> digests = new ArrayList<>();
    for (OfferedLines interval : chunk) {
      for (OfferedLines.Offer offer : interval.offers) {
        if (offer.line().timeMs() % samplers.size() == brokerIndex) {
          byte[] text = (withTexts ? offer.line().text() : "").getBytes(StandardCharsets.UTF_8);
          sampler.offer(offer.line().match(), text, 0, text.length, (double) offer.count());
        }
      }
      digests.add(sampler.drain(Interval.DURATION_MS));
    }
    return digests;
  }

  private static List<Interval> combineChunk(
      List<OfferedLines> chunk, List<List<TrafficDigest>> digestsByBroker) {
    return IntStream.range(0, chunk.size())
        .mapToObj(
            index ->
                chunk
                    .get(index)
                    .toInterval(
                        digestsByBroker.stream().map(digests -> digests.get(index)).toList()))
        .toList();
  }
}
