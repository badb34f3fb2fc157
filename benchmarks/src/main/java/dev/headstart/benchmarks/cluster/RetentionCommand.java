package dev.headstart.benchmarks.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.headstart.cli.local.ClusterProbe;
import dev.headstart.cli.local.LocalCluster;
import dev.headstart.cli.local.NodeProcess;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Rate;
import dev.headstart.core.io.JdkExecutables;
import dev.headstart.report.Report;
import java.io.File;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Runs rounds of audited load, each longer than the retention and with new producer ids. After each
 * it measures a broker that is never restarted, and kills and restarts another. Exits with 1 on an
 * audit violation.
 */
@Command(
    name = "retention",
    description = "Follows memory, disk use and restart time over many retention periods.")
public final class RetentionCommand implements Callable<Integer> {
  private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("(?m)^Total +\\d+ +(\\d+)");

  @Option(names = "--rate", paramLabel = "RATE", description = "The load (default: 100k/s).")
  Rate rate = new Rate(100_000);

  @Option(names = "--rounds", paramLabel = "N", description = "Rounds of 25 s (default: 10).")
  int roundCount = 10;

  @Mixin ClusterOptions options = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
    HeadstartConfig config = LimitCommand.createConfig().with("storage.min_state_retention", "1m");
    List<String> rows = new ArrayList<>();
    long violationCount = 0;
    try (BenchmarkCluster cluster = BenchmarkCluster.start(config, options)) {
      NodeProcess observed = cluster.getNodes().getBrokers().get(0);
      for (int round = 1; round <= roundCount; round++) {
        PlateauTrace.writeTrace(cluster.getTraceFile(), rate.perSecond(), options.seed);
        Report report = cluster.replayTrace(1).result().report();
        violationCount += requireNonNull(report.audit()).countViolations();
        rows.add(
            String.format(
                Locale.ROOT,
                "round=%d violations=%d disk_mib=%d live_heap_mib=%d restart_ms=%d",
                round,
                violationCount,
                measureDiskBytes(observed.getDataDirectory().toFile()) >> 20,
                measureLiveHeapBytes(observed) >> 20,
                measureRestartMs(cluster.getNodes())));
      }
    }
    rows.forEach(System.out::println);
    return violationCount == 0 ? 0 : 1;
  }

  /** Counts a file that the broker deletes meanwhile as empty. */
  private static long measureDiskBytes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(RetentionCommand::measureDiskBytes).sum();
  }

  /** A class histogram follows a full collection, so its total is the live heap. */
  private static long measureLiveHeapBytes(NodeProcess broker) throws IOException {
    Process jcmd =
        new ProcessBuilder(
                JdkExecutables.resolvePath("jcmd"),
                String.valueOf(broker.getProcess().pid()),
                "GC.class_histogram")
            .redirectErrorStream(true)
            .start();
    String output = new String(jcmd.getInputStream().readAllBytes(), UTF_8);
    Matcher total = HISTOGRAM_TOTAL.matcher(output);
    if (!total.find()) {
      throw new IOException("jcmd printed no class histogram: " + output);
    }
    return Long.parseLong(total.group(1));
  }

  private static long measureRestartMs(LocalCluster nodes)
      throws IOException, InterruptedException {
    nodes.getBrokers().get(1).kill();
    long startNs = System.nanoTime();
    nodes.startStoppedNodes();
    new ClusterProbe(nodes).awaitReady(Duration.ofMinutes(1), status -> {});
    return Duration.ofNanos(System.nanoTime() - startNs).toMillis();
  }
}
