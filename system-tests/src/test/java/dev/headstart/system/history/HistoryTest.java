package dev.headstart.system.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.headstart.broker.server.Broker;
import dev.headstart.cli.local.LocalProfile;
import dev.headstart.cli.local.NodeProcess;
import dev.headstart.client.BatchSender;
import dev.headstart.client.HeadstartClient;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.report.RangeReport;
import dev.headstart.report.Report;
import dev.headstart.report.ReportSummary;
import dev.headstart.report.TimelineRow;
import dev.headstart.system.CommandProcess;
import dev.headstart.system.TestCluster;
import dev.headstart.workload.RemoteHistory;
import dev.headstart.workload.recording.TrafficRecorder;
import dev.headstart.workload.replay.ReplayResult;
import dev.headstart.workload.replay.ReplaySettings;
import dev.headstart.workload.replay.Replayer;
import dev.headstart.workload.trace.TraceSummary;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replays one trace, with a goal and an overload, on a real cluster and on a shadow cluster. */
@Tag("long")
class HistoryTest {
  private static final int DURATION_S = 60;
  private static final int CEILING = 4000;
  private static final int PEAK_RATE = 6000;

  @TempDir Path directory;

  @Test
  void reportAndRecordingAgreeWithTheReplayThroughABrokerFailureAndARestart() throws Exception {
    try (TestCluster cluster = TestCluster.start("history", createConfig());
        HeadstartClient client = cluster.connectClient()) {
      TrafficRecorder recorder = new TrafficRecorder(cluster.connectClient(), 20);
      Path recording = directory.resolve("recording.jsonl");
      CompletableFuture<Void> recordingStarted = new CompletableFuture<>();
      FutureTask<TrafficRecorder.Summary> recorded =
          startTask(
              () ->
                  recorder.recordTrace(
                      recording, Duration.ofHours(1), () -> recordingStarted.complete(null)));
      recordingStarted.get();
      long startMs = System.currentTimeMillis();
      FutureTask<ReplayResult> replay = startTask(() -> replayTrace(cluster));
      ClusterStatus alerted =
          cluster.waitForStatus(
              "the goal opens an alert",
              status -> status.phase().equals("alert") && status.controller() != null);
      cluster.getBroker(alerted.controller().brokerId()).kill();
      Report expected = replay.get().report();
      long endMs = System.currentTimeMillis();
      recorder.requestStop();
      assertThat(recorded.get().messageCount()).isEqualTo(expected.totals().offered());
      assertThat(recorded.get().eventCount()).isEqualTo(1);

      cluster.getNodes().getBrokers().forEach(NodeProcess::kill);
      cluster.startStoppedNodes();
      Report report =
          RangeReport.buildReport(new RemoteHistory(client), startMs, endMs, Duration.ofHours(1));

      System.out.println(
          ReportSummary.formatSummary(expected) + "\n" + ReportSummary.formatSummary(report));
      assertThat(expected.totals().refused()).isPositive();
      assertThat(report.matches())
          .usingRecursiveFieldByFieldElementComparatorOnFields("match", "offered", "refused")
          .containsExactlyElementsOf(expected.matches());
      assertThat(report.events()).extracting(Report.Event::event).containsExactly("goal");
      assertThat(report.decisions()).isNotEmpty();
      assertThat(report.costByReason().values().stream().mapToDouble(cost -> cost).sum())
          .isCloseTo(report.cost().coreSeconds(), within(1e-6));
      assertThat(new String(client.getJson("/v1/history"), UTF_8)).contains("\"phase\":\"alert\"");
      try (CommandProcess command =
          CommandProcess.start(
              directory.resolve("output.txt"),
              "report",
              "--url",
              cluster.getUrl(0).toString(),
              "--from",
              Instant.ofEpochMilli(startMs).toString(),
              "--to",
              Long.toString(endMs),
              "--match",
              "m2",
              "--report",
              directory.resolve("m2.json").toString())) {
        command.waitForOutput("Match m2");
      }
      assertThat(directory.resolve("m2.json"))
          .content()
          .contains("\"m2\"")
          .doesNotContain("m1", "core_seconds");
    }
  }

  @Test
  void shadowClusterSavesNothingAndReportsTheTrace() throws Exception {
    try (TestCluster cluster =
            TestCluster.start("shadow", createConfig().with("cluster.shadow", "true"));
        HeadstartClient client = cluster.connectClient()) {
      byte[] line = "{\"match\": \"m3\", \"text\": \"goal\"}".getBytes(UTF_8);
      assertThatThrownBy(
              () ->
                  client
                      .createBatchSender("p")
                      .sendBatch(line, line.length, BatchSender.RefusalPolicy.RETRY))
          .hasMessageContaining("202")
          .hasMessageContaining("shadow cluster");

      Report report = replayTrace(cluster).report();

      System.out.println(ReportSummary.formatSummary(report));
      assertThat(report.mode()).isEqualTo("shadow");
      assertThat(report.totals().offered())
          .isCloseTo(
              Math.round(TraceSummary.scanFile(directory.resolve("trace.jsonl")).messageCount()),
              withinPercentage(1));
      assertThat(report.totals().refused()).isPositive();
      assertThat(report.timeline().stream().mapToInt(TimelineRow::hot).max().orElseThrow())
          .isGreaterThan(report.timeline().get(1).hot());
      assertThat(cluster.getProbe().fetchStatus().orElseThrow().fleet().failedWorkers()).isZero();
      assertThat(client.fetchEndOffsets().values()).containsOnly(0L);

      cluster.getBroker(0).kill();
      HeadstartConfig savingConfig =
          cluster
              .getNodes()
              .getConfig()
              .with("cluster.shadow", "false")
              .with("node.data_directory", cluster.getBroker(0).getDataDirectory().toString());
      assertThatThrownBy(() -> Broker.start(savingConfig, 0).close())
          .hasMessageContaining("cluster.shadow is false");
    }
  }

  private static HeadstartConfig createConfig() {
    return LocalProfile.createCappedFleetConfig(10, 500)
        .with("cluster.shards", "3")
        .with("worker.scorer", "paced")
        .with("admission.ceiling", CEILING + "/s")
        .with("autoscaler.cold_start", "3s")
        .with("autoscaler.resume", "1s");
  }

  private ReplayResult replayTrace(TestCluster cluster) throws Exception {
    List<String> lines = new ArrayList<>();
    for (int timeMs = 0; timeMs < DURATION_S * 1000; timeMs += 100) {
      if (timeMs == 10_000) {
        lines.add("{\"time_ms\": 10000, \"match\": \"m1\", \"event\": \"goal\"}");
      }
      int rate =
          200
              + Math.max(
                  0,
                  Math.min(
                      PEAK_RATE, Math.min(timeMs - 28_000, 55_000 - timeMs) * PEAK_RATE / 10_000));
      for (String match : List.of("m1", "m2")) {
        lines.add(
            "{\"time_ms\": %d, \"match\": \"%s\", \"player\": \"p%d\", \"text\": \"good pass\", \"weight\": %d}"
                .formatted(timeMs, match, timeMs / 100 % 7, match.equals("m1") ? rate / 10 : 20));
      }
    }
    Path trace = Files.write(directory.resolve("trace.jsonl"), lines);
    return Replayer.replayTrace(
        cluster.getProbe().getClientConfig(), ReplaySettings.of(trace, 1), System.out::println);
  }

  private static <T> FutureTask<T> startTask(Callable<T> callable) {
    FutureTask<T> task = new FutureTask<>(callable);
    Thread thread = new Thread(task);
    thread.setDaemon(true);
    thread.start();
    return task;
  }
}
