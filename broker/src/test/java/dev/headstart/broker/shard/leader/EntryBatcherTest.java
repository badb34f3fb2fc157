package dev.headstart.broker.shard.leader;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.rpc.ClusterTimeSource;
import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.state.BatchCodec;
import dev.headstart.broker.shard.state.LogEntry;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.config.StorageConfig;
import dev.headstart.core.record.ModelNames;
import dev.headstart.replication.GroupId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class EntryBatcherTest {
  private record Proposal(LogEntry entry, CompletableFuture<byte[]> result) {
    /** Answers each command with its index as the latest sequence. */
    void commit() {
      BinaryWriter writer = new BinaryWriter(0);
      for (int i = 0; i < entry.commands().size(); i++) {
        BatchCodec.writeRegistration(new Registration(Registration.Outcome.NEW, i), writer);
      }
      result.complete(writer.toByteArray());
    }
  }

  private final ArrayBlockingQueue<Proposal> proposals = new ArrayBlockingQueue<>(100);
  private final AtomicLong scoredCount = new AtomicLong();
  private volatile List<Long> lossIds = List.of();
  private final EntryBatcher batcher =
      new EntryBatcher(
          GroupId.ofShard(0),
          this::appendEntry,
          createPacer(Duration.ofMillis(10)),
          new ScoreEntrySizer(),
          new LeaderClock(
              () -> 0,
              0,
              0,
              0,
              () -> 0,
              0,
              System::currentTimeMillis,
              LogEntry.Settings.from(StorageConfig.DEFAULTS)),
          scoredCount::get,
          new StageTracker(),
          () -> lossIds);

  @AfterEach
  void closeBatcher() {
    batcher.close();
  }

  @Test
  void countsTheTimeOfFailingEntriesAsAnOutage() throws Exception {
    AtomicLong logClockMs = new AtomicLong();
    AtomicLong outageMs = new AtomicLong();
    LogEntry.Settings settings = LogEntry.Settings.from(StorageConfig.DEFAULTS);
    try (EntryBatcher failing =
        new EntryBatcher(
            GroupId.ofShard(1),
            entry -> {
              outageMs.set(entry.outageMs());
              return CompletableFuture.failedFuture(new IOException("the disk is full"));
            },
            createPacer(Duration.ofMillis(10)),
            new ScoreEntrySizer(),
            new LeaderClock(
                logClockMs::get, 0, 0, 0, () -> 0, 0, System::currentTimeMillis, settings),
            () -> 0,
            new StageTracker(),
            List::of)) {
      for (int second = 0; second <= 10; second++) {
        logClockMs.set(1000L * second);
        assertThat(
                failing.submit(
                    new ShardCommand.Register(new BatchAttempt(new BatchId("p", 1, 0), 0))))
            .failsWithin(30, TimeUnit.SECONDS);
      }
    }

    assertThat(outageMs).hasValue(10_000);
  }

  @Test
  void createsNoEntryUntilTheClusterTimeIsConfirmed() throws Exception {
    AtomicLong checkCount = new AtomicLong();
    ClusterTimeSource time =
        new ClusterTimeSource() {
          @Override
          public boolean isConfirmed() {
            return checkCount.incrementAndGet() > 3;
          }

          @Override
          public long getAsLong() {
            return checkCount.get() > 3 ? 5000 : 3_600_000;
          }
        };
    CompletableFuture<LogEntry> firstEntry = new CompletableFuture<>();
    try (EntryBatcher waiting =
        new EntryBatcher(
            GroupId.ofShard(1),
            entry -> {
              firstEntry.complete(entry);
              return new CompletableFuture<>();
            },
            createPacer(Duration.ofMillis(10)),
            new ScoreEntrySizer(),
            new LeaderClock(
                () -> 0, 0, 0, 0, () -> 0, 0, time, LogEntry.Settings.from(StorageConfig.DEFAULTS)),
            () -> 0,
            new StageTracker(),
            List::of)) {
      waiting.addScores(0, new float[] {1}, new String[] {""});

      assertThat(firstEntry.get(30, TimeUnit.SECONDS).timeMs()).isEqualTo(5000);
    }
  }

  @Test
  void putsAnUncommittedGapBeforeTheScoresAndRepeatsScoresThatTheStateIgnored() throws Exception {
    lossIds = List.of(7L);
    batcher.addScores(0, new float[] {1}, new String[] {""});

    for (int attempt = 0; attempt < 2; attempt++) {
      Proposal proposal;
      do {
        proposal = proposals.take();
        proposal.commit();
      } while (proposal.entry().commands().size() < 2);
      assertThat(proposal.entry().commands().get(0)).isEqualTo(new ShardCommand.CommitGap(7));
      assertThat(proposal.entry().commands().get(1)).isInstanceOf(ShardCommand.Scores.class);
    }
  }

  @Test
  void commandsThatArriveWhileTheLogIsBusyShareOneEntry() throws Exception {
    List<Proposal> inFlight = fillPipeline();
    List<CompletableFuture<Registration>> results =
        IntStream.range(0, 50).mapToObj(i -> submitAppend(100)).toList();
    addScores(0, new float[] {1});
    addScores(1, new float[] {0, -1});
    inFlight.get(0).commit();

    Proposal shared = takeProposal();
    assertThat(shared.entry().commands()).hasSize(51);
    assertThat(((ShardCommand.Scores) shared.entry().commands().get(50)).scores())
        .containsExactly(1, 0, -1);
    shared.commit();
    assertThat(results.get(37).get(30, TimeUnit.SECONDS).latestSequence()).isEqualTo(37);
  }

  @Test
  void uncommittedScoresAreProposedAgainAfterAFailedEntry() throws Exception {
    List<Proposal> inFlight = new ArrayList<>();
    for (int offset = 0; offset < 3; offset++) {
      addScores(offset, new float[] {offset / 4f});
      inFlight.add(takeProposal());
    }
    scoredCount.set(1);
    inFlight.get(0).commit();
    inFlight.get(2).commit();
    inFlight.get(1).result().completeExceptionally(new TimeoutException());

    ShardCommand.Scores repeated = (ShardCommand.Scores) takeProposal().entry().commands().get(0);
    assertThat(repeated.firstOffset()).isEqualTo(1);
    assertThat(repeated.scores()).containsExactly(0.25f, 0.5f);
  }

  @Test
  void queueIsBoundedAndFailsWhenLeadershipEnds() throws Exception {
    fillPipeline();
    List<CompletableFuture<Registration>> results =
        IntStream.range(0, 10).mapToObj(i -> submitAppend(8 << 20)).toList();
    assertThat(results.get(0)).isNotDone();
    assertThat(results.get(9)).isCompletedExceptionally();
    batcher.close();
    assertThat(results).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(submitAppend(1)).isCompletedExceptionally();
  }

  @Test
  void aFullEntryDoesNotWaitForThePacer() throws Exception {
    EntryPacer exhausted = createPacer(Duration.ofHours(1));
    IntStream.range(0, 3).forEach(index -> exhausted.recordEntry(System.nanoTime()));
    try (EntryBatcher paced =
        new EntryBatcher(
            GroupId.ofShard(1),
            this::appendEntry,
            exhausted,
            new ScoreEntrySizer(),
            new LeaderClock(
                () -> 0,
                0,
                0,
                0,
                () -> 0,
                0,
                () -> 0,
                LogEntry.Settings.from(StorageConfig.DEFAULTS)),
            () -> 0,
            new StageTracker(),
            List::of)) {
      assertThat(paced.submit(createAppend(100))).isNotDone();
      assertThat(paced.submit(createAppend(1 << 20))).isNotDone();

      assertThat(takeProposal().entry().commands()).hasSize(2);
    }
  }

  private static EntryPacer createPacer(Duration interval) {
    return new EntryPacer(interval, System.nanoTime());
  }

  private List<Proposal> fillPipeline() throws InterruptedException {
    List<Proposal> inFlight = new ArrayList<>();
    while (inFlight.size() < EntryBatcher.MAX_ENTRIES_IN_FLIGHT) {
      assertThat(submitAppend(1)).isNotDone();
      inFlight.add(takeProposal());
    }
    return inFlight;
  }

  private CompletableFuture<Registration> submitAppend(int lengthBytes) {
    return batcher.submit(createAppend(lengthBytes));
  }

  private static ShardCommand createAppend(int lengthBytes) {
    return new ShardCommand.Append(
        new BatchId("a", 1, 1), List.of(new ShardBlock.Chunk(1, new byte[lengthBytes])));
  }

  private Proposal takeProposal() throws InterruptedException {
    return requireNonNull(proposals.poll(30, TimeUnit.SECONDS), "no entry was proposed");
  }

  private CompletableFuture<byte[]> appendEntry(LogEntry entry) {
    Proposal proposal = new Proposal(entry, new CompletableFuture<>());
    if (entry.commands().isEmpty()) {
      proposal.commit();
    } else {
      proposals.add(proposal);
    }
    return proposal.result();
  }

  private void addScores(long firstOffset, float[] scores) {
    batcher.addScores(firstOffset, scores, ModelNames.repeatName("model:1", scores.length));
  }
}
