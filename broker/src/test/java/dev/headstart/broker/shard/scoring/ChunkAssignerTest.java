package dev.headstart.broker.shard.scoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.shard.scoring.ScoringSimulation.Condition;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkAssignerTest {
  private static final int BLOCK = ChunkAssigner.BLOCK_SIZE;

  @Test
  void leaderDispatchesInlineChunksBelowTheSharingRateWithoutAnyCall() {
    ScoringSimulation cluster = new ScoringSimulation(3, Double.POSITIVE_INFINITY);

    appendBlocks(cluster, 4);
    cluster.runFor(1000);

    cluster.assertAllScored();
    assertThat(cluster.getScoredCounts()).containsExactly(4 * BLOCK, 0, 0);
    assertThat(cluster.remoteCallCount).isZero();
  }

  @Test
  void followersDispatchInlineChunksAboveTheSharingRate() {
    ScoringSimulation cluster = startSharing();

    appendBlocks(cluster, 4);
    cluster.runFor(100);

    cluster.assertAllScored();
    assertThat(cluster.getScoredCounts()).containsExactly(BLOCK, 2 * BLOCK, 2 * BLOCK);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void followersScoreThroughAnElectionAndTheSuccessorScoresNothingAgain(int successorId) {
    ScoringSimulation cluster = startSharing();
    cluster.brokers.forEach(broker -> broker.scoresPerStep = 250);
    appendBlocks(cluster, 4);
    cluster.runFor(ScoringSimulation.STEP_MS);

    cluster.brokers.get(0).condition = Condition.FROZEN;
    cluster.failLeader();
    cluster.runFor(500);
    cluster.startLeader(successorId);
    cluster.runFor(ScoringSimulation.STEP_MS);

    cluster.assertAllScored();
    assertThat(cluster.getScoredCounts()).containsExactly(BLOCK, 2 * BLOCK, 2 * BLOCK);
  }

  @Test
  void sharingStartsWithABacklogAtItsRateAndOutlastsAStall() {
    long windowNs = MILLISECONDS.toNanos(500);
    SharingRule rule = new SharingRule(1000, 0, 0);

    rule.measureRate(499, 0, windowNs);
    assertThat(rule.isSharing(windowNs)).as("below the rate").isFalse();
    rule.measureRate(999, 750, 2 * windowNs);
    assertThat(rule.isSharing(2 * windowNs)).as("without a backlog").isFalse();
    rule.measureRate(1499, 1249, 3 * windowNs);
    assertThat(rule.isSharing(3 * windowNs)).isTrue();
    rule.measureRate(1999, 1999, 4 * windowNs);
    rule.measureRate(1999, 1999, 5 * windowNs);

    assertThat(rule.isSharing(14 * windowNs - 1)).isTrue();
    assertThat(rule.isSharing(14 * windowNs)).isFalse();
  }

  @Test
  void writerDispatchesItsLaneChunks() {
    ScoringSimulation cluster = new ScoringSimulation(6, Double.POSITIVE_INFINITY);

    IntStream.range(0, 6).forEach(id -> cluster.appendLaneChunk(100 + id, id));
    cluster.runFor(50);

    cluster.assertAllScored();
    assertThat(cluster.getScoredCounts()).containsExactly(100, 101, 102, 103, 104, 105);
  }

  @Test
  void stoppingHolderFinishesItsChunksAndGetsNoFurtherOnes() {
    ScoringSimulation cluster = new ScoringSimulation(6, Double.POSITIVE_INFINITY);
    ScoringSimulation.Broker stopping = cluster.brokers.get(4);
    stopping.scoresPerStep = 10;
    cluster.appendLaneChunk(100, 4);
    cluster.runFor(ScoringSimulation.STEP_MS);

    stopping.holder.declineNewChunks();
    assertThat(stopping.holder.isScoring()).isTrue();
    cluster.runFor(200);
    assertThat(stopping.holder.isScoring()).isFalse();
    cluster.appendLaneChunk(100, 4);
    cluster.runFor(50);

    cluster.assertAllScored();
    assertThat(cluster.getScoredCounts()).containsExactly(0, 0, 0, 0, 100, 100);
  }

  @Test
  void successorDoesNotWaitForItsFrozenPredecessorsLaneChunks() {
    ScoringSimulation cluster = new ScoringSimulation(6, Double.POSITIVE_INFINITY);
    cluster.isCommitting = false;
    IntStream.range(0, 6).forEach(id -> cluster.appendLaneChunk(100, id));
    cluster.runFor(50);

    cluster.brokers.get(0).condition = Condition.FROZEN;
    cluster.startLeader(2);
    cluster.runFor(50);

    cluster.assertAllScored();
    assertThat(cluster.getScoredCounts()).containsExactly(100, 200, 100, 100, 100, 100);
  }

  @ParameterizedTest
  @EnumSource(names = {"DOWN", "FROZEN", "SILENT"})
  void nextReplicaOfTheLaneReplacesAFailedWriterWithinOneCallTimeout(Condition condition) {
    ScoringSimulation cluster = new ScoringSimulation(6, Double.POSITIVE_INFINITY);
    cluster.brokers.get(4).condition = condition;

    cluster.appendLaneChunk(100, 4);
    cluster.runFor(500);
    cluster.appendLaneChunk(100, 4);
    cluster.runFor(30);

    cluster.assertAllScored();
    assertThat(cluster.getScoredCounts().get(5)).isEqualTo(200);
  }

  @Test
  void slowHolderDelaysNoMessageByASecondAndReturnsAfterItsExclusion() {
    ScoringSimulation cluster = new ScoringSimulation(6, Double.POSITIVE_INFINITY);
    cluster.runFor(3000);
    cluster.brokers.get(4).scoresPerStep = 1;

    for (int elapsedMs = 0; elapsedMs < 5000; elapsedMs += 50) {
      IntStream.range(0, 6).forEach(id -> cluster.appendLaneChunk(20, id));
      cluster.runFor(50);
      assertThat(cluster.messageCount - cluster.scores.size()).isLessThan(20 * 6 * 20);
    }
    cluster.brokers.get(4).scoresPerStep = 1000;
    int slowCount = cluster.getScoredCounts().get(4);
    cluster.runFor(30_000);
    cluster.appendLaneChunk(20, 4);
    cluster.runFor(50);

    cluster.assertAllScored();
    assertThat(cluster.getScoredCounts().get(4)).isEqualTo(slowCount + 20);
  }

  @ParameterizedTest
  @CsvSource({"500, true", "10000, false"})
  void holderReturnsSoonAfterOneFailedCallButNotAfterARestart(int failureMs, boolean isUsed) {
    ScoringSimulation cluster = new ScoringSimulation(6, Double.POSITIVE_INFINITY);
    cluster.brokers.get(4).condition = Condition.DOWN;
    appendToLane(cluster, 4, failureMs);

    cluster.brokers.get(4).condition = Condition.UP;
    appendToLane(cluster, 4, 2000);

    cluster.assertAllScored();
    assertThat(cluster.getScoredCounts().get(4) > 0).isEqualTo(isUsed);
    appendToLane(cluster, 4, 30_000);
    assertThat(cluster.getScoredCounts().get(4)).isPositive();
  }

  @Test
  void followersDispatchForALeaderWithoutWorkers() {
    ScoringSimulation cluster = new ScoringSimulation(3, Double.POSITIVE_INFINITY);
    cluster.brokers.get(0).dispatcher.hasWorkers = false;

    appendBlocks(cluster, 2);
    cluster.runFor(400);

    cluster.assertAllScored();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void leaderTakesOverFromFollowersThatAreDownOrHaveNoWorkers(boolean isDown) {
    ScoringSimulation cluster = startSharing();
    for (ScoringSimulation.Broker follower : cluster.brokers.subList(1, 3)) {
      follower.condition = isDown ? Condition.DOWN : Condition.UP;
      follower.dispatcher.hasWorkers = false;
    }

    appendBlocks(cluster, 4);
    cluster.runFor(isDown ? 50 : 400);

    cluster.assertAllScored();
  }

  @Test
  void outageOfTheWholeFleetScoresNothingTwiceAndExcludesNobody() {
    ScoringSimulation cluster = new ScoringSimulation(6, Double.POSITIVE_INFINITY);
    cluster.brokers.forEach(broker -> broker.dispatcher.hasWorkers = false);
    IntStream.range(0, 6).forEach(id -> cluster.appendLaneChunk(100, id));
    cluster.runFor(20_000);

    cluster.brokers.forEach(broker -> broker.dispatcher.hasWorkers = true);
    cluster.runFor(500);
    List<Integer> counts = cluster.getScoredCounts();
    for (int round = 0; round < 2; round++) {
      IntStream.range(0, 6).forEach(id -> cluster.appendLaneChunk(100, id));
      cluster.runFor(300);
    }

    cluster.assertAllScored();
    assertThat(counts.stream().mapToInt(count -> count).sum()).isEqualTo(600);
    for (int id = 0; id < 6; id++) {
      assertThat(cluster.getScoredCounts().get(id)).isGreaterThanOrEqualTo(counts.get(id) + 100);
    }
  }

  @Test
  void stuckHolderLosesItsChunksAfterTheTrafficHasStopped() {
    ScoringSimulation cluster = new ScoringSimulation(6, Double.POSITIVE_INFINITY);
    cluster.brokers.get(4).dispatcher.isFull = true;
    cluster.runFor(2500);

    cluster.appendLaneChunk(100, 4);
    cluster.runFor(1100);
    assertThat(cluster.scores).isEmpty();
    cluster.runFor(200);

    cluster.assertAllScored();
  }

  @Test
  void holderKeepsItsChunksWhileItReturnsScores() {
    ScoringSimulation cluster = new ScoringSimulation(6, Double.POSITIVE_INFINITY);
    cluster.brokers.get(4).scoresPerStep = 1;

    cluster.appendLaneChunk(1500, 4);
    cluster.runFor(15_100);

    cluster.assertAllScored();
    assertThat(cluster.getScoredCounts().get(4)).isEqualTo(1500);
  }

  @Test
  void restartedHolderIsNoticedAtTheNextCall() {
    ScoringSimulation cluster = new ScoringSimulation(6, Double.POSITIVE_INFINITY);
    cluster.brokers.get(4).scoresPerStep = 1;
    cluster.appendLaneChunk(100, 4);
    cluster.runFor(100);

    cluster.brokers.get(4).restart();
    cluster.runFor(60);

    cluster.assertAllScored();
    assertThat(cluster.getScoredCounts().get(5)).isBetween(90, 99);
  }

  @Test
  void movedChunksPassTheNewerOnesOfTheirNewHolder() {
    ScoringSimulation cluster = new ScoringSimulation(6, Double.POSITIVE_INFINITY);
    cluster.brokers.get(4).condition = Condition.FROZEN;
    cluster.brokers.get(5).scoresPerStep = 10;
    cluster.appendLaneChunk(50, 4);
    cluster.appendLaneChunk(2000, 5);

    cluster.runFor(560);

    assertThat(cluster.scores.size()).isGreaterThan(50);
  }

  @Test
  void failedLoadIsRepeatedAndALostChunkGetsErrors() {
    ScoringSimulation cluster = new ScoringSimulation(6, Double.POSITIVE_INFINITY);
    cluster.areLoadsFailing = true;
    cluster.lostChunkOffsets.add(0L);
    cluster.appendLaneChunk(2, 4);
    cluster.appendLaneChunk(2, 4);
    cluster.runFor(200);
    assertThat(cluster.scores).isEmpty();

    cluster.areLoadsFailing = false;
    cluster.runFor(50);

    assertThat(cluster.scores).containsExactly(Float.NaN, Float.NaN, 2f, 3f);
  }

  @Test
  void holdersReleaseTheirFeedsWithoutALeader() {
    ScoringSimulation cluster = startSharing();
    cluster.brokers.forEach(broker -> broker.scoresPerStep = 1);
    appendBlocks(cluster, 2);
    cluster.runFor(50);

    cluster.stepDown();
    cluster.runFor(2100);

    assertThat(cluster.brokers).allMatch(broker -> broker.dispatcher.getFeedCount() == 0);
  }

  static LongStream listSeeds() {
    return LongStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyOffsetGetsItsOwnScoreThroughRandomFaults(long seed) {
    Random random = new Random(seed);
    ScoringSimulation cluster = new ScoringSimulation(6, random.nextBoolean() ? 0 : 1e9);
    int leaderId = 0;
    for (int step = 0; step < 150; step++) {
      int id = random.nextInt(6);
      ScoringSimulation.Broker broker = cluster.brokers.get(id);
      switch (random.nextInt(12)) {
        case 0 ->
            broker.condition =
                id == leaderId ? Condition.UP : List.of(Condition.values()).get(random.nextInt(4));
        case 1 -> broker.dispatcher.hasWorkers = random.nextBoolean();
        case 2 -> broker.dispatcher.isFull = random.nextInt(4) == 0;
        case 3 -> broker.scoresPerStep = 1 + random.nextInt(50);
        case 4 -> cluster.isCommitting = random.nextBoolean();
        case 5 -> cluster.areLoadsFailing = random.nextInt(4) == 0;
        case 6 -> {
          if (id != leaderId) {
            broker.restart();
          }
        }
        case 7 -> {
          cluster.failLeader();
          cluster.runFor(random.nextInt(2500));
          leaderId = id % 3;
          cluster.brokers.get(leaderId).condition = Condition.UP;
          cluster.startLeader(leaderId);
        }
        case 8, 9 -> cluster.appendInlineChunk(1 + random.nextInt(300));
        default -> cluster.appendLaneChunk(1 + random.nextInt(300), id);
      }
      cluster.runFor(random.nextInt(300));
    }

    cluster.areLoadsFailing = false;
    for (ScoringSimulation.Broker broker : cluster.brokers) {
      broker.condition = Condition.UP;
      broker.dispatcher.hasWorkers = true;
      broker.dispatcher.isFull = false;
      broker.scoresPerStep = 10_000;
    }
    cluster.runFor(1000);

    cluster.assertAllScored();
  }

  /** The leader scores the first block itself, while it tests its followers. */
  private static ScoringSimulation startSharing() {
    ScoringSimulation cluster = new ScoringSimulation(3, 0);
    cluster.runFor(500);
    appendBlocks(cluster, 1);
    cluster.runFor(100);
    return cluster;
  }

  private static void appendBlocks(ScoringSimulation cluster, int blockCount) {
    for (int index = 0; index < 4 * blockCount; index++) {
      cluster.appendInlineChunk(BLOCK / 4);
    }
  }

  private static void appendToLane(ScoringSimulation cluster, int writerId, int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) {
      cluster.appendLaneChunk(20, writerId);
      cluster.runFor(100);
    }
  }
}
