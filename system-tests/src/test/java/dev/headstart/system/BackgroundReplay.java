package dev.headstart.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.workload.replay.ReplayResult;
import dev.headstart.workload.replay.ReplaySettings;
import dev.headstart.workload.replay.Replayer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;

/** An audited replay of steady load, 80% of it on one key, beside which a test injects faults. */
public final class BackgroundReplay {
  private static final int LINES_PER_SECOND = 50;

  private final FutureTask<ReplayResult> replay;

  public BackgroundReplay(TestCluster cluster, int messagesPerSecond, int durationS)
      throws IOException {
    Path trace = cluster.getNodes().getConfig().node().dataDirectory().resolve("trace.jsonl");
    Files.write(
        trace,
        IntStream.range(0, durationS * LINES_PER_SECOND)
            .mapToObj(BackgroundReplay::formatLine)
            .toList());
    ReplaySettings settings =
        ReplaySettings.of(trace, (double) messagesPerSecond / LINES_PER_SECOND);
    replay =
        new FutureTask<>(
            () ->
                Replayer.replayTrace(
                    cluster.getProbe().getClientConfig(), settings, System.out::println));
    Thread thread = new Thread(replay, "replay");
    thread.setDaemon(true);
    thread.start();
  }

  public boolean isRunning() {
    return !replay.isDone();
  }

  /** Waits for the end of the replay, and asserts that its audit found no violation. */
  public ReplayResult assertCleanAudit() throws Exception {
    ReplayResult result = replay.get();
    System.out.println(result.formatSummary());
    assertThat(result.failures()).isEmpty();
    assertThat(result.audit().toReportAudit().countViolations())
        .as(result.formatSummary())
        .isZero();
    assertThat(result.audit().acknowledged()).isPositive();
    assertThat(result.audit().unknownOutcome()).isZero();
    return result;
  }

  private static String formatLine(int index) {
    return "{\"time_ms\": %d, \"match\": \"m1\", \"player\": \"p%d\", \"text\": \"good pass %d\"}"
        .formatted(index * 1000 / LINES_PER_SECOND, index % 5 == 0 ? index % 22 : 9, index % 7);
  }
}
