package dev.headstart.benchmarks.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import dev.headstart.benchmarks.ScratchDirectory;
import dev.headstart.benchmarks.TextsOption;
import dev.headstart.benchmarks.cluster.BenchmarkCluster;
import dev.headstart.benchmarks.cluster.BrokerUsage;
import dev.headstart.benchmarks.cluster.ClusterOptions;
import dev.headstart.benchmarks.cluster.LimitCommand;
import dev.headstart.benchmarks.cluster.PlateauTrace;
import dev.headstart.cli.common.NodeLifecycle;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.AdmissionConfig;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.config.Rate;
import dev.headstart.core.io.ResourceStack;
import dev.headstart.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Compares the brokers' CPU with that of Kafka as a replicated log that syncs before it
 * acknowledges. Kafka's producers linger for as long as gives them Headstart's p99 at the same
 * rate. Exits with 1 on an audit violation.
 */
@Command(
    name = "kafka-log",
    description = "Compares cores and the highest rate with a plain Kafka log, at equal latency.")
public final class LogCommand implements Callable<Integer> {
  private static final long DEADLINE_MS = AdmissionConfig.DEFAULTS.deadline().toMillis();

  /** Each kind of load has code of its own for the JIT compiler. */
  private static final List<Double> WARM_UP_RATES = List.of(600_000.0, 40_000.0, 600_000.0);

  /** Most of a trial's time at its full rate. */
  private static final int WINDOW_SECONDS = 15;

  /** For the rates that Headstart did not sustain. */
  private static final long DEFAULT_TARGET_MS = 500;

  private static final double LATENCY_TOLERANCE = 0.15;
  private static final int MAX_TRIAL_COUNT = 3;

  private record Row(long p99Ms, long violationCount, double cores, String details) {
    boolean isSustained() {
      return p99Ms <= DEADLINE_MS && violationCount == 0;
    }
  }

  @Option(
      names = "--rates",
      paramLabel = "RATE",
      split = ",",
      defaultValue = "40k/s,600k/s,2000k/s,3000k/s,4000k/s,6000k/s",
      description = "The rates that each system tries until one fails (default: ${DEFAULT-VALUE}).")
  List<Rate> rates = new ArrayList<>();

  @Mixin ClusterOptions options = new ClusterOptions();

  private int topicCount;

  @Override
  public Integer call() throws Exception {
    if (options.tls || options.cpus.isSet()) {
      throw new InvalidInputException("kafka-log supports neither --tls nor --cpus");
    }
    Map<Rate, Row> headstartRows = measureHeadstart();
    Map<Rate, Row> kafkaRows = measureKafka(headstartRows);
    return printRows("headstart", headstartRows) + printRows("kafka", kafkaRows) == 0 ? 0 : 1;
  }

  private Map<Rate, Row> measureHeadstart() throws Exception {
    Map<Rate, Row> rows = new LinkedHashMap<>();
    try (BenchmarkCluster cluster = BenchmarkCluster.start(LimitCommand.createConfig(), options)) {
      for (double rate : WARM_UP_RATES) {
        var unused = runHeadstartTrial(cluster, rate);
      }
      for (Rate rate : rates) {
        Row row = runHeadstartTrial(cluster, rate.perSecond());
        rows.put(rate, row);
        if (!row.isSustained()) {
          break;
        }
      }
    }
    return rows;
  }

  private Row runHeadstartTrial(BenchmarkCluster cluster, double rate)
      throws IOException, InterruptedException {
    PlateauTrace.writeTrace(cluster.getTraceFile(), rate, options.seed);
    try (BrokerUsage usage = new BrokerUsage(cluster::listBrokerProcesses)) {
      Report report = cluster.replayTrace(1).result().report();
      long violationCount = requireNonNull(report.audit()).countViolations();
      return new Row(
          report.totals().p99Ms(), violationCount, usage.getPeakCores(WINDOW_SECONDS), "");
    }
  }

