package dev.headstart.broker.shard.scoring;

import static dev.headstart.broker.http.TestServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.ShardFixtures;
import dev.headstart.broker.shard.lane.NoLanes;
import dev.headstart.broker.shard.state.FileRepairer;
import dev.headstart.broker.shard.state.LogEntry;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.broker.shard.state.ShardState;
import dev.headstart.core.config.StorageConfig;
import dev.headstart.core.io.ResourceStack;
import dev.headstart.replication.GroupId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A leader's thread on a real log. Each message's text is its offset, and so is its score. */
class ShardScorerTest {
  private final ResourceStack resources = new ResourceStack();
  private final OffsetDispatcher dispatcher = new OffsetDispatcher();
  private final List<Float> merged = new CopyOnWriteArrayList<>();
  private final List<Long> reportedOffsets = new CopyOnWriteArrayList<>();
  private ShardState state;
  private ShardScorer scorer;
  private int messageCount;

  @BeforeEach
  void createScorer(@TempDir Path directory) {
    FileRepairer repairer = new FileRepairer(name -> new CompletableFuture<>());
    state = new ShardState(directory, 64 << 20, repairer, Optional.empty());
    ShardPeers peers =
        new ShardPeers(
            0,
            ChunkScorer.start(dispatcher, NoLanes.CHUNKS, resources),
            shard -> List.of(0),
            (peerId, call) -> new CompletableFuture<>());
    scorer =
        resources.add(
            new ShardScorer(GroupId.ofShard(0), state, peers, StorageConfig.DEFAULTS, repairer));
  }

  @AfterEach
  void closeScorer() {
    resources.close();
  }

  @Test
  void newLeaderStartsInsideAPartlyScoredChunk() throws Exception {
    applyEntry(createAppend(100), createAppend(50), new ShardCommand.Scores(0, new float[30]));

    startLeading();

    awaitScoresFrom(30);
    assertThat(dispatcher.getScoredCount()).isEqualTo(120);
    assertThat(reportedOffsets).containsExactly(0L, 100L);
  }

  @Test
  void leaderContinuesAfterADelayedEntryOfItsPreviousTermCommitsScores() throws Exception {
    startLeading();
    dispatcher.isFull = true;
    applyEntry(
        createAppend(2), createAppend(98), new ShardCommand.Scores(0, new float[] {0, 1, 2}));

    waitUntil(() -> reportedOffsets.size() == 2);
    dispatcher.isFull = false;

    awaitScoresFrom(0);
  }

  @Test
  void formerLeaderStopsScoring() throws Exception {
    startLeading();
    applyEntry(createAppend(100));
    waitUntil(() -> dispatcher.getFeedCount() == 1);

    scorer.stopLeading();

    waitUntil(() -> dispatcher.getFeedCount() == 0);
    assertThat(merged).isEmpty();
  }

  private void startLeading() {
    scorer.startLeading(
        1,
        (firstOffset, values, models, scoringMs) -> {
          for (float value : values) {
            merged.add(firstOffset++ == value ? value : Float.NaN);
          }
        },
        record -> reportedOffsets.add(record.getFirstOffset()));
  }

  private ShardCommand createAppend(int batchSize) {
    List<ShardFixtures.Message> messages =
        IntStream.range(messageCount, messageCount + batchSize)
            .mapToObj(offset -> new ShardFixtures.Message("m1", "p1", Integer.toString(offset)))
            .toList();
    messageCount += batchSize;
    return new ShardCommand.Append(
        new BatchId("producer", messageCount, 0), ShardFixtures.encodeBlock(0, messages).chunks());
  }

  private void applyEntry(ShardCommand... commands) throws IOException {
    state.apply(
        new LogEntry(0, 0, 0, LogEntry.Settings.from(StorageConfig.DEFAULTS), List.of(commands)));
    scorer.onEntryApplied();
  }

  private void awaitScoresFrom(int firstOffset) throws InterruptedException {
    waitUntil(
        () -> {
          dispatcher.scoreMessages(7);
          return merged.size() >= messageCount - firstOffset;
        });
    assertThat(merged)
        .isEqualTo(
            IntStream.range(firstOffset, messageCount).mapToObj(offset -> (float) offset).toList());
  }
}
