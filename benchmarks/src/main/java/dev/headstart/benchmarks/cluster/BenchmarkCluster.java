package dev.headstart.benchmarks.cluster;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import dev.headstart.benchmarks.ScratchDirectory;
import dev.headstart.cli.common.NodeLifecycle;
import dev.headstart.cli.credentials.CredentialsGenerator;
import dev.headstart.cli.local.ClusterProbe;
import dev.headstart.cli.local.LocalCluster;
import dev.headstart.cli.local.NodeProcess;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.io.ResourceStack;
import dev.headstart.report.Report;
import dev.headstart.report.ReportFiles;
import dev.headstart.workload.replay.ReplayResult;
import dev.headstart.workload.replay.ReplaySettings;
import dev.headstart.workload.replay.Replayer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The processes of {@code headstart local} in a scratch directory, and audited replays on them. */
public final class BenchmarkCluster implements AutoCloseable {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(5);
  private static final int WARM_UP_SECONDS = 15;

  /**
   * One replay; cores are those of all brokers together, and memory is the largest broker's. {@code
   * laterPeakCores} omits the first seconds, in which the JIT compiler of new brokers is busiest.
   */
  public record Measurement(
      ReplayResult result,
      double peakCores,
      double laterPeakCores,
      double meanCores,
      double peakMemoryGib) {
    /** Prints whether the contract held, with {@code figures}, and returns the exit code. */
    int printVerdict(String figures) {
      Report.Totals totals = result.report().totals();
      boolean held = result.isSuccess() && totals.countLateOrRefused() <= totals.offered() / 100;
      System.out.printf(
          Locale.ROOT,
          "contract=%s late=%d %s %s p99_ms=%d%n",
          held ? "held" : "missed",
          totals.countLateOrRefused(),
          figures,
          formatUsage(),
          totals.p99Ms());
      return held ? 0 : 1;
    }

    String formatUsage() {
      return String.format(
          Locale.ROOT,
          "broker_cores_peak=%.2f broker_cores_later_peak=%.2f broker_cores_mean=%.2f broker_memory_gib=%.2f",
          peakCores,
          laterPeakCores,
          meanCores,
          peakMemoryGib);
    }
  }

  private final ResourceStack resources;
  private final ClusterOptions options;
  private final LocalCluster cluster;
  private final Path textsFile;

  private BenchmarkCluster(
      ResourceStack resources, ClusterOptions options, LocalCluster cluster, Path textsFile) {
    this.resources = resources;
    this.options = options;
    this.cluster = cluster;
    this.textsFile = textsFile;
  }

  /** Returns once the fleet and its reserve are up. */
  public static BenchmarkCluster start(HeadstartConfig base, ClusterOptions options)
      throws IOException, InterruptedException, GeneralSecurityException {
    return start(base, options, ClusterConfig.REPLICA_COUNT);
  }

  static BenchmarkCluster start(HeadstartConfig base, ClusterOptions options, int brokerCount)
      throws IOException, InterruptedException, GeneralSecurityException {
    ResourceStack resources = new ResourceStack();
    NodeLifecycle.closeOnExit(resources);
    Path directory = resources.add(ScratchDirectory.create()).path();
    Path textsFile = options.texts.prepareFile(directory);
    HeadstartConfig config =
        options.config.loadConfig(base).with("node.data_directory", directory.toString());
    if (options.tls) {
      CredentialsGenerator generator = new CredentialsGenerator(directory.resolve("credentials"));
      generator.generateCredentials(List.of("127.0.0.1"));
      config =
          config.with(
              "security.credentials_directory",
              generator.getCredentials("broker").directory().toString());
    }
    LocalCluster cluster =
        resources.add(
            new LocalCluster(
                LocalCluster.configureFreePorts(config, brokerCount),
                /* hasResidentHeaps= */ true));
    resources.add(() -> copyLogs(cluster, options.outputDirectory));
    System.out.println("Starting the cluster; seed " + options.seed);
    cluster.startStoppedNodes();
    new ClusterProbe(cluster).awaitReady(READY_TIMEOUT, status -> {});
    resources.add(options.cpus.pinProcesses(cluster.getBrokers()));
    return new BenchmarkCluster(resources, options, cluster, textsFile);
  }

  public LocalCluster getNodes() {
    return cluster;
  }

  public Path getTraceFile() {
    return cluster.getConfig().node().dataDirectory().resolve("trace.jsonl");
  }

  /** Replays {@link #getTraceFile}, prints its progress and summary, and writes its report. */
  public Measurement replayTrace(double scale) throws IOException, InterruptedException {
    return replayTrace(scale, null);
  }

  /** {@code part} can fix the time at which the trace starts. */
  Measurement replayTrace(double scale, ReplaySettings.@Nullable Part part)
      throws IOException, InterruptedException {
    ReplaySettings settings =
        new ReplaySettings(
            getTraceFile(),
            scale,
            options.producerCount,
            textsFile,
            0,
            ReplaySettings.DEFAULT_DRAIN_TIMEOUT,
            part);
    try (BrokerUsage usage = new BrokerUsage(this::listBrokerProcesses)) {
      ReplayResult result =
          Replayer.replayTrace(
              new ClusterProbe(cluster).getClientConfig(), settings, System.out::println);
      System.out.println(result.formatSummary());
      System.out.println(
          "Report: "
              + ReportFiles.writeReport(
                  result.report(), options.outputDirectory.resolve("report.json")));
      if (!cluster.getNodes().stream().allMatch(NodeProcess::isAlive)) {
        throw new IOException("a node exited; see the logs in " + options.outputDirectory);
      }
      List<BrokerUsage.Sample> samples = usage.getSamples();
      return new Measurement(
          result,
          usage.getPeakCores(BrokerUsage.PEAK_WINDOW_SECONDS),
          BrokerUsage.computePeakCores(
              samples.stream().skip(WARM_UP_SECONDS).toList(), BrokerUsage.PEAK_WINDOW_SECONDS),
          BrokerUsage.computePeakCores(samples, samples.size() - 1),
          usage.readPeakMemoryGib());
    }
  }

  @Override
  public void close() {
    resources.close();
  }

  public List<Process> listBrokerProcesses() {
    return cluster.getBrokers().stream().map(NodeProcess::getProcess).toList();
  }

  private static void copyLogs(LocalCluster cluster, Path outputDirectory) throws IOException {
    Files.createDirectories(outputDirectory);
    for (NodeProcess node : cluster.getNodes()) {
      Files.copy(
          node.getLogFile(), outputDirectory.resolve(node.getName() + ".log"), REPLACE_EXISTING);
    }
  }
}
