package dev.headstart.benchmarks.cluster;

import dev.headstart.benchmarks.KeyMix;
import dev.headstart.benchmarks.TextsOption;
import dev.headstart.cli.local.ClusterProbe;
import dev.headstart.client.HeadstartClient;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Rate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs {@link MixedLoad}s in turn on one cluster, and fails on a wrong record. */
@Command(
    name = "keys",
    description = "Measures the brokers' cores with few and many keys, in batches that mix them.")
public final class KeysCommand implements Callable<Integer> {
  @Option(names = "--rate", paramLabel = "RATE", description = "The load (default: 600k/s).")
  Rate rate = new Rate(600_000);

  @Option(
      names = "--mixes",
      paramLabel = "MIX",
      split = ",",
      defaultValue = "zipf,hot,zipf,hot,zipf,million",
      description =
          "The steps, from ${COMPLETION-CANDIDATES}. The first includes the compiler's work"
              + " (default: ${DEFAULT-VALUE}).")
  List<KeyMix> mixes = new ArrayList<>();

  @Option(names = "--duration", paramLabel = "TIME", description = "Of each step (default: 20s).")
  Duration duration = Duration.ofSeconds(20);

  @Mixin ClusterOptions options = new ClusterOptions();

  @Override
  public Integer call() throws Exception {
    HeadstartConfig config =
        LimitCommand.createConfig().with("storage.max_keys_per_shard", "2000000");
    try (BenchmarkCluster cluster = BenchmarkCluster.start(config, options);
        HeadstartClient client =
            HeadstartClient.connect(new ClusterProbe(cluster.getNodes()).getClientConfig())) {
      List<String> texts =
          TextsOption.readTexts(
              options.texts.prepareFile(cluster.getNodes().getConfig().node().dataDirectory()));
      try (MixedLoad load = new MixedLoad(client, texts, options.producerCount, options.seed)) {
        for (KeyMix mix : mixes) {
          try (BrokerUsage usage = new BrokerUsage(cluster::listBrokerProcesses)) {
            String figures = load.runStep(mix, rate.perSecond(), duration);
            List<BrokerUsage.Sample> samples = usage.getSamples();
            System.out.printf(
                Locale.ROOT,
                "mix=%s %s broker_cores_mean=%.2f%n",
                mix,
                figures,
                BrokerUsage.computePeakCores(samples, samples.size() - 1));
          }
        }
      }
    }
    return 0;
  }
}
