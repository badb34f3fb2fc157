package dev.headstart.benchmarks.cluster;

import dev.headstart.core.config.HeadstartConfig;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "idle", description = "Measures the cores of brokers without any load.")
public final class IdleCommand implements Callable<Integer> {
  private static final Duration WINDOW = Duration.ofSeconds(20);

  @Option(
      names = "--brokers",
      paramLabel = "N",
      description = "The broker count (default: ${DEFAULT-VALUE}).")
  int brokerCount = 12;

  @Option(
      names = "--windows",
      paramLabel = "N",
      description =
          "Consecutive measurements of 20 s. The first include the compiler's work (default:"
              + " ${DEFAULT-VALUE}).")
  int windowCount = 6;

  @Mixin ClusterOptions options = new ClusterOptions();

  @Override
  public Integer call() throws Exception {
    HeadstartConfig config =
        LimitCommand.createConfig()
            .with("autoscaler.min_workers", "2")
            .with("autoscaler.max_workers", "2");
    try (BenchmarkCluster cluster = BenchmarkCluster.start(config, options, brokerCount)) {
      for (int window = 0; window < windowCount; window++) {
        try (BrokerUsage usage = new BrokerUsage(cluster::listBrokerProcesses)) {
          Thread.sleep(WINDOW.toMillis());
          List<BrokerUsage.Sample> samples = usage.getSamples();
          System.out.printf(
              Locale.ROOT,
              "broker_cores_mean=%.2f%n",
              BrokerUsage.computePeakCores(samples, samples.size() - 1));
        }
      }
    }
    return 0;
  }
}
