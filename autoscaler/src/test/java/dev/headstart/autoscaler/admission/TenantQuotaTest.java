package dev.headstart.autoscaler.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Rate;
import dev.headstart.core.config.TenantConfig;
import dev.headstart.core.config.Tenants;
import dev.headstart.core.control.Refusal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TenantQuotaTest {
  private static final double QUOTA = 20_000;

  /** Tenant {@code N} owns the matches that start with {@code tN-}. */
  private static void setQuotas(ModelCluster cluster, double... quotas) {
    Map<String, TenantConfig> section = new HashMap<>();
    for (int index = 0; index < quotas.length; index++) {
      Optional<Rate> quota = Optional.of(quotas[index]).filter(Double::isFinite).map(Rate::new);
      section.put("t" + index, new TenantConfig("t" + index + "-", quota));
    }
    cluster.gates.forEach(gate -> gate.setTenants(Tenants.of(section)));
  }

  @ParameterizedTest
  @CsvSource({"3, 1", "3, 5000", "12, 1", "12, 5000"})
  void floodGetsItsQuotaWhileAnotherOfFiftyTenantsHasAGoal(int gateCount, int matchCount) {
    ModelCluster cluster = new ModelCluster(gateCount, 420);
    setQuotas(cluster, IntStream.range(0, 50).mapToDouble(n -> n == 1 ? 400_000 : QUOTA).toArray());
    LoadSource flood =
        new LoadSource("t0-m", QUOTA / 20)
            .withBatchSizes(index -> 1 + index * 37 % 200)
            .overMatches(matchCount);
    List<LoadSource> others =
        IntStream.range(1, 50)
            .mapToObj(n -> new LoadSource("t" + n + "-m", 1000).withBatchSize(50).overMatches(2))
            .toList();
    List<LoadSource> sources = new ArrayList<>(others);
    sources.add(flood);
    cluster.offerLoad(15, sources);

    flood.rate = 4 * QUOTA;
    others.get(0).rate = 340_000;
    cluster.offerLoad(30, sources);

    assertThat(others).allMatch(other -> other.refusedCount + other.lateCount == 0);
    assertThat((double) flood.admittedCount).isCloseTo(30 * QUOTA, withinPercentage(5));
    assertThat(flood.reasons).containsExactly(Refusal.Reason.QUOTA);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5000})
  void floodWithinItsQuotaDisplacesNoOtherTenantFromTheWindow(int matchCount) {
    ModelCluster cluster = new ModelCluster(3, 12);
    setQuotas(cluster, QUOTA, QUOTA, QUOTA);
    LoadSource steady = new LoadSource("t1-m", 5000).withBatchSize(50);
    LoadSource goal = new LoadSource("t2-m", 200).withBatchSize(50);
    LoadSource flood = new LoadSource("t0-m", 4 * QUOTA).withBatchSize(20).overMatches(matchCount);
    cluster.offerLoad(15, steady, goal);

    goal.rate = 2500;
    cluster.offerLoad(40, steady, goal, flood);

    assertThat(steady.refusedCount + goal.refusedCount).isZero();
    assertThat(steady.lateCount + goal.lateCount + flood.lateCount).isZero();
    assertThat((double) flood.admittedCount).isCloseTo(40 * 4500.0, withinPercentage(10));
  }

  @ParameterizedTest
  @ValueSource(ints = {100_000, 100})
  void tenantsShareALimitEquallyHoweverManyMatchesTheyHave(int workerCount) {
    ModelCluster cluster = new ModelCluster(3, workerCount);
    setQuotas(cluster, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);
    LoadSource narrow = new LoadSource("t0-m", 600_000);
    LoadSource wide = new LoadSource("t1-m", 1_200_000).overMatches(1000);
    cluster.offerLoad(10, narrow, wide);

    cluster.offerLoad(20, narrow, wide);

    assertThat(narrow.admittedCount).isCloseTo(wide.admittedCount, withinPercentage(20));
  }

  @Test
  void quotaSparesTheTenantsOwnSteadyMatch() {
    ModelCluster cluster = new ModelCluster(3, 100);
    setQuotas(cluster, QUOTA);
    LoadSource steady = new LoadSource("t0-steady", QUOTA / 2);
    cluster.offerLoad(15, steady);

    cluster.offerLoad(30, steady, new LoadSource("t0-old", 4 * QUOTA).overMatches(1000));

    assertThat(steady.refusedCount).isZero();
  }

  @Test
  void refusesNothingAtTheQuotaWhenAFailoverDelaysAndMovesTheTraffic() {
    ModelCluster cluster = new ModelCluster(3, 100);
    setQuotas(cluster, QUOTA);
    cluster.offerLoad(10, new LoadSource("t0-m", QUOTA).toGate(2));
    cluster.stoppedGates.add(2);
    cluster.offerLoad(0.6);
    LoadSource catchUp = new LoadSource("t0-m", 7 * QUOTA).toGate(1);
    LoadSource steady = new LoadSource("t0-m", QUOTA).toGate(1);

    cluster.offerLoad(0.1, catchUp);
    cluster.offerLoad(20, steady);

    assertThat(catchUp.refusedCount + steady.refusedCount).isZero();
  }

  /** Three producers send at the same instant, each a batch of one to three seconds' quota. */
  @ParameterizedTest
  @ValueSource(ints = {20_000, 60_000})
  void quotaHoldsForBatchesThatExceedItsAllowance(int batchSize) {
    ModelCluster cluster = new ModelCluster(3, 100);
    setQuotas(cluster, QUOTA);
    LoadSource flood =
        new LoadSource("t0-m", 6.0 * batchSize)
            .withBatchSize(batchSize)
            .withLargeBatches()
            .withFlushPeriod(500);

    cluster.offerLoad(300, flood);

    assertThat((double) flood.admittedCount).isCloseTo(300 * QUOTA, withinPercentage(5));
  }

  @ParameterizedTest
  @CsvSource({"1000, 200", "2000, 200", "3000, 200", "5000, 200", "3000, 10000", "5000, 10000"})
  void refusesNoFlushOfATenantWithinItsQuota(long flushPeriodMs, int batchSize) {
    ModelCluster cluster = new ModelCluster(3, 400);
    setQuotas(cluster, QUOTA);
    LoadSource source =
        new LoadSource("t0-m", 0.95 * QUOTA)
            .withBatchSize(batchSize)
            .withFlushPeriod(flushPeriodMs);

    cluster.offerLoad(40, source);

    assertThat(source.refusedCount).isZero();
  }

  /** The batches of one flush follow each other, so the gates know each other's counts. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 5})
  void refusesNoFlushThatLastsAFewTenthsOfASecond(int periodSeconds) {
    ModelCluster cluster = new ModelCluster(3, 400);
    setQuotas(cluster, QUOTA);
    LoadSource source = new LoadSource("t0-m", 0.95 * QUOTA * periodSeconds / 0.3);

    for (int flushIndex = 0; flushIndex < 8; flushIndex++) {
      cluster.offerLoad(0.3, source);
      assertThat(source.refusedCount).as("refused in flush %d", flushIndex).isZero();
      cluster.offerLoad(periodSeconds - 0.3);
    }
  }

  @ParameterizedTest
  @CsvSource({"4, 1", "4, 1000", "50, 1"})
  void floodRepaysWhatItsStartBorrowedAndSparesTheSteadyMatch(int quotaRatio, long flushPeriodMs) {
    ModelCluster cluster = new ModelCluster(3, 400);
    setQuotas(cluster, QUOTA);
    LoadSource steady = new LoadSource("t0-steady", QUOTA / 10);
    LoadSource flood = new LoadSource("t0-m", quotaRatio * QUOTA).withFlushPeriod(flushPeriodMs);
    cluster.offerLoad(15, steady);

    cluster.offerLoad(30, steady, flood);

    assertThat(steady.refusedCount).isZero();
    assertThat((double) steady.admittedCount + flood.admittedCount)
        .isCloseTo(30 * QUOTA, withinPercentage(5));
  }

  /** The fleet scores 10,000/s, so a batch of over 8,000 messages is large. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void largeBatchOfOneTenantGetsNoLargeBatchOfAnotherRefused(int gateIndex) {
    ModelCluster cluster =
        new ModelCluster(HeadstartConfig.DEFAULTS.with("admission.ceiling", "10k/s"), 3, 10);
    setQuotas(cluster, 3000, 3000);
    LoadSource bulk = new LoadSource("t0-m", 0).withLargeBatches();
    LoadSource flushing =
        new LoadSource("t1-m", 3000).withBatchSize(9000).withLargeBatches().toGate(gateIndex);
    cluster.offerLoad(2);
    cluster.offerBatch(0, "t0-m", 200_000, bulk);

    cluster.offerLoad(40, flushing);

    assertThat(flushing.refusedCount + flushing.lateCount + bulk.lateCount).isZero();
    assertThat(flushing.scoredCount).isGreaterThan(100_000);
    assertThat(bulk.scoredCount).isEqualTo(200_000);
  }

  @Test
  void ceilingHoldsForTheLargeBatchesOfSeveralTenants() {
    ModelCluster cluster =
        new ModelCluster(HeadstartConfig.DEFAULTS.with("admission.ceiling", "5k/s"), 3, 10);
    setQuotas(cluster, QUOTA, QUOTA, QUOTA);
    cluster.pipeline.workerCount = 6;
    List<LoadSource> sources =
        IntStream.range(0, 3)
            .mapToObj(
                index ->
                    new LoadSource("t" + index + "-m", 4000 + 300 * index)
                        .withBatchSize(index == 0 ? 20_000 : 4900)
                        .withLargeBatches())
            .toList();

    cluster.offerLoad(200, sources);

    assertThat((double) sources.stream().mapToLong(source -> source.admittedCount).sum())
        .isCloseTo(200 * 5000.0, withinPercentage(5));
  }

  @Test
  void quotaHoldsWhenOnlyReportsReachThePeers() {
    ModelCluster cluster = new ModelCluster(3, 100);
    cluster.dropsNotices = true;
    setQuotas(cluster, QUOTA);
    LoadSource flood = new LoadSource("t0-m", 4 * QUOTA);

    cluster.offerLoad(60, flood);

    assertThat((double) flood.admittedCount).isCloseTo(60 * QUOTA, withinPercentage(5));
  }

  @Test
  void appliesQuotasThatChangeAtRunTime() {
    ModelCluster cluster = new ModelCluster(3, 100);
    LoadSource source = new LoadSource("t0-m", 2 * QUOTA);
    setQuotas(cluster, 4 * QUOTA);
    cluster.offerLoad(10, source);

    setQuotas(cluster, QUOTA);
    cluster.offerLoad(30, source);
    assertThat((double) source.admittedCount).isCloseTo(30 * QUOTA, withinPercentage(5));

    setQuotas(cluster);
    cluster.offerLoad(10, source);
    assertThat(source.refusedCount).isZero();
  }

  @Test
  void refusesABatchOfSeveralTenantsWithoutChargingAnyOfThem() {
    AdmissionGate gate = new AdmissionGate("b0", HeadstartConfig.DEFAULTS, 0);
    Optional<Rate> quota = Optional.of(new Rate(100));
    gate.setTenants(
        Tenants.of(Map.of("a", new TenantConfig("a", quota), "b", new TenantConfig("b", quota))));
    assertThat(gate.admitBatch(Map.of("a1", 700), 0)).isCompletedWithValue(Optional.empty());

    assertThat(gate.admitBatch(Map.of("a1", 1, "b1", 700), 0).join().map(Refusal::reason))
        .contains(Refusal.Reason.QUOTA);
    assertThat(gate.admitBatch(Map.of("b1", 100), 0)).isCompletedWithValue(Optional.empty());
  }
}
