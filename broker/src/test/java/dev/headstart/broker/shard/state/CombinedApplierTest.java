package dev.headstart.broker.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.Receipt;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.ShardFixtures;
import dev.headstart.broker.shard.ShardFixtures.Message;
import dev.headstart.core.control.Refusal;
import dev.headstart.core.io.FileTrees;
import dev.headstart.core.message.KeyRules;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.lifecycle.AfterTry;
import net.jqwik.api.lifecycle.BeforeTry;

/** One shard is the home of the producers with even numbers, and only appends for the others. */
class CombinedApplierTest {
  /** Two resident rows, so that most lookups reach the archive. */
  private static final LogEntry.Settings SETTINGS =
      new LogEntry.Settings(1 << 30, 1 << 30, 4096, 100, 2, 0);

  private static final Receipt RECEIPT = new Receipt(KeyRules.CURRENT, 1, 0);
  private static final int PRODUCER_COUNT = 6;

  private record Batch(BatchId id, boolean isHome, List<Message> messages) {
    static Batch create(int producer, long sequence, long hash, int messageCount) {
      BatchId id = new BatchId("p" + producer, sequence, hash);
      return new Batch(
          id,
          producer % 2 == 0,
          IntStream.range(0, messageCount)
              .mapToObj(index -> new Message("m", id.producer(), id + " " + index))
              .toList());
    }

    BatchAttempt toAttempt() {
      return new BatchAttempt(id, 0);
    }
  }

  private Path directory;
  private TestReplica stable;
  private TestReplica failing;
  private long clockMs;

  @BeforeTry
  void openReplicas() throws IOException {
    directory = Files.createTempDirectory("combined");
    stable = new TestReplica(directory.resolve("stable"), 1 << 30);
    failing = new TestReplica(directory.resolve("failing"), 2048);
    clockMs = 1000;
  }

  @AfterTry
  void deleteDirectory() throws IOException {
    FileTrees.deleteRecursively(directory);
  }

  /** Attempts are combined, separate, partial, repeated, delayed, cancelled and conflicting. */
  @Property(seed = "1", tries = 60, shrinking = ShrinkingMode.OFF)
  void savesEachAcknowledgedBatchOnceAndInOrder(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    List<Batch> sent = new ArrayList<>();
    List<List<Batch>> groups = new ArrayList<>();
    Set<Batch> acknowledged = new HashSet<>();
    Set<BatchId> cancelled = new HashSet<>();
    for (int step = 0; step < 60; step++) {
      List<Batch> group = new ArrayList<>();
      for (int producer = random.nextInt(3);
          producer < PRODUCER_COUNT;
          producer += 1 + random.nextInt(2)) {
        Batch batch = Batch.create(producer, step + 1, 1, random.nextInt(3) + producer % 2);
        switch (sent.isEmpty() ? 9 : random.nextInt(30)) {
          case 0 -> batch = sent.get(Math.max(0, sent.size() - 1 - random.nextInt(8)));
          case 1 -> saveSeparately(Batch.create(producer, step + 1, 2, 1), acknowledged);
          case 2 -> saveSeparately(batch, acknowledged);
          case 3 -> saveFirstPart(batch);
          case 4 -> group.add(batch);
          case 5 -> {
            BatchAttempt empty = Batch.create(producer, step + 1, 0, 0).toAttempt();
            if (batch.isHome() && apply(new ShardCommand.Register(empty)).isAccepted()) {
              cancelled.add(batch.id());
            }
          }
          default -> {}
        }
        group.add(batch);
        sent.add(batch);
      }
      groups.add(group);
      for (List<Batch> attempt :
          List.of(group, groups.get(Math.max(0, step - random.nextInt(3))))) {
        long previousCount = stable.getState().getAdmittedCount();
        if (apply(combineBatches(attempt, 0)).isAccepted()) {
          acknowledged.addAll(attempt);
        } else {
          assertThat(stable.getState().getAdmittedCount()).isEqualTo(previousCount);
          for (Batch batch : attempt) {
            saveSeparately(batch, acknowledged);
          }
        }
      }
      switch (random.nextInt(8)) {
        case 0 -> failing.takeSnapshot();
        case 1 -> failing.simulatePowerLoss(random);
        default -> failing.writePending();
      }
    }

    apply(new ShardCommand.Scores(0, new float[(int) stable.getState().getAdmittedCount()]));
    List<Message> saved =
        failing.readOutput(0, 1 << 20).stream().map(ShardFixtures.Output::message).toList();
    Map<String, List<Message>> expectedByProducer = new HashMap<>();
    acknowledged.stream()
        .sorted(Comparator.comparingLong(batch -> batch.id().sequence()))
        .forEach(
            batch ->
                expectedByProducer
                    .computeIfAbsent(batch.id().producer(), unused -> new ArrayList<>())
                    .addAll(batch.messages()));
    expectedByProducer.forEach(
        (producer, expected) ->
            assertThat(saved)
                .filteredOn(message -> message.player().equals(producer))
                .isEqualTo(expected));
    assertThat(acknowledged).map(Batch::id).noneMatch(cancelled::contains);
    assertThat(failing.takeSnapshot().checkpoint()).isEqualTo(stable.takeSnapshot().checkpoint());
  }

