package dev.headstart.benchmarks.cluster;

import dev.headstart.benchmarks.TagMix;
import dev.headstart.benchmarks.TextsOption;
import dev.headstart.cli.local.ClusterProbe;
import dev.headstart.client.ClientConfig;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.SeriesConsumer;
import dev.headstart.client.SeriesSubscription;
import dev.headstart.core.message.SeriesRow;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Runs each row twice on one cluster, and reports the second run, so that the brokers' code is
 * compiled. It fails unless the cluster scores exactly the acknowledged number of messages.
 */
@Command(
    name = "ingest",
    description = "Measures each way to send messages, and its cost to brokers.")
public final class IngestCommand implements Callable<Integer> {
  private static final Duration DISTANT_ROUND_TRIP = Duration.ofMillis(150);
  private static final long SCORING_TIMEOUT_NS = TimeUnit.MINUTES.toNanos(1);

  /** A rate of 0 means as fast as the producers can. */
  enum Row {
    JSON(64, 600_000),
    PLAIN(64, 600_000),
    KEYED(64, 600_000),
    BINARY(64, 600_000),
    TAGGED_JSON(64, 600_000),
    TAGGED_BINARY(64, 600_000),
    SMALL_JSON(2000, 200_000),
    SMALL_PLAIN(2000, 200_000),
    SMALL_KEYED(2000, 200_000),
    SMALL_BINARY(2000, 200_000),
    PRODUCER(1, 0),
    PRODUCE(1, 0),
    DISTANT_PRODUCER(1, 0);

    final int producerCount;
    final double rate;

    Row(int producerCount, double rate) {
      this.producerCount = producerCount;
      this.rate = rate;
    }

    boolean hasTags() {
      return this == TAGGED_JSON || this == TAGGED_BINARY;
    }
  }

  @Option(
      names = "--rows",
      paramLabel = "ROW",
      split = ",",
      description = "Some of ${COMPLETION-CANDIDATES} (default: all).")
  List<Row> rows = new ArrayList<>();

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "The length of each run (default: 15s).")
  Duration duration = Duration.ofSeconds(15);

  @Mixin ClusterOptions options = new ClusterOptions();

  @Override
  public Integer call()
      throws IOException, InterruptedException, GeneralSecurityException, ExecutionException {
    try (BenchmarkCluster cluster =
        BenchmarkCluster.start(
            LimitCommand.createConfig().with("series.tags", TagMix.NAMES.toString()), options)) {
      List<String> texts =
          TextsOption.readTexts(
              options.texts.prepareFile(cluster.getNodes().getConfig().node().dataDirectory()));
      ClientConfig config = new ClusterProbe(cluster.getNodes()).getClientConfig();
      try (DelayProxy proxy = new DelayProxy(config.urls().get(0), DISTANT_ROUND_TRIP)) {
        for (Row row : rows.isEmpty() ? List.of(Row.values()) : rows) {
          IngestLoad load = new IngestLoad(texts, options.seed, row.hasTags());
          ClientConfig rowConfig =
              row == Row.DISTANT_PRODUCER
                  ? config.withBrokers(List.of(proxy.getUrl()), false)
                  : config;
          try (HeadstartClient client = HeadstartClient.connect(rowConfig)) {
            var unused = measureRow(row, load, client, cluster);
            System.out.println(measureRow(row, load, client, cluster));
          }
        }
      }
    }
    return 0;
  }

  private String measureRow(
      Row row, IngestLoad load, HeadstartClient client, BenchmarkCluster cluster)
      throws IOException, InterruptedException, ExecutionException {
    long previousCount = countScoredMessages(client);
    long previousTaggedCount = countTaggedMessages(client);
    long startNs = System.nanoTime();
    long endNs = startNs + duration.toNanos();
    boolean isSmall = row.name().startsWith("SMALL_");
    IngestLoad.Schedule schedule =
        new IngestLoad.Schedule(
            isSmall ? 1 : 2000, isSmall ? 20 : 2000, row.rate / row.producerCount, endNs);
    Callable<Long> producer =
        () ->
            switch (row) {
              case JSON, TAGGED_JSON, SMALL_JSON -> load.sendJson(client, schedule);
              case PLAIN, SMALL_PLAIN -> load.postJson(client, schedule, /* hasKey= */ false);
              case KEYED, SMALL_KEYED -> load.postJson(client, schedule, /* hasKey= */ true);
              case BINARY, TAGGED_BINARY, SMALL_BINARY -> load.sendBinary(client, schedule);
              case PRODUCER, DISTANT_PRODUCER -> load.sendMessages(client, endNs);
              case PRODUCE -> load.sendLines(client, endNs);
            };
    ExecutorService threads = Executors.newCachedThreadPool();
    try (BrokerUsage usage = new BrokerUsage(cluster::listBrokerProcesses)) {
      long sentCount = 0;
      for (Future<Long> count :
          threads.invokeAll(Collections.nCopies(row.producerCount, producer))) {
        sentCount += count.get();
      }
      double rate = sentCount * 1e9 / (System.nanoTime() - startNs);
      List<BrokerUsage.Sample> samples = usage.getSamples();
      double cores = BrokerUsage.computePeakCores(samples, samples.size() - 1);
      waitForScores(client, previousCount + sentCount);
      long taggedCount = countTaggedMessages(client) - previousTaggedCount;
      if (taggedCount != (row.hasTags() ? sentCount : 0)) {
        throw new IOException(
            "the series by region have " + taggedCount + " of " + sentCount + " messages");
      }
      double requestsPerCore =
          rate * 2 / (schedule.minBatchCount() + schedule.maxBatchCount()) / cores;
      return String.format(
              Locale.ROOT,
              "row=%s rate=%.0f broker_cores=%.2f broker_ns_per_message=%.0f",
              row.name().toLowerCase(Locale.ROOT),
              rate,
              cores,
              cores * 1e9 / rate)
          + (isSmall ? " requests_per_core=" + Math.round(requestsPerCore) : "");
    } finally {
      threads.shutdownNow();
    }
  }

  private static void waitForScores(HeadstartClient client, long expectedCount)
      throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + SCORING_TIMEOUT_NS;
    for (long count; (count = countScoredMessages(client)) != expectedCount; Thread.sleep(100)) {
      if (count > expectedCount || System.nanoTime() > deadlineNs) {
        throw new IOException(
            count + " messages are scored, but " + expectedCount + " acknowledged");
      }
    }
  }

  private static long countTaggedMessages(HeadstartClient client) throws IOException {
    long count = 0;
    for (String match : List.of("m1", "m2", "m3")) {
      try (SeriesConsumer rows =
          client.openSeries(SeriesSubscription.of(match).withByTag("region").withFollow(false))) {
        while (!rows.isFinished()) {
          count += rows.pollRow().map(SeriesRow::count).orElse(0L);
        }
      }
    }
    return count;
  }

  private static long countScoredMessages(HeadstartClient client) throws IOException {
    return client.fetchEndOffsets().values().stream().mapToLong(Long::longValue).sum();
  }
}
