package dev.headstart.benchmarks.cluster;

import dev.headstart.benchmarks.TextsOption;
import dev.headstart.cli.local.ClusterProbe;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Message;
import dev.headstart.client.Producer;
import dev.headstart.client.ScoreConsumer;
import dev.headstart.client.ScoredMessage;
import dev.headstart.client.Subscription;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Sends numbered messages with one producer, and then checks their order with one consumer. */
@Command(name = "client", description = "Measures one Java producer and one Java consumer.")
public final class ClientCommand implements Callable<Integer> {
  private static final long SEND_DURATION_NS = TimeUnit.SECONDS.toNanos(10);
  private static final int PLAYER_COUNT = 22;

  @Mixin ClusterOptions options = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
    try (BenchmarkCluster cluster = BenchmarkCluster.start(LimitCommand.createConfig(), options);
        HeadstartClient client =
            HeadstartClient.connect(new ClusterProbe(cluster.getNodes()).getClientConfig())) {
      List<String> texts =
          TextsOption.readTexts(
              options.texts.prepareFile(cluster.getNodes().getConfig().node().dataDirectory()));
      long sendStartNs = System.nanoTime();
      long messageCount = sendMessages(client, texts);
      long readStartNs = System.nanoTime();
      readMessages(client, messageCount);
      System.out.printf(
          Locale.ROOT,
          "consumer_rate=%.0f producer_rate=%.0f%n",
          messageCount * 1e9 / (System.nanoTime() - readStartNs),
          messageCount * 1e9 / (readStartNs - sendStartNs));
    }
    return 0;
  }

  private long sendMessages(HeadstartClient client, List<String> texts) throws IOException {
    SplittableRandom random = new SplittableRandom(options.seed);
    long messageCount = 0;
    try (Producer producer = client.createProducer()) {
      for (long startNs = System.nanoTime(); System.nanoTime() - startNs < SEND_DURATION_NS; ) {
        String player = "p" + (random.nextInt(5) == 0 ? random.nextInt(PLAYER_COUNT) : 0);
        String text = texts.get(random.nextInt(texts.size()));
        var unused = producer.sendMessage(new Message("m1", player, text, null, messageCount++));
      }
    }
    return messageCount;
  }

  private static void readMessages(HeadstartClient client, long messageCount) throws IOException {
    Map<String, Long> lastIndexByPlayer = new HashMap<>();
    try (ScoreConsumer consumer = client.openConsumer(Subscription.startFrom("earliest"))) {
      for (long readCount = 0; readCount < messageCount; ) {
        for (ScoredMessage message : consumer.pollMessages()) {
          long index = Objects.requireNonNull(message.timeMs());
          Long lastIndex = lastIndexByPlayer.put(message.player(), index);
          if (lastIndex != null && lastIndex >= index) {
            throw new IOException("message " + index + " arrived after message " + lastIndex);
          }
          readCount++;
        }
      }
    }
  }
}
