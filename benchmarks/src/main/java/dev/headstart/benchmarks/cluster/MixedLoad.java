package dev.headstart.benchmarks.cluster;

import static java.util.Objects.requireNonNull;

import dev.headstart.benchmarks.KeyMix;
import dev.headstart.client.BatchSender;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.MessageBatch;
import dev.headstart.client.ScoreConsumer;
import dev.headstart.client.ScoredMessage;
import dev.headstart.client.Subscription;
import dev.headstart.core.record.KeyState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.HdrHistogram.Histogram;

/**
 * Producers that send batches of mixed keys on a fixed schedule, and one consumer that checks every
 * record's {@code key_sequence} and {@code key_score}. The replayer cannot do this, because each of
 * its batches has one match.
 */
final class MixedLoad implements AutoCloseable {
  private static final long BATCH_INTERVAL_MS = 200;
  private static final long DEADLINE_MS = 2000;

  private final List<String> texts;
  private final SplittableRandom seeds;
  private final List<BatchSender> senders = new ArrayList<>();
  private final ScoreConsumer consumer;
  private final ExecutorService executor = Executors.newCachedThreadPool();

  /** By the key's number in {@link KeyMix#MILLION}, which has the keys of every mix. */
  private final KeyState[] states = new KeyState[KeyMix.MILLION.getKeyCount()];

  MixedLoad(HeadstartClient client, List<String> texts, int producerCount, long seed)
      throws IOException {
    this.texts = texts;
    seeds = new SplittableRandom(seed);
    Arrays.setAll(states, key -> new KeyState(0, Double.NaN));
    while (senders.size() < producerCount) {
      senders.add(client.createBatchSender("mixed-" + senders.size()));
    }
    consumer = client.openConsumer(Subscription.startFrom("earliest"));
  }

  /** Returns the step's figures once every message has been read. */
  String runStep(KeyMix mix, double ratePerSecond, Duration duration)
      throws IOException, InterruptedException, ExecutionException {
    long batchCount = duration.toMillis() / BATCH_INTERVAL_MS;
    int batchSize = (int) Math.ceil(ratePerSecond * BATCH_INTERVAL_MS / 1000 / senders.size());
    long startMs = System.currentTimeMillis();
    List<Future<?>> results = new ArrayList<>();
    for (BatchSender sender : senders) {
      long firstMs = startMs + BATCH_INTERVAL_MS * results.size() / senders.size();
      SplittableRandom random = seeds.split();
      results.add(
          executor.submit(
              () -> {
                MessageBatch batch = new MessageBatch();
                for (long index = 0; index < batchCount; index++) {
                  long dueMs = firstMs + index * BATCH_INTERVAL_MS;
                  fillBatch(batch, batchSize, mix, dueMs, random);
                  Thread.sleep(Math.max(0, dueMs - System.currentTimeMillis()));
                  sender.sendBatch(batch, BatchSender.RefusalPolicy.RETRY);
                }
                return null;
              }));
    }
    Histogram latenciesMs = new Histogram(2);
    while (latenciesMs.getTotalCount() < batchCount * batchSize * senders.size()) {
      List<ScoredMessage> records = consumer.pollMessages();
      long nowMs = System.currentTimeMillis();
      for (ScoredMessage record : records) {
        checkRecord(record);
        latenciesMs.recordValue(Math.max(0, nowMs - requireNonNull(record.timeMs())));
      }
      for (Future<?> result : results) {
        if (result.isDone()) {
          result.get();
        }
      }
    }
    double elapsedSeconds = (System.currentTimeMillis() - startMs) / 1000.0;
    for (Future<?> result : results) {
      result.get();
    }
    return String.format(
        Locale.ROOT,
        "rate=%.0f p50_ms=%d p99_ms=%d late=%d",
        latenciesMs.getTotalCount() / elapsedSeconds,
        latenciesMs.getValueAtPercentile(50),
        latenciesMs.getValueAtPercentile(99),
        latenciesMs.getCountBetweenValues(DEADLINE_MS + 1, Long.MAX_VALUE));
  }

  @Override
  public void close() {
    executor.shutdownNow();
    consumer.close();
  }

  private void fillBatch(
      MessageBatch batch, int messageCount, KeyMix mix, long dueMs, SplittableRandom random) {
    batch.clear();
    while (batch.getMessageCount() < messageCount) {
      int key = mix.drawKey(random);
      String text = texts.get(random.nextInt(texts.size()));
      batch.addMessage(mix.getMatch(key), mix.getPlayer(key), text, null, dueMs, null);
    }
  }

  private void checkRecord(ScoredMessage record) throws IOException {
    KeyState state =
        states[KeyMix.MILLION.parseKey(record.match(), requireNonNull(record.player()))];
    state.addScore(requireNonNull(record.score()));
    if (record.keySequence() != state.getSequence()
        || Math.abs(requireNonNull(record.keyScore()) - state.getScore()) > 1e-9) {
      throw new IOException(
          "expected key_sequence %d and key_score %s, found %s"
              .formatted(state.getSequence(), state.getScore(), record));
    }
  }
}
