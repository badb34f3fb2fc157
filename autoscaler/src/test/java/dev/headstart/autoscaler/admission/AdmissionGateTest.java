package dev.headstart.autoscaler.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The window that the fleet's capacity gives, and large batches. */
class AdmissionGateTest {
  private static final int CEILING = 600_000;
  private static final int BATCH_SIZE = 200;

  private final AdmissionGate gate = createGate("b1");
  private final AdmissionGate peer = createGate("b2");

  private static AdmissionGate createGate(String brokerId) {
    return new AdmissionGate(brokerId, HeadstartConfig.DEFAULTS, 0);
  }

  /** Describes the leader of shard 0, or a broker that leads nothing if the backlog is 0. */
  private static PipelineReading readBacklog(double backlogCount) {
    return new PipelineReading(
        backlogCount == 0 ? Map.of() : Map.of(0, backlogCount), 0, 0, 0, 0, false);
  }

  /** Returns the reason for refusing a batch, after any wait for the other gates' claims. */
  private Optional<Refusal.Reason> offerBatch(int messageCount, long nowMs) {
    CompletableFuture<Optional<Refusal>> result =
        gate.admitBatch(Map.of("m1", messageCount), nowMs);
    for (long waitMs = 0; !result.isDone(); waitMs += AdmissionGate.TICK_MS) {
      assertThat(waitMs).isLessThanOrEqualTo(100);
      gate.advanceTime(nowMs + waitMs, nowMs + waitMs);
    }
    return result.join().map(Refusal::reason);
  }

  @Test
  void refusesForCapacityOnlyOnceItHasHeardOfTheFleet() {
    gate.createReport(readBacklog(0), 0, 250);
    assertThat(offerBatch(10, 300)).isEmpty();

    gate.acceptPeerReport(peer.createReport(readBacklog(0), 0, 400), 400);
    gate.createReport(readBacklog(0), 0, 500);

    assertThat(offerBatch(10, 550)).contains(Refusal.Reason.CAPACITY);
  }

  @Test
  void refusesNothingWhenQueuedReportsArriveAfterAPause() {
    for (long nowMs = 250; nowMs <= 15_000; nowMs += 250) {
      assertThat(peer.admitBatch(Map.of("m1", CEILING / 4), nowMs))
          .isCompletedWithValue(Optional.empty());
      peer.finishBatch(CEILING / 4);
      gate.acceptPeerReport(peer.createReport(readBacklog(0), 630, nowMs), 15_000);
    }
    gate.createReport(readBacklog(0), 630, 15_000);

    assertThat(offerBatch(BATCH_SIZE, 15_000)).isEmpty();
  }

  @Test
  void countsAPeersMessagesOnceHoweverOftenTheyAreAnnounced() {
    gate.createReport(readBacklog(0), 40, 0);
    gate.acceptPeerReport(peer.createReport(readBacklog(0), 40, 0), 0);
    var unused = peer.admitBatch(Map.of("m1", 10_000), 10);
    AdmissionNotice notice = peer.createReport(readBacklog(0), 40, 10).totals();

    gate.acceptPeerNotice(notice, 10);
    gate.acceptPeerNotice(notice, 10);

    assertThat(gate.getStatus(10)).isEqualTo(new WindowStatus(68_000, 10_000, 40_000, 0));
  }

  @Test
  void refusesForCapacityUnlessResumingWorkersArriveWithinTheDeadline() {
    gate.createReport(readBacklog(100_000), 44, 250);
    assertThat(offerBatch(100, 250)).contains(Refusal.Reason.CAPACITY);

    gate.acceptOutlook(
        new CapacityOutlook(1000, 44, List.of(new CapacityOutlook.Arrival(1000, 500_000))), 250);
    assertThat(offerBatch(100, 250)).isEmpty();

    gate.createReport(readBacklog(100_000), 44, 5000);
    assertThat(offerBatch(100, 5000)).contains(Refusal.Reason.CAPACITY);
  }

  @Test
  void countsAShardOnceWhileItsFormerLeadersReportIsStillFresh() {
    gate.acceptPeerReport(peer.createReport(readBacklog(600_000), 630, 250), 250);

    gate.createReport(readBacklog(600_000), 630, 500);

    assertThat(offerBatch(BATCH_SIZE, 500)).isEmpty();
  }

