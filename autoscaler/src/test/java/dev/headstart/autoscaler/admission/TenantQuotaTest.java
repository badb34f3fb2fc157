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
    assertThat(gate.admitBatch(Map.of("a1", 300), 0)).isCompletedWithValue(Optional.empty());

    assertThat(gate.admitBatch(Map.of("a1", 1, "b1", 300), 0).join().map(Refusal::reason))
        .contains(Refusal.Reason.QUOTA);
    assertThat(gate.admitBatch(Map.of("b1", 100), 0)).isCompletedWithValue(Optional.empty());
  }
}