  private Map<Rate, Row> measureKafka(Map<Rate, Row> headstartRows) throws Exception {
    ((Logger) LoggerFactory.getLogger("org.apache.kafka")).setLevel(Level.ERROR);
    Map<Rate, Row> rows = new LinkedHashMap<>();
    try (ResourceStack resources = new ResourceStack()) {
      NodeLifecycle.closeOnExit(resources);
      Path directory = resources.add(ScratchDirectory.create()).path();
      List<byte[]> texts =
          TextsOption.readTexts(options.texts.prepareFile(directory)).stream()
              .map(text -> text.getBytes(UTF_8))
              .toList();
      KafkaOptions kafkaOptions = new KafkaOptions();
      kafkaOptions.brokerOverrides.put("log.flush.interval.messages", "1");
      kafkaOptions.brokerOverrides.put("log.segment.delete.delay.ms", "0");
      KafkaProcesses kafka =
          resources.add(new KafkaProcesses(kafkaOptions, directory, options.outputDirectory));
      kafka.launchBrokers();
      for (double rate : WARM_UP_RATES) {
        var unused = runKafkaTrial(kafka, texts, rate, /* lingerMs= */ 50);
      }
      for (Rate rate : rates) {
        Row rival = headstartRows.get(rate);
        long targetMs = rival != null && rival.isSustained() ? rival.p99Ms() : DEFAULT_TARGET_MS;
        Row row = matchLatency(kafka, texts, rate.perSecond(), targetMs);
        rows.put(rate, row);
        if (!row.isSustained()) {
          break;
        }
      }
      kafka.requireAllAlive();
    }
    return rows;
  }

  /** Returns the trial whose p99 is closest to {@code targetMs}, or one with a violation. */
  private Row matchLatency(KafkaProcesses kafka, List<byte[]> texts, double rate, long targetMs)
      throws InterruptedException, ExecutionException {
    long lingerMs = targetMs * 3 / 4;
    Row row = runKafkaTrial(kafka, texts, rate, lingerMs);
    Row best = row;
    for (int count = 1; count < MAX_TRIAL_COUNT && best.violationCount() == 0; count++) {
      long errorMs = row.p99Ms() - targetMs;
      if (Math.abs(errorMs) <= LATENCY_TOLERANCE * targetMs || !row.isSustained()) {
        break;
      }
      lingerMs = Math.max(lingerMs / 2, lingerMs - errorMs);
      row = runKafkaTrial(kafka, texts, rate, lingerMs);
      if (row.violationCount() > 0
          || Math.abs(row.p99Ms() - targetMs) < Math.abs(best.p99Ms() - targetMs)) {
        best = row;
      }
    }
    return best;
  }

  private Row runKafkaTrial(KafkaProcesses kafka, List<byte[]> texts, double rate, long lingerMs)
      throws InterruptedException, ExecutionException {
    String topic = "log-" + topicCount++;
    String servers = kafka.getBootstrapServers();
    try (Admin admin = Admin.create(Map.<String, Object>of("bootstrap.servers", servers))) {
      NewTopic newTopic =
          new NewTopic(topic, LogTrial.PARTITION_COUNT, (short) ClusterConfig.REPLICA_COUNT);
      admin.createTopics(List.of(newTopic)).all().get();
      Row row;
      try (BrokerUsage usage = new BrokerUsage(kafka::listBrokers)) {
        LogTrial.Result result = new LogTrial(servers, topic, texts, rate, lingerMs).runTrial();
        long p99Ms = result.latenciesMs().getValueAtPercentile(99);
        row =
            new Row(
                p99Ms,
                result.violationCount(),
                usage.getPeakCores(WINDOW_SECONDS),
                " linger_ms=" + lingerMs);
      }
      System.out.println("Trial: " + formatRow("kafka", rate, row));
      admin.deleteTopics(List.of(topic)).all().get();
      return row;
    }
  }

  /** Returns the number of audit violations. */
  private static long printRows(String system, Map<Rate, Row> rows) {
    rows.forEach((rate, row) -> System.out.println(formatRow(system, rate.perSecond(), row)));
    double sustainedRate =
        rows.entrySet().stream()
            .filter(entry -> entry.getValue().isSustained())
            .mapToDouble(entry -> entry.getKey().perSecond())
            .max()
            .orElse(0);
    System.out.printf(Locale.ROOT, "system=%s sustained_rate=%.0f%n", system, sustainedRate);
    return rows.values().stream().mapToLong(Row::violationCount).sum();
  }

  private static String formatRow(String system, double rate, Row row) {
    return String.format(
        Locale.ROOT,
        "system=%s rate=%.0f p99_ms=%d violations=%d broker_cores=%.2f%s",
        system,
        rate,
        row.p99Ms(),
        row.violationCount(),
        row.cores(),
        row.details());
  }
}
