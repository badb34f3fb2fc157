package dev.headstart.benchmarks.cluster;

import dev.headstart.benchmarks.CpuOption;
import dev.headstart.benchmarks.TextsOption;
import dev.headstart.cli.common.ConfigOptions;
import dev.headstart.workload.replay.ReplaySettings;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of the benchmarks that run a whole cluster. */
public final class ClusterOptions {
  @Option(names = "--seed", paramLabel = "N", description = "The trace's seed (default: random).")
  public long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(names = "--tls", description = "Turns on tokens and TLS on every connection.")
  public boolean tls;

  @Option(
      names = "--producers",
      paramLabel = "N",
      description = "The number of producers (default: ${DEFAULT-VALUE}).")
  int producerCount = ReplaySettings.DEFAULT_PRODUCER_COUNT;

  @Option(
      names = "--stripes",
      hidden = true,
      description = "Has no effect: the trace's peak decides.")
  int stripeCount = 1;

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description = "Where the last report and the logs are kept (default: ${DEFAULT-VALUE}).")
  public Path outputDirectory = Path.of("target", "benchmark");

  @Mixin public TextsOption texts = new TextsOption();
  @Mixin public CpuOption cpus = new CpuOption();
  @Mixin ConfigOptions config = new ConfigOptions();
}
