package dev.headstart.broker.control.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.autoscaler.feedback.WorkerThroughput;
import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.autoscaler.pool.PoolWorker;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkerHealthTest {
  private static final List<String> WORKER_IDS =
      IntStream.range(0, 20).mapToObj(index -> "w" + index).toList();
  private static final List<PoolWorker> WORKERS =
      WORKER_IDS.stream().map(id -> new PoolWorker(id, PoolState.HOT, 0)).toList();
  private static final LoadReport.Dispatch IDLE = createReport(WORKER_IDS, 0, List.of());
  private static final LoadReport.Dispatch BUSY = createReport(WORKER_IDS, 100, List.of());

  private final WorkerHealth health = new WorkerHealth();
  private long nowMs;

  @Test
  void replacesAWorkerThatOnlyTheBusyBrokerFlags() {
    assertThat(reportFor(3000, createReport(WORKER_IDS, 100, List.of("w3")), IDLE, IDLE))
        .containsExactly("w3");
  }

  @Test
  void ignoresAPartitionedBrokerWhileWorkersScoreForOthers() {
    assertThat(reportFor(90_000, createReport(WORKER_IDS, 0, WORKER_IDS), BUSY, IDLE)).isEmpty();
  }

  @Test
  void replacesAFailingFleetLateAndAQuarterAtATime() {
    LoadReport.Dispatch allFailing = createReport(WORKER_IDS, 0, WORKER_IDS);

    assertThat(reportFor(15_000, allFailing, allFailing, allFailing)).isEmpty();
    assertThat(reportFor(10_000, allFailing, allFailing, allFailing)).hasSize(5);
  }

  @Test
  void replacesAHotWorkerThatNoDispatcherLists() {
    LoadReport.Dispatch withoutFirst = createReport(WORKER_IDS.subList(1, 20), 100, List.of());

    assertThat(reportFor(25_000, withoutFirst, withoutFirst)).containsExactly("w0");
  }

  @Test
  void letsAWorkerReconnectAfterAPartition() {
    health.selectReplacements(WORKERS.subList(1, 20), nowMs);
    LoadReport.Dispatch firstFailing = createReport(WORKER_IDS, 100, List.of("w0"));
    assertThat(reportFor(9000, firstFailing)).isEmpty();
    assertThat(reportFor(5000, firstFailing)).containsExactly("w0");
  }

  @Test
  void replacesNothingWithoutReports() {
    assertThat(reportFor(60_000)).isEmpty();
  }

  private Set<String> reportFor(long durationMs, LoadReport.Dispatch... reports) {
    Set<String> replacedIds = new HashSet<>();
    for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs += 1000) {
      for (int brokerId = 0; brokerId < reports.length; brokerId++) {
        health.acceptReport(brokerId, reports[brokerId], nowMs);
      }
      replacedIds.addAll(health.selectReplacements(WORKERS, nowMs));
    }
    return replacedIds;
  }

  private static LoadReport.Dispatch createReport(
      List<String> connectedIds, int scoredCount, List<String> failingIds) {
    return new LoadReport.Dispatch(
        connectedIds.stream()
            .map(id -> new WorkerThroughput(id, scoredCount, 0, scoredCount))
            .toList(),
        failingIds,
        0,
        0,
        Map.of());
  }
}