  @Test
  void shortensTheWindowOnlyWhenAnOverloadOutlastsTheBurstAllowance() {
    for (long nowMs = 250; nowMs <= 3000; nowMs += 250) {
      peer.recordRefusal(Refusal.ofCapacity(Refusal.Resource.WORKERS, 500), CEILING / 4.0);
      gate.acceptPeerReport(peer.createReport(readBacklog(900_000), 630, nowMs), nowMs);
      gate.createReport(readBacklog(0), 630, nowMs);
      assertThat(offerBatch(BATCH_SIZE, nowMs).isPresent()).isEqualTo(nowMs > 2000);
    }
  }

  @Test
  void shortensTheWindowWhenTrafficAboveTheCeilingOutlastsTheBurstAllowance() {
    for (long nowMs = 250; nowMs <= 3000; nowMs += 250) {
      AdmissionReport idle = peer.createReport(readBacklog(900_000), 630, nowMs);
      gate.acceptPeerReport(
          new AdmissionReport(
              idle.totals(),
              idle.durationMs(),
              idle.tenants(),
              idle.matches(),
              /* offeredCount= */ CEILING / 2.0,
              /* admittedCount= */ CEILING / 4.0,
              Map.of(),
              0,
              idle.pipeline(),
              idle.maxWaitMs(),
              idle.connectedWorkerCount()),
          nowMs);
      gate.createReport(readBacklog(0), 630, nowMs);

      assertThat(offerBatch(BATCH_SIZE, nowMs).isPresent()).isEqualTo(nowMs > 2000);
    }
  }

  @Test
  void admitsOneBatchThatIsLargerThanTheDeadlineAllows() {
    gate.createReport(readBacklog(0), 2, 250);
    assertThat(offerBatch(10_000, 250)).isEmpty();
    assertThat(offerBatch(10_000, 251)).isPresent();
  }

  @ParameterizedTest
  @CsvSource({"3, 600000, 31000", "3, 3000, 31000", "20, 3000, 4000"})
  void pacesALargeBatchWithoutRefusingOtherMatches(
      int workerCount, double ceiling, long maxDurationMs) {
    gate.setCeiling(ceiling);
    gate.createReport(readBacklog(0), workerCount, 0);
    int remainingCount = 60_000;
    assertThat(gate.isLargeBatch(remainingCount)).isTrue();
    assertThat(gate.admitLargeBatch(Map.of("large", remainingCount), 0)).isEmpty();

    double backlogCount = 0;
    long nowMs = 0;
    for (; remainingCount > 0; nowMs += 50) {
      if (nowMs % 250 == 0) {
        gate.createReport(readBacklog(backlogCount), workerCount, nowMs);
      }
      int count = gate.admitPart(remainingCount, nowMs);
      remainingCount -= count;
      assertThat(offerBatch(50, nowMs)).isEmpty();
      backlogCount = Math.max(0, backlogCount + count + 50 - 50 * workerCount);
      assertThat(backlogCount).isLessThan(1000 * workerCount);
    }

    assertThat(nowMs).isLessThan(maxDurationMs);
    assertThat(gate.admitLargeBatch(Map.of("large", 60_000), nowMs)).isPresent();
  }

  @Test
  void chargesNoBrokerForRefundedParts() {
    gate.setCeiling(1000);
    peer.setCeiling(1000);
    peer.createReport(readBacklog(0), 200, 0);
    peer.acceptPeerReport(gate.createReport(readBacklog(0), 200, 0), 0);
    Map<String, Integer> batch = Map.of("m1", 1100);
    int admittedCount = gate.admitPart(20_000, 0);
    peer.acceptPeerReport(gate.createReport(readBacklog(0), 200, 100), 100);
    assertThat(gate.admitLargeBatch(batch, 100).map(Refusal::reason))
        .isEqualTo(peer.admitLargeBatch(batch, 100).map(Refusal::reason))
        .contains(Refusal.Reason.CEILING);

    gate.refundPart(admittedCount, 100);
    peer.acceptPeerReport(gate.createReport(readBacklog(0), 200, 250), 250);

    assertThat(gate.admitLargeBatch(batch, 1000)).isEmpty();
    assertThat(peer.admitLargeBatch(batch, 1000)).isEmpty();
  }

