package dev.headstart.broker.shard.state;

import static dev.headstart.broker.shard.BatchAttempt.NO_AGE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.ProducerIds;
import dev.headstart.broker.shard.Receipt;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.Registration.Outcome;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.ShardFixtures;
import dev.headstart.core.message.KeyRules;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One producer's home shard, and another shard that has its messages. Each holds two producers. */
class ProducerStateTest {
  private static final long RETENTION_MS = 8000;
  private static final List<ShardBlock.Chunk> CHUNKS =
      ShardFixtures.encodeBlock(0, List.of(new ShardFixtures.Message("m1", "p9", "goal"))).chunks();

  private TestReplica home;
  private TestReplica other;
  private int entryVersion = LogEntry.FORMAT_VERSION;
  private long clockMs = 1;
  private long outageMs;
  private int maxProducers = 2;
  private long timeStepMs;

  @BeforeEach
  void openReplicas(@TempDir Path directory) throws IOException {
    home = new TestReplica(directory.resolve("home"), 0);
    other = new TestReplica(directory.resolve("other"), 0);
  }

  @Test
  void remembersAProducerLongAfterTheRetention() throws IOException {
    saveBatch("a", 5);
    clockMs += 1000 * RETENTION_MS;
    saveBatch("b", 1);
    restartReplicas();

    assertThat(saveBatch("a", 5)).isEqualTo(Outcome.RETRY);
    assertThat(register("a", 1, NO_AGE).outcome()).isEqualTo(Outcome.CONFLICT);
    assertThat(register("a", 6, clockMs).outcome()).isEqualTo(Outcome.NEW);
  }

  @Test
  void outageMakesNoProducerIdle() throws IOException {
    saveBatch("a", 1);
    saveBatch("b", 1);
    outageMs = 100 * RETENTION_MS;
    clockMs += outageMs;

    assertThat(register("c", 1, 0).outcome()).isEqualTo(Outcome.PRODUCER_LIMIT);
  }

  @Test
  void retryOfAnEvictedProducerChangesNothingDespiteAStepOfTheTime() throws IOException {
    evictRegistrationOfA();
    restartReplicas();
    timeStepMs = 100 * RETENTION_MS;
    clockMs += RETENTION_MS;

    assertThat(register("a", 5, 2 * RETENTION_MS).outcome()).isEqualTo(Outcome.EVICTED);
    assertThat(mayBeRegistered("a", 5, 2 * RETENTION_MS)).isTrue();
    assertThat(mayBeRegistered("a", 5, RETENTION_MS)).isFalse();
    assertThat(register("d", 1, RETENTION_MS).outcome()).isEqualTo(Outcome.NEW);
  }

  @Test
  void countsOnlyTheProducersThatCannotBeEvictedAsActive() throws IOException {
    saveBatch("a", 1);
    saveBatch("b", 1);
    clockMs += RETENTION_MS / 2;
    saveBatch("a", 2);
    saveBatch("b", 1);
    restartReplicas();
    assertThat(home.getState().getProducers().getActiveProducerCount()).isEqualTo(2);

    clockMs += RETENTION_MS / 2;
    saveBatch("a", 3);
    assertThat(home.getState().getProducers().getActiveProducerCount()).isEqualTo(1);

    saveBatch("b", 2);
    assertThat(home.getState().getProducers().getActiveProducerCount()).isEqualTo(2);

    clockMs += RETENTION_MS;
    saveBatch("c", 1);
    assertThat(home.getState().getProducers().getActiveProducerCount()).isEqualTo(1);
    assertThat(home.getState().getProducers().getRegisteredBatches().getProducerCount())
        .isEqualTo(2);
  }

  @Test
  void oneTenantLeavesProducersForTheOthers() throws IOException {
    maxProducers = 16;

    assertThat(registerUntilRefused("sky", "a")).isEqualTo(8);
    restartReplicas();
    assertThat(registerUntilRefused("sky", "b")).isZero();
    assertThat(register(ProducerIds.qualifyId("sky", "a0"), 2, NO_AGE).outcome())
        .isEqualTo(Outcome.NEW);
    assertThat(registerUntilRefused("default", "a")).isEqualTo(4);
    assertThat(registerUntilRefused("bbc", "a")).isEqualTo(2);

    clockMs += 2 * RETENTION_MS;
    assertThat(registerUntilRefused("sky", "c")).isEqualTo(8);
  }

  private int registerUntilRefused(String tenant, String idStart) throws IOException {
    int count = 0;
    while (register(ProducerIds.qualifyId(tenant, idStart + count), 1, NO_AGE).outcome()
        != Outcome.PRODUCER_LIMIT) {
      count++;
    }
    return count;
  }

  @Test
  void probeDoesNotHideAnEviction() throws IOException {
    evictRegistrationOfA();
    register("a", 0, NO_AGE);

    assertThat(register("a", 5, RETENTION_MS).outcome()).isEqualTo(Outcome.EVICTED);
  }

