package dev.headstart.benchmarks.kafka;

import dev.headstart.benchmarks.TextsOption;
import dev.headstart.benchmarks.cluster.BenchmarkCluster;
import dev.headstart.benchmarks.cluster.ClusterOptions;
import dev.headstart.benchmarks.cluster.LimitCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Sends audited load through Kafka, the sink, Headstart, the source and Kafka again. */
@Command(name = "connect", description = "Measures the Kafka Connect plugin from topic to topic.")
public final class ConnectCommand implements Callable<Integer> {
  private static final int PARTITION_COUNT = 6;
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);

  @Mixin ClusterOptions options = new ClusterOptions();

  @Option(
      names = "--rates",
      paramLabel = "N",
      split = ",",
      defaultValue = "40000,300000,600000",
      description = "Messages per second, one step each (default: ${DEFAULT-VALUE}).")
  List<Integer> rates = List.of();

  @Option(names = "--step-seconds", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int stepSeconds = 15;

  @Option(
      names = "--hot-share",
      paramLabel = "X",
      description = "The share of one key (default: ${DEFAULT-VALUE}).")
  double hotShare;

  @Override
  public Integer call() throws Exception {
    try (BenchmarkCluster headstart =
        BenchmarkCluster.start(LimitCommand.createConfig(), options)) {
      Path directory = headstart.getNodes().getConfig().node().dataDirectory();
      List<String> texts = TextsOption.readTexts(options.texts.prepareFile(directory));
      try (ConnectCluster connect = new ConnectCluster(directory, options.outputDirectory)) {
        connect.createTopics(PARTITION_COUNT);
        connect.startWorker(0, List.of("-Xms3g", "-Xmx3g", "-XX:MaxGCPauseMillis=20"));
        connect.configureConnector(ConnectCluster.SINK, headstart.getNodes(), 3);
        connect.configureConnector(ConnectCluster.SOURCE, headstart.getNodes(), 3);
        String servers = connect.kafka.getBootstrapServers();
        try (TopicLoad load = new TopicLoad(servers, "m1", hotShare, texts);
            TopicAudit audit = new TopicAudit(servers, PARTITION_COUNT)) {
          System.out.println("Warm-up: " + runStep(connect, load, audit, rates.get(0)));
          for (int rate : rates) {
            System.out.println(runStep(connect, load, audit, rate));
          }
        }
      }
    }
    return 0;
  }

  private String runStep(ConnectCluster connect, TopicLoad load, TopicAudit audit, int rate)
      throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    Duration startCpu = readCpuTime(connect);
    long messageCount = (long) rate * stepSeconds;
    long endCount = load.getSentCount() + messageCount;
    load.sendMessages(rate, () -> load.getSentCount() == endCount);
    long sentNs = System.nanoTime();
    while (audit.getReceivedCount() < endCount) {
      if (System.nanoTime() - sentNs > DRAIN_TIMEOUT.toNanos()) {
        throw new IOException(
            (endCount - audit.getReceivedCount())
                + " messages are missing; tasks: "
                + connect.listTasks());
      }
      Thread.sleep(10);
    }
    Histogram latenciesMs = audit.pollLatenciesMs();
    return String.format(
        Locale.ROOT,
        "offered_rate=%d input_rate=%.0f p50_ms=%d p99_ms=%d connect_cpu_us=%.1f output_rate=%.0f",
        rate,
        messageCount * 1e9 / (sentNs - startNs),
        latenciesMs.getValueAtPercentile(50),
        latenciesMs.getValueAtPercentile(99),
        readCpuTime(connect).minus(startCpu).toNanos() / 1e3 / messageCount,
        messageCount * 1e9 / (System.nanoTime() - startNs));
  }

  private static Duration readCpuTime(ConnectCluster connect) {
    return connect.getWorker(0).info().totalCpuDuration().orElse(Duration.ZERO);
  }
}