  @Example
  void appliesNewBatchesAndAcceptsTheirExactRepetition() throws IOException {
    ShardCommand command =
        combineBatches(
            List.of(Batch.create(0, 1, 1, 2), Batch.create(1, 1, 1, 3), Batch.create(2, 1, 1, 0)),
            0);

    Registration first = apply(command);
    Registration second = apply(command);

    assertThat(first.outcome()).isEqualTo(Registration.Outcome.NEW);
    assertThat(second.outcome()).isEqualTo(Registration.Outcome.RETRY);
    assertThat(second.receipt()).isEqualTo(first.receipt());
    assertThat(stable.getState().getAdmittedCount()).isEqualTo(5);
  }

  @Example
  void leavesARefusedBatchToItsOwnCommand() throws IOException {
    Batch refused = Batch.create(0, 1, 1, 2);
    apply(
        new ShardCommand.Refuse(
            refused.toAttempt(), Refusal.Reason.CEILING, Map.of("m", 2), List.of()));

    assertThat(apply(combineBatches(List.of(refused), 0)).isAccepted()).isFalse();
    assertThat(apply(new ShardCommand.Register(refused.toAttempt())).outcome())
        .isEqualTo(Registration.Outcome.NEW);
  }

  @Example
  void keepsEachBatchsTimeOfArrival() throws IOException {
    List<Batch> batches =
        IntStream.range(0, 4).mapToObj(index -> Batch.create(index, 1, 1, 1)).toList();

    apply(new ShardCommand.DelayedAppend(500, combineBatches(batches, 6)));

    assertThat(LongStream.range(0, 4).map(stable.getState()::getArrivalTimeMs))
        .containsExactly(500L, 500L, 512L, 512L);
  }

  private static ShardCommand combineBatches(List<Batch> batches, int lagStepMs) {
    List<CombinedMember> members = new ArrayList<>();
    List<Message> messages = new ArrayList<>();
    for (Batch batch : batches) {
      members.add(
          new CombinedMember(
              batch.id(),
              batch.isHome() ? batch.toAttempt() : null,
              batch.isHome() ? Receipt.NONE : RECEIPT,
              batch.messages().size(),
              lagStepMs * members.size()));
      messages.addAll(batch.messages());
    }
    return new ShardCommand.CombinedAppend(members, encodeChunks(messages));
  }

  private static List<ShardBlock.Chunk> encodeChunks(List<Message> messages) {
    return messages.isEmpty() ? List.of() : ShardFixtures.encodeBlock(0, messages).chunks();
  }

  private void saveFirstPart(Batch batch) throws IOException {
    if (!batch.isHome() && batch.messages().size() > 1) {
      savePart(batch, RECEIPT, 0, 1);
    }
  }

  /** Saves a batch as the router does with separate commands. */
  private void saveSeparately(Batch batch, Set<Batch> acknowledged) throws IOException {
    Registration result =
        batch.isHome()
            ? apply(new ShardCommand.Register(batch.toAttempt()))
            : new Registration(Registration.Outcome.NEW, 0, 0, RECEIPT);
    Receipt receipt = result.receipt();
    if (result.isAccepted() && !batch.messages().isEmpty()) {
      result = savePart(batch, receipt, 0, batch.messages().size());
      if (result.outcome() == Registration.Outcome.PART_SKIPPED) {
        result = savePart(batch, receipt, result.savedCount(), batch.messages().size());
      }
    }
    if (result.isAccepted()) {
      acknowledged.add(batch);
    }
  }

  private Registration savePart(Batch batch, Receipt receipt, int first, int end)
      throws IOException {
    List<ShardBlock.Chunk> chunks = encodeChunks(batch.messages().subList(first, end));
    return apply(
        new ShardCommand.AppendPart(first, batch.messages().size(), batch.id(), chunks, receipt));
  }

  private Registration apply(ShardCommand command) throws IOException {
    clockMs++;
    LogEntry entry = new LogEntry(clockMs, clockMs, clockMs, SETTINGS, List.of(command));
    List<Registration> results = stable.apply(entry);
    assertThat(failing.apply(entry)).isEqualTo(results);
    return results.get(0);
  }
}
