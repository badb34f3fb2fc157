package dev.headstart.benchmarks.cluster;

import static java.util.Objects.requireNonNull;

import dev.headstart.benchmarks.FreeScorerProvider;
import dev.headstart.benchmarks.cluster.BenchmarkCluster.Measurement;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Rate;
import dev.headstart.report.Report;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Finds the highest rate that the brokers sustain when workers do not wait. A rate is sustained if
 * the audit is clean and 99% of the offered messages are on time. Exits with 1 on an audit
 * violation.
 */
@Command(name = "limit", description = "Finds the brokers' highest rate, with scoring made free.")
public final class LimitCommand implements Callable<Integer> {
  private static final String WORKER_COUNT = "12";

  @Option(
      names = "--rates",
      paramLabel = "RATE",
      split = ",",
      defaultValue = "600k/s,1200k/s,1600k/s,2000k/s,2400k/s,3200k/s,4000k/s,5000k/s,6000k/s",
      description = "The rates to try in turn, until one fails (default: ${DEFAULT-VALUE}).")
  List<Rate> rates = new ArrayList<>();

  @Option(names = "--zipf", description = "Spreads the load over 1,000 matches and 27,000 keys.")
  boolean isZipf;

  @Option(
      names = "--brokers",
      paramLabel = "N",
      description = "The broker count (default: ${DEFAULT-VALUE}).")
  int brokerCount = ClusterConfig.REPLICA_COUNT;

  @Mixin ClusterOptions options = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
    List<String> rows = new ArrayList<>();
    double sustainedRate = 0;
    long violationCount = 0;
    try (BenchmarkCluster cluster = BenchmarkCluster.start(createConfig(), options, brokerCount)) {
      for (Rate rate : rates) {
        if (isZipf) {
          PlateauTrace.writeZipfTrace(cluster.getTraceFile(), rate.perSecond(), options.seed);
        } else {
          PlateauTrace.writeTrace(cluster.getTraceFile(), rate.perSecond(), options.seed);
        }
        Measurement measurement = cluster.replayTrace(1);
        Report report = measurement.result().report();
        Report.Totals totals = report.totals();
        violationCount = requireNonNull(report.audit()).countViolations();
        rows.add(
            String.format(
                Locale.ROOT,
                "rate=%.0f p99_ms=%d late=%d violations=%d %s",
                rate.perSecond(),
                totals.p99Ms(),
                totals.countLateOrRefused(),
                violationCount,
                measurement.formatUsage()));
        if (violationCount > 0
            || !measurement.result().isSuccess()
            || totals.countLateOrRefused() > totals.offered() / 100) {
          break;
        }
        sustainedRate = Math.max(sustainedRate, rate.perSecond());
      }
    }
    rows.forEach(System.out::println);
    System.out.printf(Locale.ROOT, "sustained_rate=%.0f%n", sustainedRate);
    return violationCount == 0 ? 0 : 1;
  }

  /**
   * A fixed fleet, no admission limit in reach, and a retention that keeps the disk from filling.
   */
  public static HeadstartConfig createConfig() {
    return HeadstartConfig.DEFAULTS
        .with("worker.scorer", FreeScorerProvider.NAME)
        .with("agent.slots", WORKER_COUNT)
        .with("autoscaler.min_workers", WORKER_COUNT)
        .with("autoscaler.max_workers", WORKER_COUNT)
        .with("autoscaler.worker_rate", "500k/s")
        .with("admission.ceiling", "10000k/s")
        .with("admission.refuse_over_capacity", "false")
        .with("storage.retention", "60s");
  }
}