  @Test
  void finishesAStartedLargeBatchDuringTheOverloadOfAnotherMatch() {
    ModelCluster cluster = new ModelCluster(1, 40);
    LoadSource burst = new LoadSource("burst", 80_000);
    LoadSource large = new LoadSource("large", 0);
    cluster.offerLoad(3, burst);

    cluster.saveParts(cluster.gates.get(0), 60_000, large);
    cluster.offerLoad(10, burst);

    assertThat(large.scoredCount).isEqualTo(60_000);
    assertThat(large.lateCount + burst.lateCount).isZero();
  }

  @Test
  void derivesTheBudgetFromLastingLatencyOnly() {
    List<Long> maxWaitsMs = new ArrayList<>();
    long nowMs = 0;
    for (long[] phase : new long[][] {{30_000, 80}, {3000, 900}, {30_000, 480}}) {
      for (long endMs = nowMs + phase[0]; nowMs < endMs; nowMs += 250) {
        gate.createReport(
            new PipelineReading(Map.of(0, 2000.0), 0, 20, phase[1], 0, false), 40, nowMs);
      }
      maxWaitsMs.add(gate.getMaxWaitMs());
    }

    assertThat(maxWaitsMs).containsExactly(1700L, 1700L, 1300L);
  }

  @Test
  void refusesWhileAFailingTextBlocksAShardOfAnotherBroker() {
    PipelineReading blocked =
        new PipelineReading(Map.of(0, 1.0), 0, 0, 0, 0, /* outputBlocked= */ true);
    gate.acceptPeerReport(peer.createReport(blocked, 40, 250), 250);
    gate.createReport(readBacklog(0), 40, 250);
    assertThat(offerBatch(1, 250)).contains(Refusal.Reason.CAPACITY);
    assertThat(gate.admitLargeBatch(Map.of("m1", 1), 250).map(Refusal::reason))
        .contains(Refusal.Reason.CAPACITY);

    gate.acceptPeerReport(peer.createReport(readBacklog(0), 40, 500), 500);
    gate.createReport(readBacklog(0), 40, 500);
    assertThat(offerBatch(1, 500)).isEmpty();
  }

  @Test
  void brokerWithoutWorkersAdmitsWhatTheOthersCanScore() {
    gate.acceptPeerReport(peer.createReport(readBacklog(0), 40, 250), 250);
    gate.createReport(readBacklog(0), 0, 250);
    assertThat(offerBatch(BATCH_SIZE, 250)).isEmpty();
  }

  /** Each gate gets two batches, each of {@code workMs} of the fleet's work. */
  @ParameterizedTest
  @CsvSource({"3, 500", "3, 300", "3, 750", "12, 500", "12, 100"})
  void admitsOnlyTheDeadlinesWorkOfBatchesThatReachAllBrokersAtOnce(int gateCount, int workMs) {
    ModelCluster cluster = new ModelCluster(gateCount, 4);
    LoadSource flushes =
        new LoadSource("m1", 1000.0 * 2 * gateCount * 4 * workMs / 7010)
            .withBatchSize(4 * workMs)
            .withFlushPeriod(7010);

    cluster.offerLoad(75, flushes);

    assertThat(flushes.admittedCount).isGreaterThanOrEqualTo(10L * 4 * workMs);
    assertThat(flushes.lateCount).isZero();
  }

  @Test
  void limitsTheWindowByTheSlowestShard() {
    gate.createReport(readBacklog(0), 630, 0);
    long committedCount = 0;
    long nowMs = 0;
    // Each of two shards gets 1,000 messages/s, and the second scores 100/s.
    for (; nowMs <= 1000; nowMs += 100, committedCount += 100) {
      gate.recordProgress(
          List.of(
              new ShardProgress(0, committedCount, committedCount, 0),
              new ShardProgress(1, committedCount, committedCount / 10, 0)),
          nowMs);
    }

    WindowStatus status = gate.getStatus(nowMs);
    assertThat(status.capacity()).isBetween(190.0, 210.0);
    assertThat(status.unscoredCount()).isGreaterThan(status.size());
  }
}
