package dev.headstart.benchmarks.cluster;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.Rate;
import java.io.IOException;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "followers",
    description = "Replays the peak rate while thousands follow the series.")
public final class FollowersCommand implements Callable<Integer> {
  @Option(names = "--rate", paramLabel = "RATE", description = "The plateau (default: 600k/s).")
  Rate rate = new Rate(600_000);

  @Option(
      names = "--count",
      paramLabel = "N",
      description = "The followers (default: ${DEFAULT-VALUE}).")
  int followerCount = 5000;

  @Option(
      names = "--url",
      paramLabel = "URL",
      split = ",",
      description = "Only follows these running brokers, over http, for --duration.")
  List<URI> urls = new ArrayList<>();

  @Option(names = "--duration", paramLabel = "TIME", description = "With --url (default: 60s).")
  Duration duration = Duration.ofMinutes(1);

  @Option(
      names = "--backfill",
      description =
          "Followers connect after one replay, and read every player's rows from the start during a second.")
  boolean readsHistory;

  @Mixin ClusterOptions options = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
    if (options.tls) {
      throw new InvalidInputException("the followers benchmark does not support --tls");
    }
    if (!urls.isEmpty()) {
      try (FollowerLoad followers = new FollowerLoad(urls, followerCount, readsHistory)) {
        Thread.sleep(duration.toMillis());
        System.out.println(followers.formatFigures());
      }
      return 0;
    }
    try (BenchmarkCluster cluster = BenchmarkCluster.start(LimitCommand.createConfig(), options)) {
      PlateauTrace.writeTrace(cluster.getTraceFile(), rate.perSecond(), options.seed);
      if (readsHistory) {
        var unused = cluster.replayTrace(1);
      }
      try (FollowerLoad followers =
          new FollowerLoad(cluster.getNodes().getUrls(), followerCount, readsHistory)) {
        return cluster.replayTrace(1).printVerdict(followers.formatFigures());
      }
    }
  }
}
