package dev.headstart.broker.shard.routing;

import static dev.headstart.broker.http.TestServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.broker.replication.InMemoryGroup;
import dev.headstart.broker.rpc.RpcFixtures;
import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.KeySource;
import dev.headstart.broker.shard.NamePage;
import dev.headstart.broker.shard.OffsetExpiredException;
import dev.headstart.broker.shard.OffsetRange;
import dev.headstart.broker.shard.PartResult;
import dev.headstart.broker.shard.PlayerSummary;
import dev.headstart.broker.shard.PositionCheck;
import dev.headstart.broker.shard.ProducerEvictedException;
import dev.headstart.broker.shard.Receipt;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.RetentionOverride;
import dev.headstart.broker.shard.SettingVersion;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.ShardFixtures;
import dev.headstart.broker.shard.ShardModel;
import dev.headstart.broker.shard.ShardPosition;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.broker.shard.ShardStatistics;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.broker.shard.SmallBlock;
import dev.headstart.broker.shard.StateLimit;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.message.ShardHash;
import dev.headstart.core.record.ScoredRecords;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ShardRouterTest {
  private static final HeadstartConfig CONFIG =
      HeadstartConfig.DEFAULTS
          .with("cluster.shards", "3")
          .with("storage.min_free_disk", "0B")
          .with("storage.cache_size", "8KiB")
          .with("storage.max_keys_per_shard", "50");

  @TempDir Path directory;
  private final Random random = new Random(1);
  private final ShardModel model = new ShardModel();
  private TwoBrokerCluster cluster;

  @BeforeEach
  void startCluster() {
    cluster = new TwoBrokerCluster(directory, CONFIG);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void concurrentAttemptsThroughLeaderChangesAndRestartsAppearOnce() throws Exception {
    InMemoryGroup group = cluster.getGroup(0);
    for (int sequence = 0; sequence < 40; sequence++) {
      BatchId batch = new BatchId("producer", sequence, sequence);
      List<ShardFixtures.Message> messages =
          ShardFixtures.createMessages(random, 1 + random.nextInt(200), 5);
      CompletableFuture<Void> attempts =
          CompletableFuture.allOf(
              saveBatch(cluster.leader, batch, messages),
              saveBatch(cluster.remote, batch, messages));
      Thread.sleep(random.nextInt(20));
      switch (random.nextInt(4)) {
        case 0 -> group.takeSnapshot();
        case 1 -> group.restart();
        case 2 -> {
          group.loseLeadership();
          group.gainLeadership();
        }
        default -> {}
      }
      attempts.get();
    }
    assertOutputFollowsModel(cluster.leader);
    assertOutputFollowsModel(cluster.remote);
    assertThat(cluster.remote.mayBeRegistered("producer", 39, 0).get()).isTrue();
    assertThat(cluster.remote.mayBeRegistered("producer", 40, 0).get()).isFalse();
    assertThat(cluster.leader.findLatestBatchLocally("producer"))
        .contains(new BatchId("producer", 39, 39));
    assertThat(cluster.remote.findLatestBatchLocally("producer")).isEmpty();
  }

  @Test
  void latestBatchIsReadAfterEveryEarlierCommit() throws Exception {
    CompletableFuture<Void> gate = new CompletableFuture<>();
    cluster
        .getGroup(ShardHash.getHomeShard("producer", cluster.leader.getShardCount()))
        .setBarrierGate(gate);
    BatchId batch = new BatchId("producer", 1, 1);
    CompletableFuture<Boolean> isRegistered = cluster.leader.mayBeRegistered("producer", 1, 0);
    cluster.leader.register(new BatchAttempt(batch, 0)).get();
    gate.complete(null);

    assertThat(isRegistered.get()).isTrue();
  }

  @Test
  void leaderReportsAnEmptyReadOnlyWhileAMajorityAnswers() throws Exception {
    CompletableFuture<Void> gate = new CompletableFuture<>();
    cluster.getGroup(0).setBarrierGate(gate);
    CompletableFuture<ScoredRecords> read = cluster.leader.read(0, 0, 1024, Duration.ZERO);
    while (gate.getNumberOfDependents() == 0 && !read.isDone()) {
      Thread.sleep(1);
    }
    assertThat(read).isNotDone();
    gate.complete(null);

    assertThat(read.get().isEmpty()).isTrue();
  }

  @Test
  void appendFailsOnceItsShardMayHaveEvictedTheBatch() throws Exception {
    cluster.close();
    cluster =
        new TwoBrokerCluster(
            directory.resolve("short"),
            CONFIG
                .with("storage.retention", "1s")
                .with("storage.min_state_retention", "1s")
                .with("storage.max_producers_per_shard", "1"));
    BatchId batch = new BatchId("producer", 1, 1);
    ShardBlock block = ShardFixtures.encodeBlock(0, ShardFixtures.createMessages(random, 1, 1));
    Receipt receipt = cluster.remote.register(new BatchAttempt(batch, 0)).get().receipt();
    cluster.remote.append(batch, receipt, block).get();
    cluster.remote.append(new BatchId("other", 1, 1), receipt, block).get();

    waitUntil(
        () ->
            cluster
                .remote
                .append(batch, receipt, block)
                .handle((saved, failure) -> failure != null)
                .join());

    assertThatThrownBy(() -> cluster.remote.append(batch, receipt, block).get())
        .hasCauseInstanceOf(ProducerEvictedException.class);
    assertThat(
            cluster.leader.getStatistics().stream().mapToLong(ShardStatistics::admittedCount).sum())
        .isEqualTo(2);
  }

  @Test
  void oneRoundSavesABlockOnceAndOnlyWithItsRegistration() throws Exception {
    String producer =
        IntStream.range(0, 100)
            .mapToObj(index -> "producer" + index)
            .filter(name -> ShardHash.getHomeShard(name, cluster.leader.getShardCount()) == 0)
            .findFirst()
            .orElseThrow();
    for (int sequence = 1; sequence < 80; sequence += 2) {
      BatchId batch = new BatchId(producer, sequence, sequence);
      List<ShardFixtures.Message> messages =
          ShardFixtures.createMessages(random, 1 + random.nextInt(200), 5);
      ShardBlock block = ShardFixtures.encodeBlock(0, messages);
      model.append(batch, messages);
      CompletableFuture<?> otherAttempt =
          switch (random.nextInt(4)) {
            case 0 ->
                cluster.leader.register(
                    new BatchAttempt(batch, 0)); // Its broker dies before the append.
            case 1 ->
                cluster
                    .leader
                    .register(new BatchAttempt(batch, 0))
                    .thenCompose(unused -> cluster.leader.append(batch, Receipt.NONE, block));
            case 2 ->
                CompletableFuture.completedFuture(
                    cluster
                        .leader
                        .register(new BatchAttempt(batch, 0))
                        .thenCompose(
                            unused ->
                                cluster.leader.appendPart(
                                    batch, Receipt.NONE, block, 0, messages.size() / 2))
                        .get());
            default -> cluster.leader.registerAndAppend(new BatchAttempt(batch, 0), block);
          };
      CompletableFuture<Registration> attempt =
          cluster.remote.registerAndAppend(new BatchAttempt(batch, 0), block);
      if (random.nextBoolean()) {
        cluster.getGroup(0).restart();
      }
      assertThat(attempt.get().isAccepted()).isTrue();
      otherAttempt.get();

      // An empty batch cancels the next sequence, so only the registration knows of it.
      cluster.remote.register(new BatchAttempt(new BatchId(producer, sequence + 1, 0), 0)).get();
      BatchId delayed = new BatchId(producer, sequence + 1, 1);
      assertThat(
              cluster.remote.registerAndAppend(new BatchAttempt(delayed, 0), block).get().outcome())
          .isEqualTo(Registration.Outcome.CONFLICT);
    }
    assertOutputFollowsModel(cluster.remote);
  }

  @Test
  void combinedAttemptsAppearOnceThroughRestartsAndAConflictFailsAlone() throws Exception {
    List<String> producers =
        IntStream.range(0, 1000)
            .mapToObj(index -> "producer" + index)
            .filter(name -> ShardHash.getHomeShard(name, cluster.leader.getShardCount()) == 0)
            .limit(21)
            .toList();
    cluster.leader.register(new BatchAttempt(new BatchId(producers.get(20), 99, 0), 0)).get();
    List<ShardFixtures.Message> expected = new ArrayList<>();
    for (int sequence = 1; sequence <= 15; sequence++) {
      List<CompletableFuture<Registration>> attempts = new ArrayList<>();
      boolean hasConflict = random.nextBoolean();
      boolean hasRetries = random.nextBoolean();
      for (String producer : producers.subList(0, hasConflict ? 21 : 20)) {
        BatchAttempt attempt = new BatchAttempt(new BatchId(producer, sequence, sequence), 0);
        List<ShardFixtures.Message> messages =
            ShardFixtures.createMessages(random, random.nextInt(4), 5);
        long nowNs = System.nanoTime();
        SmallBlock block = new SmallBlock(0, ShardFixtures.writeMessages(messages), nowNs, nowNs);
        if (producer.equals(producers.get(20))) {
          assertThat(cluster.remote.registerCombined(attempt, block).get().outcome())
              .isEqualTo(Registration.Outcome.CONFLICT);
          continue;
        }
        expected.addAll(messages);
        attempts.add(cluster.remote.registerCombined(attempt, block));
        if (hasRetries && random.nextBoolean()) {
          attempts.add(cluster.leader.registerCombined(attempt, block));
        }
      }
      Thread.sleep(random.nextInt(15));
      if (random.nextBoolean()) {
        cluster.getGroup(0).restart();
      }
      for (CompletableFuture<Registration> attempt : attempts) {
        assertThat(attempt.get().isAccepted()).isTrue();
      }
    }
    List<ShardFixtures.Output> outputs = new ArrayList<>();
    while (outputs.size() < expected.size()) {
      outputs.addAll(
          ShardFixtures.decodeOutput(
              cluster.remote.read(0, outputs.size(), 10_000, Duration.ofSeconds(1)).get()));
    }
    assertThat(outputs)
        .map(ShardFixtures.Output::message)
        .containsExactlyInAnyOrderElementsOf(expected);
    assertThat(cluster.remote.getOffsets(0).get().end()).isEqualTo(expected.size());
  }

  @Test
  void countsTheWaitAtAnotherBrokerAgainstTheDeadline() throws Exception {
    ShardBlock block = ShardFixtures.encodeBlock(0, ShardFixtures.createMessages(random, 7, 5));
    long arrivalNs = System.nanoTime() - TimeUnit.SECONDS.toNanos(8);

    cluster
        .remote
        .append(new BatchId("producer", 1, 1), Receipt.NONE, block.withArrival(arrivalNs))
        .get();

    while (cluster.leader.getStatistics().stream().mapToLong(ShardStatistics::lateCount).sum()
        != 7) {
      Thread.sleep(10);
    }
    assertThat(cluster.leader.getOffsets(0).get().end()).isEqualTo(7);
  }

  @Test
  void concurrentAttemptsInDifferentPartsAppearOnceThroughRestarts() throws Exception {
    for (int sequence = 0; sequence < 12; sequence++) {
      BatchId batch = new BatchId("producer", sequence, sequence);
      List<ShardFixtures.Message> messages =
          ShardFixtures.createMessages(random, sequence == 0 ? 10_000 : 1 + random.nextInt(300), 5);
      ShardBlock block = ShardFixtures.encodeBlock(0, messages);
      int savedCount = 0;
      for (int round = 0; round < 3; round++) {
        int firstEnd = savedCount + random.nextInt(messages.size() - savedCount + 1);
        int secondEnd = savedCount + random.nextInt(messages.size() - savedCount + 1);
        CompletableFuture<PartResult> first =
            cluster.leader.appendPart(batch, Receipt.NONE, block, savedCount, firstEnd);
        savedCount =
            Math.max(
                cluster
                    .remote
                    .appendPart(batch, Receipt.NONE, block, savedCount, secondEnd)
                    .get()
                    .savedCount(),
                first.get().savedCount());
        assertThat(savedCount).isIn(firstEnd, secondEnd);
        if (random.nextBoolean()) {
          cluster.getGroup(0).takeSnapshot();
        } else {
          cluster.getGroup(0).restart();
        }
      }
      saveBatch(cluster.remote, batch, messages).get();
      assertThat(cluster.leader.appendPart(batch, Receipt.NONE, block, 0, 1).get())
          .isEqualTo(new PartResult(messages.size(), true));
    }
    assertOutputFollowsModel(cluster.leader);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void newLeaderResumesScoringInsideABlock(boolean waitsForClosedFeed) throws Exception {
    cluster.dispatcher.setLimitOffset(30);
    saveMessages(1, 100);
    waitUntil(
        () ->
            cluster.remote.getStatistics().stream()
                .anyMatch(shard -> shard.getBacklog() == 70 && shard.oldestUnscoredAgeMs() > 0));
    cluster.getGroup(0).loseLeadership();
    if (waitsForClosedFeed) {
      waitUntil(() -> !cluster.dispatcher.hasHeldScores());
    }
    cluster.dispatcher.setLimitOffset(Long.MAX_VALUE);
    cluster.getGroup(0).gainLeadership();
    assertOutputFollowsModel(cluster.remote);
  }

  @Test
  void leaderOfAnotherClusterAcknowledgesNothing() throws Exception {
    saveMessages(1, 5);
    RpcFixtures.joinCluster(cluster.leaderRpc, "foreign");

    CompletableFuture<?> save =
        saveBatch(
            cluster.remote,
            new BatchId("producer", 2, 2),
            ShardFixtures.createMessages(random, 3, 5));
    CompletableFuture<?> read = cluster.remote.read(0, 0, 1000, Duration.ZERO);
    assertThatThrownBy(() -> save.get(500, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    assertThat(read).isNotDone();

    RpcFixtures.joinCluster(cluster.leaderRpc, TwoBrokerCluster.CLUSTER_ID);
    save.get();
    assertOutputFollowsModel(cluster.remote);
  }

  @Test
  void supersededAppendIsNeverAcknowledged() throws Exception {
    BatchId delayed = new BatchId("producer", 1, 1);
    assertThat(cluster.remote.register(new BatchAttempt(delayed, 0)).get().isAccepted()).isTrue();
    saveMessages(2, 5);
    ShardBlock block = ShardFixtures.encodeBlock(0, ShardFixtures.createMessages(random, 3, 5));
    assertThatThrownBy(() -> cluster.remote.append(delayed, Receipt.NONE, block).get())
        .hasCauseInstanceOf(ShardUnavailableException.class);
    assertOutputFollowsModel(cluster.remote);
  }

  @Test
  void readIsEmptyOnlyWhenALeaderConfirmsIt() throws Exception {
    assertThat(cluster.remote.read(0, 0, 1000, Duration.ofMillis(10)).get().isEmpty()).isTrue();
    cluster.getGroup(0).loseLeadership();
    CompletableFuture<ScoredRecords> read = cluster.leader.read(0, 0, 1000, Duration.ofMillis(10));
    assertThatThrownBy(() -> read.get(200, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    cluster.getGroup(0).gainLeadership();
    assertThat(read.get().isEmpty()).isTrue();
  }

  @Test
  void waitingReadCompletesWhenAScoreCommits() throws Exception {
    CompletableFuture<ScoredRecords> read = cluster.remote.read(0, 1, 1000, Duration.ofMinutes(5));
    saveMessages(1, 1);
    assertOutputFollowsModel(cluster.leader);
    assertThat(read).isNotDone();
    saveMessages(2, 1);
    assertThat(read.get().getNextOffset()).isEqualTo(2);
  }

  @Test
  void damagedRecordIsNotServedUntilItIsRepaired() throws Exception {
    saveMessages(1, 100);
    assertOutputFollowsModel(cluster.leader);
    cluster.getGroup(0).takeSnapshot();
    cluster.getGroup(0).restart();
    Path file = ShardFixtures.listFiles(directory.resolve("shard-0")).get(0);
    ShardFixtures.flipByte(file, 500);
    CompletableFuture<ScoredRecords> read = cluster.remote.read(0, 0, 1 << 20, Duration.ZERO);
    assertThatThrownBy(() -> read.get(200, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    ShardFixtures.flipByte(file, 500);
    assertThat(ShardFixtures.decodeOutput(read.get())).isEqualTo(model.getOutputs());
  }

  @Test
  void positionCheckFindsTheFirstMessageThatIsLaterThanThePosition() throws Exception {
    saveMessages(1, 10);
    assertOutputFollowsModel(cluster.leader);
    long readTimeMs = cluster.remote.read(0, 9, 1000, Duration.ZERO).get().getLastReceivedMs();
    ShardPosition afterLostMessages = new ShardPosition(15, readTimeMs);
    assertThat(cluster.remote.checkPosition(0, afterLostMessages).get().resumeOffset())
        .isEqualTo(10);

    waitUntil(
        () -> cluster.remote.checkPosition(0, ShardPosition.START).join().timeMs() > readTimeMs);
    saveMessages(2, 10);

    PositionCheck check = cluster.remote.checkPosition(0, afterLostMessages).get();
    assertThat(check.resumeOffset()).isEqualTo(10);
    for (ShardPosition valid :
        List.of(
            new ShardPosition(4, readTimeMs),
            new ShardPosition(10, readTimeMs),
            new ShardPosition(15, check.timeMs()))) {
      assertThat(cluster.remote.checkPosition(0, valid).get().resumeOffset())
          .isEqualTo(valid.offset());
    }
  }

  @Test
  void shortenedRetentionExpiresTheOutputOfAnIdleShard() throws Exception {
    saveMessages(1, 10);
    cluster.remote.setRetention(new RetentionOverride(1000, new SettingVersion(1, 1))).get();
    waitUntil(() -> cluster.remote.getOffsets(0).join().equals(new OffsetRange(10, 10)));
    for (ShardService service : List.of(cluster.leader, cluster.remote)) {
      assertThatThrownBy(() -> service.read(0, 9, 1000, Duration.ZERO).get())
          .hasCauseInstanceOf(OffsetExpiredException.class);
    }
    cluster.getGroup(0).takeSnapshot();
    assertThat(directory.resolve("shard-0"))
        .isDirectoryNotContaining(file -> !file.toString().endsWith(".series"));
  }

  @Test
  void keyLimitRefusesNewKeysAndKeepsAcceptingKnownOnes() throws Exception {
    saveMessages(1, 200);
    assertOutputFollowsModel(cluster.remote);
    ShardBlock knownKeys = ShardFixtures.encodeBlock(0, model.getMessages());
    ShardBlock manyKeys =
        ShardFixtures.encodeBlock(0, ShardFixtures.createMessages(random, 100, 1000));
    assertThat(
            cluster
                .remote
                .checkLimits(KeySource.ofProducer("p"), List.of(knownKeys, manyKeys))
                .get())
        .hasValueSatisfying(
            limit -> {
              assertThat(limit)
                  .extracting(StateLimit::setting, StateLimit::value)
                  .containsExactly("storage.max_keys_per_shard", 50);
              assertThat(limit.excessKeys())
                  .isNotEmpty()
                  .isSubsetOf(
                      manyKeys.keys().stream()
                          .flatMap(
                              keys ->
                                  IntStream.range(0, keys.getKeyCount()).mapToObj(keys::copyKey))
                          .toList());
            });
    assertThat(cluster.remote.checkLimits(KeySource.ofProducer("p"), List.of(knownKeys)).get())
        .isEmpty();
  }

  @Test
  void refusalByOneShardLeavesNoReservationOnAnother() throws Exception {
    ShardBlock fitting = encodeKeys(0, "first", 30);
    assertThat(
            cluster
                .remote
                .checkLimits(
                    KeySource.ofProducer("p"), List.of(fitting, encodeKeys(1, "first", 60)))
                .get())
        .isPresent();

    assertThat(
            cluster
                .remote
                .checkLimits(KeySource.ofProducer("p"), List.of(encodeKeys(0, "second", 30)))
                .get())
        .isEmpty();
    assertThat(cluster.remote.checkLimits(KeySource.ofProducer("p"), List.of(fitting)).get())
        .isPresent();
  }

  @Test
  void reportsAPartThatAnotherAttemptHasSaved() throws Exception {
    BatchId batch = new BatchId("producer", 1, 1);
    ShardBlock block = encodeKeys(0, "m1", 10);

    assertThat(cluster.leader.appendPart(batch, Receipt.NONE, block, 0, 4).get())
        .isEqualTo(new PartResult(4, false));
    assertThat(cluster.remote.appendPart(batch, Receipt.NONE, block, 0, 4).get())
        .isEqualTo(new PartResult(4, true));
    assertThat(cluster.remote.appendPart(batch, Receipt.NONE, block, 4, 10).get())
        .isEqualTo(new PartResult(10, false));
  }

  private static ShardBlock encodeKeys(int shard, String match, int keyCount) {
    return ShardFixtures.encodeBlock(
        shard,
        IntStream.range(0, keyCount)
            .mapToObj(index -> new ShardFixtures.Message(match, "p" + index, "goal"))
            .toList());
  }

  @Test
  void matchSummaryMergesAllShards() throws Exception {
    List<String> players = Arrays.asList("b", null, "a");
    for (int shard = 0; shard < players.size(); shard++) {
      cluster
          .remote
          .append(
              new BatchId("producer", 1, 1),
              Receipt.NONE,
              ShardFixtures.encodeBlock(
                  shard, List.of(new ShardFixtures.Message("m1", players.get(shard), "goal"))))
          .get();
      cluster.remote.read(shard, 0, 1, Duration.ofSeconds(30)).get();
    }
    double score = TextHashDispatcher.computeScore("goal");
    assertThat(cluster.remote.getMatchSummary("m1", new NamePage("", 10)).get())
        .containsExactly(
            new PlayerSummary(null, 1, score),
            new PlayerSummary("a", 1, score),
            new PlayerSummary("b", 1, score));
    assertThat(cluster.remote.getMatchSummary("m2", new NamePage("", 10)).get()).isEmpty();
  }

  private void saveMessages(int sequence, int count) throws Exception {
    saveBatch(
            cluster.remote,
            new BatchId("producer", sequence, sequence),
            ShardFixtures.createMessages(random, count, 5))
        .get();
  }

  private CompletableFuture<Void> saveBatch(
      ShardService service, BatchId batch, List<ShardFixtures.Message> messages) {
    model.append(batch, messages);
    return service
        .register(new BatchAttempt(batch, 0))
        .thenCompose(
            registration -> {
              assertThat(registration.isAccepted()).isTrue();
              return service.append(batch, Receipt.NONE, ShardFixtures.encodeBlock(0, messages));
            });
  }

  private void assertOutputFollowsModel(ShardService service) throws Exception {
    int messageCount = model.getMessages().size();
    for (int offset = 0; offset < messageCount; offset++) {
      model.addScore(
          offset, TextHashDispatcher.computeScore(model.getMessages().get(offset).text()));
    }
    List<ShardFixtures.Output> outputs = new ArrayList<>();
    while (outputs.size() < messageCount) {
      outputs.addAll(
          ShardFixtures.decodeOutput(
              service.read(0, outputs.size(), 10_000, Duration.ofSeconds(1)).get()));
    }
    assertThat(outputs).isEqualTo(model.getOutputs());
    assertThat(service.getOffsets(0).get()).isEqualTo(new OffsetRange(0, messageCount));
  }
}
