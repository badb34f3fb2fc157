package dev.headstart.broker.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.state.ScoreTimes;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.core.control.Refusal;
import dev.headstart.core.history.LateCommit;
import dev.headstart.core.history.LatencyPage;
import dev.headstart.core.history.LatencyPage.Cohort;
import dev.headstart.core.history.LatencyPage.RefusalRow;
import dev.headstart.core.history.LatencyQuery;
import dev.headstart.core.history.LatencyStage;
import dev.headstart.core.history.ProducerWait;
import dev.headstart.core.history.ProducerWait.Kind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a shard's state counts for reports. */
class LoggedCountsTest {
  private static final long START_S = 1_800_000_000L;
  private static final long START_MS = 1000 * START_S;

  @TempDir Path directory;
  private InMemoryShardState log;

  @BeforeEach
  void openLog() {
    log = new InMemoryShardState(directory, START_MS);
  }

  @Test
  void countsARefusalOnceThroughRetriesSplitsAndRestarts() throws IOException {
    long refusedMs = log.refuseBatch(100, createAttempt(1, 100, 0), "m1", Refusal.Reason.CEILING);
    log.restartFromSnapshot();
    assertThat(log.refuseBatch(300, createAttempt(1, 100, 0), "m1", Refusal.Reason.CEILING))
        .isEqualTo(refusedMs);
    assertThat(log.refuseBatch(500, createAttempt(2, 50, refusedMs), "m1", Refusal.Reason.CEILING))
        .isEqualTo(refusedMs);
    log.saveBatch(1100, createAttempt(2, 50, refusedMs), "m1");
    log.saveBatch(1100, createAttempt(3, 50, refusedMs), "m1");
    long endOffset = log.saveBatch(1100, createAttempt(4, 7, 0), "m1");
    log.restartFromSnapshot();
    log.applyCommands(1200, log.createScores(endOffset));
    log.restartFromSnapshot();

    LatencyPage page = readPage(2000);

    assertThat(page.refusals())
        .containsExactly(new RefusalRow(START_S, "m1", Refusal.Reason.CEILING, 100));
    assertThat(page.rows().get(0).cohorts())
        .containsExactly(
            new Cohort(START_S + 1, false, 100, LatencyStage.QUEUE, 7),
            new Cohort(START_S, true, 100, LatencyStage.QUEUE, 100));
  }

  @Test
  void takesAnotherBodyUnderARefusedSequenceForNewMessages() throws IOException {
    log.refuseBatch(100, createAttempt(1, 100, 0), "m1", Refusal.Reason.DISK);
    log.applyCommands(300, log.createScores(log.saveBatch(200, createAttempt(1, 30, 0), "m1")));

    assertThat(readPage(2000).rows().get(0).cohorts())
        .extracting(Cohort::retried)
        .containsExactly(false);
  }

  @Test
  void countsNoRefusalOfABatchThatAnotherBrokerHasSaved() throws IOException {
    log.applyCommands(200, log.createScores(log.saveBatch(100, createAttempt(1, 100, 0), "m1")));
    log.refuseBatch(300, createAttempt(1, 100, 0), "m1", Refusal.Reason.CAPACITY);

    assertThat(readPage(2000).refusals()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "2500, 10, 20, 30, SAVE",
    "10, 2500, 20, 30, QUEUE",
    "10, 20, 2500, 30, SCORE",
    "10, 20, 30, 2500, COMMIT"
  })
  void splitsTheLatencyFromTheFirstAttempt(
      int saveMs, int queueMs, int scoreMs, int commitMs, LatencyStage expected)
      throws IOException {
    long endOffset =
        log.saveBatch(
            saveMs - 5,
            InMemoryShardState.createAttempt(new BatchId("p", 1, 1), saveMs - 5, "m1", 2, 0),
            "m1");
    long sentMs = START_MS + saveMs + queueMs;
    log.applyCommands(
        saveMs + queueMs + scoreMs + commitMs,
        new ShardCommand.AddScoreTimes(
            List.of(new ScoreTimes(endOffset, START_MS + saveMs, sentMs, sentMs + scoreMs))),
        log.createScores(endOffset));

    LatencyPage.Row row = readPage(5000).rows().get(0);

    assertThat(row.cohorts()).containsExactly(new Cohort(START_S, false, 2600, expected, 2));
    assertThat(row.stageSumsMs())
        .containsExactly(2L * saveMs, 2L * queueMs, 2L * scoreMs, 2L * commitMs);
  }

  @ParameterizedTest
  @CsvSource({"-1, UNEXPLAINED", "0, EXPLAINED"})
  void recordsASilenceWithTheProducersRate(long ageMs, Kind expectedKind) throws IOException {
    for (int index = 0; index <= 20; index++) {
      log.saveBatch(100 * index, createAttempt(index + 1, 5, 0), "m1");
    }
    log.applyCommands(4000, log.createScores(105));
    log.restartFromSnapshot();
    long endOffset =
        log.saveBatch(
            30_000,
            InMemoryShardState.createAttempt(new BatchId("p", 22, 1), ageMs, "m1", 5, 0),
            "m1");
    log.applyCommands(30_100, log.createScores(endOffset));

    assertThat(readPage(31_000).waits())
        .extracting(LatencyPage.WaitRow::interval)
        .allMatch(
            wait -> wait.mayConcernMatch("m1") && !wait.mayConcernMatch("m2") && wait.rate() == 50)
        .extracting(
            ProducerWait::kind, wait -> wait.startMs() - START_MS, wait -> wait.endMs() - START_MS)
        .containsExactly(tuple(Kind.SILENT, 2000L, 3100L), tuple(expectedKind, 2000L, 30_000L));
  }