  @Test
  void evictedIdStartsAgainWhileAnotherShardStillHasItsRow() throws IOException {
    evictRegistrationOfA();

    assertThat(saveBatch("a", 1)).isEqualTo(Outcome.NEW);
    assertThat(saveBatch("a", 1)).isEqualTo(Outcome.RETRY);
  }

  @Test
  void delayedAppendNeverReplacesALaterBatch() throws IOException {
    Receipt delayed = register("a", 1, 0).receipt();
    saveBatch("a", 2);
    clockMs += 100 * RETENTION_MS;

    assertThat(append("a", 1, delayed)).isEqualTo(Outcome.CONFLICT);
  }

  @Test
  void retryWithoutAnAgeAddsNothingAfterOnlyItsAppendWasEvicted() throws IOException {
    saveBatch("a", 1);
    clockMs += RETENTION_MS;
    Receipt ofAnotherHome = new Receipt(KeyRules.CURRENT, clockMs, 0);
    append("b", 1, ofAnotherHome);
    append("c", 1, ofAnotherHome);
    restartReplicas();

    assertThat(saveBatch("a", 1)).isEqualTo(Outcome.EVICTED);
    assertThat(other.getState().getAdmittedCount()).isEqualTo(3);
    assertThat(saveBatch("a", 2)).isEqualTo(Outcome.NEW);
  }

  @Test
  void retryRepeatsNoPartOfAnEvictedIncompleteBlock() throws IOException {
    Receipt receipt = register("a", 1, 0).receipt();
    ShardCommand part = new ShardCommand.AppendPart(0, 2, new BatchId("a", 1, 0), CHUNKS, receipt);
    applyCommand(other, part);
    clockMs += RETENTION_MS;
    applyCommand(other, new ShardCommand.AppendPart(0, 2, new BatchId("b", 1, 0), CHUNKS, receipt));

    assertThat(applyCommand(other, part).outcome()).isEqualTo(Outcome.EVICTED);
  }

  @Test
  void retryOfAnEarlierReleasesBatchAppendsNothingByTheCurrentRules() throws IOException {
    BatchId batch = new BatchId("a", 1, 0);
    entryVersion = 5;
    applyCommand(
        home, new ShardCommand.Register(new BatchAttempt(batch, NO_AGE, KeyRules.NORMALIZED)));
    entryVersion = LogEntry.FORMAT_VERSION;
    restartReplicas();

    Registration retry =
        applyCommand(home, new ShardCommand.RegisterAndAppend(new BatchAttempt(batch, 0), CHUNKS));

    assertThat(retry.outcome()).isEqualTo(Outcome.RETRY);
    assertThat(retry.receipt().keyRules()).isEqualTo(KeyRules.NORMALIZED);
    assertThat(home.getState().getAdmittedCount()).isZero();
  }

  @Test
  void registrationThatAnEarlierReleaseExpiredCountsAsEvicted() throws IOException {
    entryVersion = 5;
    append("a", 5, Receipt.NONE);
    register("a", 5, NO_AGE);
    clockMs += 2 * RETENTION_MS;
    register("b", 1, NO_AGE);
    entryVersion = LogEntry.FORMAT_VERSION;

    assertThat(register("a", 5, 2 * RETENTION_MS).outcome()).isEqualTo(Outcome.EVICTED);
    assertThat(saveBatch("a", 1)).isEqualTo(Outcome.NEW);
  }

  private void evictRegistrationOfA() throws IOException {
    saveBatch("a", 5);
    register("b", 1, 0);
    clockMs += RETENTION_MS;
    assertThat(register("c", 1, 0).outcome()).isEqualTo(Outcome.NEW);
  }

  private void restartReplicas() throws IOException {
    for (TestReplica replica : List.of(home, other)) {
      replica.takeSnapshot();
      replica.restart();
    }
  }

  private boolean mayBeRegistered(String producer, long sequence, long ageMs) {
    return home.getState()
        .getProducers()
        .mayBeRegistered(producer, sequence, ageMs, Runnable::run)
        .join();
  }

  /** Returns the outcome of the append. */
  private Outcome saveBatch(String producer, long sequence) throws IOException {
    Registration registration = register(producer, sequence, NO_AGE);
    assertThat(registration.isAccepted()).isTrue();
    return append(producer, sequence, registration.receipt());
  }

  private Registration register(String producer, long sequence, long ageMs) throws IOException {
    return applyCommand(
        home,
        new ShardCommand.Register(new BatchAttempt(new BatchId(producer, sequence, 0), ageMs)));
  }

  private Outcome append(String producer, long sequence, Receipt receipt) throws IOException {
    return applyCommand(
            other, new ShardCommand.Append(new BatchId(producer, sequence, 0), CHUNKS, receipt))
        .outcome();
  }

  private Registration applyCommand(TestReplica replica, ShardCommand command) throws IOException {
    LogEntry.Settings settings =
        new LogEntry.Settings(RETENTION_MS, 0, 1 << 20, maxProducers, 1, 0);
    return replica
        .apply(
            new LogEntry(
                entryVersion,
                clockMs,
                clockMs - outageMs,
                0,
                clockMs + timeStepMs,
                settings,
                List.of(command)))
        .get(0);
  }
}
