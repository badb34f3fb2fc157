package dev.headstart.autoscaler.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.control.Refusal;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Offers 300,000 messages/s to 630 workers, behind brokers that save at a given rate. */
class SlowdownTest {
  private static final double RATE = 300_000;
  private static final int BATCH_SIZE = 300;

  private final LoadSource source = new LoadSource("m1", RATE).withBatchSize(BATCH_SIZE);
  private ModelCluster cluster = new ModelCluster(1, 630);

  private void offerLoad(double seconds, double savedShare) {
    cluster.pipeline.saveRate = savedShare * RATE;
    cluster.offerLoad(seconds, source);
  }

  private void assertOnTime() {
    assertThat(source.lateCount).as("late messages").isLessThan(source.scoredCount / 100);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.15, 0.25, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9})
  void admitsWhatASlowBrokerSavesOnTime(double savedShare) {
    offerLoad(30, 2);
    offerLoad(40, savedShare);

    offerLoad(120, savedShare);
    assertOnTime();
    assertThat((double) source.scoredCount).isGreaterThan(0.95 * 120 * RATE * savedShare);

    offerLoad(3, 2);
    offerLoad(30, 2);
    assertThat(source.refusedCount).as("after the slowdown").isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 0.4", "3, 0.4", "12, 0.4", "3, 0.2", "3, 0.7", "3, 0.95"})
  void admitsOnlyWhatIsOnTimeFromTheStartOfASlowdown(int gateCount, double savedShare) {
    cluster = new ModelCluster(gateCount, 630);
    offerLoad(30, 2);

    offerLoad(40, savedShare);
    assertOnTime();
    assertThat((double) source.scoredCount).isGreaterThan(0.95 * 40 * RATE * savedShare);
    assertThat(source.resources).containsExactly(Refusal.Resource.BROKERS);
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 250, 400})
  void isOnTimeWhileSlowDisksCommitRarely(long commitIntervalMs) {
    cluster = new ModelCluster(3, 630);
    offerLoad(30, 2);

    cluster.pipeline.commitIntervalMs = commitIntervalMs;
    offerLoad(90, 0.3);
    assertOnTime();
    assertThat((double) source.scoredCount).isGreaterThan(0.9 * 90 * RATE * 0.3);
  }

  /** Syncs get longer with each one, and the first long one looks like a failover. */
  @ParameterizedTest
  @ValueSource(doubles = {0.2, 0.3, 0.4, 0.6})
  void isOnTimeTenSecondsAfterDisksBeginToSyncInGroups(double savedShare) {
    cluster = new ModelCluster(3, 630);
    offerLoad(30, 2);
    cluster.pipeline.syncsInGroups = true;
    offerLoad(10, savedShare);

    offerLoad(120, savedShare);
    assertOnTime();
    assertThat((double) source.scoredCount).isGreaterThan(0.9 * 120 * RATE * savedShare);
  }

  @Test
  @ExpectedToFail(value = "journal/admission-window.md", withExceptions = AssertionError.class)
  void isOnTimeFromTheStartWhenDisksSyncInGroups() {
    cluster = new ModelCluster(3, 630);
    offerLoad(30, 2);
    cluster.pipeline.syncsInGroups = true;

    offerLoad(60, 0.3);
    assertOnTime();
  }

  /** In each step, the brokers save between {@code minShare} and 0.8 less that of the traffic. */
  @ParameterizedTest
  @CsvSource({"100, 0.2", "1000, 0.25"})
  void isOnTimeWhileTheRateOfSlowBrokersVaries(int stepMs, double minShare) {
    cluster = new ModelCluster(3, 630);
    offerLoad(30, 2);
    Random random = new Random(1);
    long lateCount = 0;
    long scoredCount = 0;

    for (int step = 0; step < 120_000 / stepMs; step++) {
      offerLoad(stepMs / 1000.0, minShare + (0.8 - 2 * minShare) * random.nextDouble());
      lateCount += source.lateCount;
      scoredCount += source.scoredCount;
    }

    assertThat(lateCount).isLessThan(scoredCount / 100);
    assertThat((double) scoredCount).isGreaterThan(0.95 * 120 * RATE * 0.4);
  }

  /** The first stall finds a window that is sized for a steady rate. */
  @Test
  void isOnTimeWhileSlowDisksAlsoStallForCheckpoints() {
    cluster = new ModelCluster(3, 630);
    offerLoad(30, 2);

    for (int index = 0; index < 12; index++) {
      offerLoad(9.5, 0.3);
      assertThat(index <= 1 ? 0 : source.lateCount).isZero();
      offerLoad(0.5, 0);
    }
  }

  @Test
  @ExpectedToFail(value = "journal/admission-window.md", withExceptions = AssertionError.class)
  void isOnTimeWhenAFullWindowMeetsAFurtherStall() {
    offerLoad(30, 2);
    offerLoad(10, 0.3);
    offerLoad(1, 0);

    offerLoad(50, 0.3);
    assertOnTime();
  }

  @ParameterizedTest
  @ValueSource(longs = {600, 1000, 1300})
  void keepsTheThroughputWhenSlowDisksAlsoLengthenEverySave(long saveMs) {
    cluster = new ModelCluster(3, 630);
    offerLoad(30, 2);
    cluster.pipeline.saveLatencyMs = saveMs;
    offerLoad(20, 0.4);

    offerLoad(60, 0.4);
    assertOnTime();
    assertThat((double) source.scoredCount).isGreaterThan(0.9 * 60 * RATE * 0.4);
  }

  /** A message waits for the running sync and for its own, and then its score does the same. */
  @ParameterizedTest
  @ValueSource(longs = {300, 350, 400, 450, 500})
  void keepsTheThroughputWhileEverySyncIsSlowWhateverItsSize(long syncMs) {
    cluster = new ModelCluster(3, 1000);
    offerLoad(30, 2);
    cluster.pipeline.commitIntervalMs = syncMs;
    cluster.pipeline.scoreCommitIntervalMs = syncMs;
    cluster.pipeline.saveLatencyMs = syncMs;
    cluster.pipeline.scoringLatencyMs = syncMs + 50;
    offerLoad(20, Double.POSITIVE_INFINITY);

    offerLoad(60, Double.POSITIVE_INFINITY);

    assertThat((double) source.scoredCount).isGreaterThan(0.9 * 60 * RATE);
  }

  /** Real brokers need about six syncs for a message. A quiet match has commits of its own. */
  @ParameterizedTest
  @CsvSource({"3, 250", "3, 280", "3, 300", "12, 250", "12, 280", "12, 300"})
  void keepsTheThroughputOfASmallClusterWhileEverySyncIsSlow(int gateCount, long syncMs) {
    cluster = new ModelCluster(gateCount, 4);
    LoadSource busy = new LoadSource("m1", 2000).withBatchSize(50);
    LoadSource quiet = new LoadSource("m2", 20).withBatchSize(4);
    cluster.offerLoad(30.4, busy, quiet);
    cluster.pipeline.commitIntervalMs = syncMs;
    cluster.pipeline.scoreCommitIntervalMs = syncMs;
    cluster.pipeline.saveLatencyMs = 2 * syncMs;
    cluster.pipeline.scoringLatencyMs = 2 * syncMs;
    cluster.offerLoad(20, busy, quiet);

    cluster.offerLoad(60, busy, quiet);

    assertThat((double) busy.scoredCount).isGreaterThan(0.9 * 60 * busy.rate);
    assertThat(busy.lateCount).isLessThan(busy.scoredCount / 100);
  }

  @Test
  void admitsOnlyWhatIsOnTimeWhileANewBrokerIsCold() {
    offerLoad(6, 0.3);

    assertOnTime();
  }

  @Test
  void isOnTimeTenSecondsIntoASlowdown() {
    offerLoad(30, 2);
    offerLoad(10, 0.5);

    offerLoad(30, 0.5);
    assertThat(source.lateCount).isZero();
    assertThat(source.scoredCount).isGreaterThan(14_000L * BATCH_SIZE);
  }

  @Test
  void namesTheWorkersAndStaysOnTimeWhenTheyBecomeSlow() {
    cluster = new ModelCluster(3, 630);
    offerLoad(30, 2);

    cluster.pipeline.workerSpeed = 0.15;
    offerLoad(40, 2);
    assertOnTime();
    assertThat(source.resources).containsExactly(Refusal.Resource.WORKERS);
  }

  @Test
  void staysOnTimeWhenWorkersAreAddedBehindSlowBrokers() {
    offerLoad(30, 2);
    offerLoad(10, 0.4);

    cluster.pipeline.workerCount = 1000;
    offerLoad(10, 0.4);
    assertThat(source.lateCount).isZero();
  }

  @Test
  @ExpectedToFail(value = "journal/admission-window.md", withExceptions = AssertionError.class)
  void stopsRefusingWhenWorkersArriveDuringAFailover() {
    cluster = new ModelCluster(3, 100);
    cluster.offerLoad(8, source);

    cluster.pipeline.workerCount = 630;
    cluster.pipeline.workerSpeed = 0;
    cluster.offerLoad(0.6, source);
    cluster.pipeline.workerSpeed = 1;
    cluster.offerLoad(5, source);
    assertThat(source.refusedCount).isZero();
  }

  @Test
  void sparesASteadyMatchWhileABurstExceedsWhatTheBrokersSave() {
    cluster = new ModelCluster(3, 630);
    cluster.pipeline.saveRate = RATE / 2;
    LoadSource steady = new LoadSource("steady", RATE / 10);
    cluster.offerLoad(20, steady);

    cluster.offerLoad(40, steady, source);
    assertThat(steady.refusedCount + steady.lateCount).isZero();
    assertThat(source.refusedCount).isPositive();
    assertOnTime();
  }

  @ParameterizedTest
  @ValueSource(longs = {1100, 1400})
  void refusesNothingAtAHighSteadyLatencyAfterASlowdown(long steadyScoringMs) {
    cluster.pipeline.scoringLatencyMs = steadyScoringMs;
    offerLoad(30, 2);
    offerLoad(40, 0.4);
    offerLoad(60, 2);

    offerLoad(30, 2);
    assertThat(source.refusedCount).isZero();
    assertThat(source.lateCount).isZero();
  }

  /** A flush of 380,000 messages raises the latency by 600 ms. */
  @ParameterizedTest
  @CsvSource({
    "1000, 90000, 300, 10, 50",
    "2000, 90000, 300, 10, 50",
    "2000, 90000, 300, 10, 1100",
    "6000, 600000, 600000, 10, 50",
    "5000, 380000, 300, 10, 50",
    "2000, 90000, 300, 400, 450",
    "5000, 380000, 300, 400, 450"
  })
  void stopsRefusingPeriodicFlushesAfterASlowdown(
      long periodMs, int flushCount, int batchSize, long saveMs, long scoringMs) {
    offerLoad(30, 2);
    offerLoad(20, 0.4);
    long recoveryMs = cluster.nowMs;
    cluster.pipeline.saveRate = Double.POSITIVE_INFINITY;
    cluster.pipeline.saveLatencyMs = saveMs;
    cluster.pipeline.scoringLatencyMs = scoringMs;
    source.rate = 4 * BATCH_SIZE;
    LoadSource flushes =
        new LoadSource("m1", 1000.0 * flushCount / periodMs)
            .withBatchSize(batchSize)
            .withLargeBatches()
            .withFlushPeriod(periodMs);

    cluster.offerLoad(60, List.of(source, flushes));

    assertThat(Math.max(source.lastRefusalMs, flushes.lastRefusalMs) - recoveryMs)
        .isLessThan(12_000);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.01, 0.02, 0.03})
  void staysOnTimeWhileSavesAreFarSlowerThanTheFleet(double savedShare) {
    offerLoad(30, 2);
    offerLoad(8, 0.2);
    offerLoad(250, savedShare);

    offerLoad(120, savedShare);
    assertOnTime();
    assertThat((double) source.scoredCount).isGreaterThan(0.9 * 120 * RATE * savedShare);
  }

  @Test
  void keepsRefusingWhileASlowdownTurnsIntoAStall() {
    offerLoad(30, 2);
    offerLoad(8, 0.1);
    offerLoad(0.5, 0);

    offerLoad(5, 0);
    assertThat(source.admittedCount).isZero();
    assertThat(source.reasons).containsExactly(Refusal.Reason.CAPACITY);
  }

  /** A lane without a majority stops the scores, but not the saves. */
  @ParameterizedTest
  @ValueSource(doubles = {0.001, 0.1})
  void admitsNothingOnceAStallOfTheScoresOutlastsTheDeadline(double rateShare) {
    cluster = new ModelCluster(6, 630);
    source.rate = rateShare * RATE;
    source.withBatchSize(10);
    offerLoad(30, 2);
    cluster.pipeline.workerSpeed = 0;
    offerLoad(2.5, 2);

    offerLoad(20, 2);
    assertThat(source.admittedCount).isZero();
    assertThat(source.resources).containsExactly(Refusal.Resource.BROKERS);

    cluster.pipeline.workerSpeed = 1;
    offerLoad(1, 2);
    offerLoad(30, 2);
    assertThat(source.refusedCount + source.lateCount).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 0.6", "1, 2", "3, 0.6", "3, 2", "12, 0.6"})
  void refusesNothingDuringAndAfterAFailover(int gateCount, double stallSeconds) {
    cluster = new ModelCluster(gateCount, 630);
    offerLoad(30, 2);
    offerLoad(stallSeconds, 0);
    assertThat(source.refusedCount).isZero();

    offerLoad(30, 2);
    assertThat(source.refusedCount).isZero();
  }

  /** The fleet has 5% of headroom, and the backlog that the planner allows at a peak. */
  @ParameterizedTest
  @CsvSource({"3, 0", "3, 0.05", "3, 0.2", "3, 0.67", "12, 0", "12, 0.2"})
  void refusesNothingInAPlannedStallOfAllOrSomeScoringAtAPeak(int gateCount, double stallSpeed) {
    cluster = new ModelCluster(gateCount, 315);
    cluster.offerLoad(30, source);
    long plannedWaitMs = cluster.gates.get(0).getMaxWaitMs() - 900;
    source.rate = 315_000 * (1 + plannedWaitMs / 2000.0);
    cluster.offerLoad(2, source);
    source.rate = RATE;
    cluster.pipeline.workerSpeed = stallSpeed;
    cluster.offerLoad(0.6, source);
    assertThat(source.refusedCount).isZero();

    cluster.pipeline.workerSpeed = 1;
    cluster.offerLoad(30, source);
    assertThat(source.refusedCount + source.lateCount).isZero();
  }

  @Test
  void refusesNothingWhenProducersCatchUpAfterAPlannedStallAtAPeak() {
    cluster = new ModelCluster(3, 315);
    cluster.offerLoad(30, source);
    source.rate = 315_000 * (1 + (cluster.gates.get(0).getMaxWaitMs() - 900) / 2000.0);
    cluster.offerLoad(2, source);
    cluster.pipeline.workerSpeed = 0;
    cluster.pipeline.saveRate = 0;
    source.rate = RATE;
    cluster.offerLoad(0.05, source);
    // Each producer waits for the acknowledgement of its batch.
    cluster.offerLoad(0.55);
    cluster.pipeline.workerSpeed = 1;
    cluster.pipeline.saveRate = Double.POSITIVE_INFINITY;

    source.rate = 6.5 * RATE;
    cluster.offerLoad(0.1, source);
    assertThat(source.refusedCount).isZero();

    source.rate = RATE;
    cluster.offerLoad(10, source);
    assertThat(source.refusedCount).isZero();
  }

  @Test
  void refusesNothingWhileTheLatencyIsRaisedForAFewSeconds() {
    offerLoad(30, 2);
    cluster.pipeline.scoringLatencyMs = 1500;
    offerLoad(2.5, 2);
    assertThat(source.refusedCount).isZero();

    cluster.pipeline.scoringLatencyMs = 50;
    offerLoad(10, 2);
    assertThat(source.refusedCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {800, RATE})
  void refusesNothingWhileSavesAndScoringAreBothSlowForAFewSeconds(double rate) {
    source.rate = rate;
    offerLoad(30, 2);
    cluster.pipeline.saveLatencyMs = 1500;
    cluster.pipeline.scoringLatencyMs = 1500;

    offerLoad(2.5, 2);

    assertThat(source.refusedCount).isZero();
  }

  @Test
  void admitsAgainWithinOneReportOfARecovery() {
    offerLoad(30, 2);
    offerLoad(5, 0.1);
    assertThat(source.refusedCount).isPositive();
    offerLoad(0.25, Double.POSITIVE_INFINITY);

    offerLoad(5, Double.POSITIVE_INFINITY);

    assertThat(source.refusedCount).isZero();
  }

  @Test
  void refusesNothingOnceTheBatchesOfOneOutageAreSaved() {
    offerLoad(30, 2);
    offerLoad(20, 0);
    offerLoad(4, 2);

    offerLoad(30, 2);
    assertThat(source.refusedCount).isZero();
  }
}