  @Test
  void followsSteadyProducersAmongManyThatSendOnce() throws IOException {
    for (int second = 0; second < 3; second++) {
      log.saveBatch(500 * second, createAttempt(second + 1, 5, 0), "m1");
      for (int index = 0; index < 10_000; index++) {
        log.applyCommands(
            500 * second,
            new ShardCommand.Register(
                new BatchAttempt(new BatchId(second + "-" + index, 1, 1), 0)));
      }
    }
    log.applyCommands(3000, log.createScores(15));

    assertThat(readPage(4000).waits())
        .singleElement()
        .matches(row -> row.interval().kind() == Kind.SILENT);
  }

  @Test
  void endsTheWaitThatAPausedBrokerReportsAtTheProducersNextBatch() throws IOException {
    log.saveBatch(0, createAttempt(1, 5, 0), "m1");
    log.applyCommands(900, log.createScores(log.saveBatch(800, createAttempt(2, 5, 0), "m1")));
    log.applyCommands(
        9000,
        new ShardCommand.RecordWait(createAttempt(1, 5, 0).id(), START_MS, START_MS + 9000, 0));
    log.applyCommands(
        9000,
        new ShardCommand.RecordWait(
            createAttempt(2, 5, 0).id(), START_MS + 800, START_MS + 9000, 0));

    assertThat(readPage(10_000).waits())
        .extracting(LatencyPage.WaitRow::interval)
        .filteredOn(wait -> wait.kind() == Kind.BLOCKED)
        .extracting(wait -> wait.endMs() - wait.startMs())
        .containsExactly(8200L);
  }

  @Test
  void recordsTheMessagesThatOnlyTheirScoresCommitMadeLate() throws IOException {
    log.saveBatch(0, createAttempt(1, 3, 0), "m1");
    log.saveBatch(1000, createAttempt(2, 5, 0), "m1");
    log.applyCommands(2200, log.createScores(log.saveBatch(2100, createAttempt(3, 7, 0), "m1")));

    assertThat(log.getState().findLateCommits(START_MS + 3000, 2000)).isEmpty();
    List<LateCommit> late = log.getState().findLateCommits(START_MS + 3700, 2000);
    log.applyCommands(3700, new ShardCommand.AddLateCommits(late));
    assertThat(log.getState().findLateCommits(START_MS + 9000, 2000)).isEmpty();
    log.restartFromSnapshot();

    assertThat(readPage(5000).lateCommits())
        .extracting(LatencyPage.LateCommitRow::messages)
        .containsExactly(
            new LateCommit("m1", START_S + 1, false, 1200, 2700, LatencyStage.COMMIT, 5));
  }

  @Test
  void recordsTheFirstBatchesWithoutAnAgeInOneRowForEachSecond() throws IOException {
    for (int index = 0; index < 3; index++) {
      String match = "m" + index;
      long ageMs = index == 0 ? 0 : BatchAttempt.NO_AGE;
      for (int sequence = 1; sequence <= 2; sequence++) {
        log.saveBatch(
            100,
            InMemoryShardState.createAttempt(
                new BatchId("p" + index, sequence, 1), ageMs, match, 1, 0),
            match);
      }
      log.restartFromSnapshot();
    }
    log.applyCommands(200, log.createScores(6));

    assertThat(readPage(1000).waits())
        .extracting(row -> row.interval().kind(), row -> row.interval().matchMask())
        .containsExactly(tuple(Kind.FIRST, ProducerWait.computeMask(List.of("m1", "m2"))));
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 0"})
  void recordsABatchWithoutRefusedMsAfterACancelledRefusal(boolean hasRefusedMs, int expectedCount)
      throws IOException {
    long refusedMs = log.refuseBatch(100, createAttempt(1, 100, 0), "m1", Refusal.Reason.CEILING);
    log.applyCommands(200, new ShardCommand.Register(new BatchAttempt(new BatchId("p", 1, 7), 0)));
    log.restartFromSnapshot();
    log.saveBatch(300, createAttempt(2, 50, hasRefusedMs ? refusedMs : 0), "m1");
    log.applyCommands(500, log.createScores(log.saveBatch(400, createAttempt(3, 9, 0), "m1")));

    assertThat(readPage(1000).waits())
        .filteredOn(row -> row.interval().kind() == Kind.UNMARKED)
        .hasSize(expectedCount);
  }

  private static BatchAttempt createAttempt(long sequence, int count, long refusedMs) {
    return InMemoryShardState.createAttempt(
        new BatchId("p", sequence, count), 0, "m1", count, refusedMs);
  }

  private LatencyPage readPage(int nowMs) throws IOException {
    log.applyCommands(nowMs);
    return log.getState().readLatencies(LatencyQuery.ofAllMatches(START_S));
  }
}
