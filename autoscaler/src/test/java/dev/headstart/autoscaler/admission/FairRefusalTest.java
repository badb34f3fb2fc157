package dev.headstart.autoscaler.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.headstart.core.config.HeadstartConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which matches the ceiling and the window refuse. */
class FairRefusalTest {
  private static final double CEILING = 600_000;
  private static final int UNLIMITED_WORKER_COUNT = 100_000;

  private final ModelCluster cluster = new ModelCluster(3, UNLIMITED_WORKER_COUNT);

  @Property(seed = "16", tries = 25)
  void admitsTheCeilingAndSparesAQuietMatchForAnySpread(
      @ForAll long seed, @ForAll @IntRange(min = 3, max = 6) int gateCount) {
    Random random = new Random(seed);
    LoadSource quiet = new LoadSource("quiet", 20_000).toGate(random.nextInt(gateCount));
    List<LoadSource> sources = new ArrayList<>(List.of(quiet));
    int sourceCount = 1 + random.nextInt(6);
    double rate = CEILING * (1.3 + 2 * random.nextDouble()) / sourceCount;
    IntStream.range(0, sourceCount)
        .forEach(
            unused -> sources.add(new LoadSource("burst", rate).toGate(random.nextInt(gateCount))));
    ModelCluster spread = new ModelCluster(gateCount, UNLIMITED_WORKER_COUNT);
    spread.offerLoad(5, quiet);
    spread.offerLoad(10, sources);
    assertThat(quiet.refusedCount).isZero();

    spread.offerLoad(10, sources);
    assertThat(sources.stream().mapToDouble(source -> (double) source.admittedCount).sum())
        .isCloseTo(10 * CEILING, withinPercentage(3));
    assertThat(quiet.refusedCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {UNLIMITED_WORKER_COUNT, 100})
  void admitsABurstOnEveryGate(int workerCount) {
    ModelCluster limited = new ModelCluster(3, workerCount);
    List<LoadSource> sources =
        IntStream.range(0, 3).mapToObj(gate -> new LoadSource("m1", CEILING).toGate(gate)).toList();
    limited.offerLoad(10, sources);

    limited.offerLoad(20, sources);

    double evenCount = 20 * Math.min(CEILING, 1000.0 * workerCount) / 3;
    assertThat(sources).allMatch(source -> source.admittedCount > evenCount / 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {UNLIMITED_WORKER_COUNT, 300})
  void sharesALimitEquallyBetweenUnequalBursts(int workerCount) {
    ModelCluster limited = new ModelCluster(3, workerCount);
    LoadSource small = new LoadSource("small", CEILING).toGate(0);
    LoadSource large = new LoadSource("large", 4 * CEILING);
    limited.offerLoad(10, small, large);

    limited.offerLoad(20, small, large);

    assertThat(small.admittedCount).isCloseTo(large.admittedCount, withinPercentage(20));
  }

  @Test
  void sparesASteadyMatchWhenASmallerOneBurstsPastTheCeiling() {
    LoadSource steady = new LoadSource("steady", 0.65 * CEILING).toGate(0);
    LoadSource burst = new LoadSource("burst", 0.02 * CEILING).toGate(1);
    cluster.offerLoad(120, steady, burst);

    burst.rate = 0.48 * CEILING;
    cluster.offerLoad(30, steady, burst);

    assertThat(steady.refusedCount).isZero();
    assertThat(burst.refusedCount).isPositive();
  }

  /** Each of the 50 matches offers exactly what the steady one does. */
  @ParameterizedTest
  @CsvSource({"50, 2", "50, 1", "5000, 2", "5000, 1"})
  void sparesASteadyMatchInAFloodOverManyMatches(int matchCount, int workerCount) {
    ModelCluster small =
        new ModelCluster(
            HeadstartConfig.DEFAULTS.with("admission.ceiling", "1200/s"), 3, workerCount);
    LoadSource steady = new LoadSource("a", 60).withBatchSize(6);
    LoadSource flood = new LoadSource("b", 3000).withBatchSize(30).overMatches(matchCount);
    small.offerLoad(15, steady);

    small.offerLoad(300, steady, flood);

    assertThat(steady.refusedCount + steady.lateCount + flood.lateCount).isZero();
    assertThat((double) (steady.admittedCount + flood.admittedCount))
        .isCloseTo(300.0 * Math.min(1200, 1000 * workerCount), withinPercentage(3));
  }

  @Test
  void sparesASteadyMatchWhileEachBatchOfABackfillHasANewMatch() {
    LoadSource steady = new LoadSource("steady", 0.6 * CEILING).toGate(0);
    LoadSource backfill =
        new LoadSource("old", 0.8 * CEILING)
            .withBatchSize((int) (0.04 * CEILING))
            .overMatches(Integer.MAX_VALUE);
    cluster.offerLoad(20, steady);

    cluster.offerLoad(30, steady, backfill);

    assertThat(steady.refusedCount).isZero();
    assertThat((double) backfill.admittedCount).isGreaterThan(0.95 * 30 * 0.4 * CEILING);
  }

  @Test
  void holdsTheCeilingAndSparesASteadyMatchWhileParallelBackfillsChangeTheirMatches() {
    LoadSource steady = new LoadSource("steady", 0.2 * CEILING).toGate(0);
    List<LoadSource> backfills =
        IntStream.range(0, 12).mapToObj(index -> new LoadSource("old", 0)).toList();
    cluster.offerLoad(15, steady);

    long refusedCount = 0;
    for (int elapsedMs = 0; elapsedMs < 60_000; elapsedMs += 50) {
      for (int index = 0; index < backfills.size(); index++) {
        LoadSource backfill = backfills.get(index);
        if (cluster.nowMs >= backfill.lastRefusalMs + backfill.retryAfterMs) {
          String match = "old " + index + " " + elapsedMs / 3000;
          cluster.offerBatch(index, match, (int) (0.05 * CEILING), backfill);
        }
      }
      cluster.offerLoad(0.05, steady);
      refusedCount += steady.refusedCount;
    }

    assertThat(refusedCount).isZero();
    // The bucket can go from full to a debt of the allowance of 2 s.
    assertThat(backfills.stream().mapToDouble(backfill -> (double) backfill.admittedCount).sum())
        .isBetween(0.95 * 60 * 0.8 * CEILING, (60 * 0.8 + 4) * CEILING);
  }

  /** With the larger batches, the rare matches need 15% of the ceiling. */
  @ParameterizedTest
  @ValueSource(ints = {2, 9000})
  void sparesMatchesThatSendRarelyWhileBigBatchesKeepTheBucketInDebt(int batchSize) {
    LoadSource burst =
        new LoadSource("burst", 15 * CEILING)
            .withBatchSize((int) (0.5 * CEILING))
            .withFlushPeriod(100);
    // Each of the matches sends every 12 s.
    LoadSource rare =
        new LoadSource("rare", 10.0 * batchSize).withBatchSize(batchSize).overMatches(120);
    cluster.offerLoad(1);

    cluster.offerLoad(60, burst, rare);

    assertThat(rare.refusedCount).isZero();
    assertThat((double) (burst.admittedCount + rare.admittedCount))
        .isBetween(0.95 * 60 * CEILING, (60 + 6) * CEILING);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.01, 0.4})
  void sparesARareMatchAfterABatchOfANewMatch(double newMatchShare) {
    LoadSource burst = new LoadSource("burst", 4 * CEILING);
    LoadSource rare = new LoadSource("rare", 0);
    cluster.offerLoad(10, burst);

    cluster.offerBatch(0, "new", (int) (newMatchShare * CEILING), burst);
    cluster.offerBatch(0, "rare", 10, rare);
    cluster.offerLoad(1, burst);

    assertThat(rare.admittedCount).isEqualTo(10);
  }

  /** Three gates each admit half of the bucket at once, which leaves a debt of 1.5 buckets. */
  @Test
  void sparesRareMatchesWhileTheBucketIsOverOneAllowanceInDebt() {
    LoadSource burst =
        new LoadSource("burst", 30 * CEILING).withBatchSize((int) CEILING).withFlushPeriod(100);
    LoadSource rare = new LoadSource("rare", 100).withBatchSize(10).overMatches(120);
    cluster.offerLoad(1);

    cluster.offerLoad(60, burst, rare);

    assertThat(rare.refusedCount).isZero();
    assertThat((double) burst.admittedCount).isBetween(0.95 * 60 * CEILING, (60 + 6) * CEILING);
  }

  /** The fleet scores 4,000 messages/s, and a flush has seven batches of 800. */
  @ParameterizedTest
  @CsvSource({"1, 6", "1, 50", "3, 6", "3, 50"})
  void sparesASteadyMatchWhileAnothersFlushFillsTheWindow(int gateCount, int steadyBatchSize) {
    ModelCluster small = new ModelCluster(gateCount, 4);
    LoadSource flushes = new LoadSource("flush", 1120).withBatchSize(800).withFlushPeriod(5000);
    LoadSource steady =
        new LoadSource("steady", 10.0 * steadyBatchSize).withBatchSize(steadyBatchSize);

    small.offerLoad(30, flushes, steady);

    assertThat(steady.refusedCount + steady.lateCount + flushes.lateCount).isZero();
  }

  @Test
  void sparesAMatchThatSendsEveryTenSecondsDuringAnothersOverload() {
    LoadSource quiet = new LoadSource("quiet", 0.1).withBatchSize(1).toGate(0);
    cluster.offerLoad(60, quiet);

    cluster.offerLoad(60, new LoadSource("burst", 4 * CEILING).toGate(0), quiet);

    assertThat(quiet.admittedCount).isEqualTo(6);
  }
}
