package dev.headstart.broker.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.OffsetRange;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.ShardFixtures;
import dev.headstart.broker.shard.ShardModel;
import dev.headstart.core.io.FileTrees;
import dev.headstart.replication.StateSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.lifecycle.AfterTry;
import net.jqwik.api.lifecycle.BeforeTry;

/**
 * Applies one random log to a replica that never fails and to one with a tiny cache that takes
 * snapshots and loses power. Both must agree with {@link ShardModel}, and with each other byte for
 * byte.
 */
class ShardStateModelTest {
  private static final long RETENTION_MS = 4000;
  private static final LogEntry.Settings SETTINGS =
      new LogEntry.Settings(RETENTION_MS, Long.MAX_VALUE / 2, 4096, 100, 100, 0);

  private record Batch(BatchId id, List<ShardFixtures.Message> messages) {}

  private Path directory;

  @BeforeTry
  void createDirectory() throws IOException {
    directory = Files.createTempDirectory("shard-model");
  }

  @AfterTry
  void deleteDirectory() throws IOException {
    FileTrees.deleteRecursively(directory);
  }

  @Property(seed = "20270108", tries = 100, shrinking = ShrinkingMode.OFF)
  void outputFollowsTheModelThroughRetriesSnapshotsAndPowerLoss(@ForAll long seed)
      throws IOException {
    Random random = new Random(seed);
    ShardModel model = new ShardModel();
    TestReplica stable = new TestReplica(directory.resolve("stable"), 1 << 30);
    TestReplica failing = new TestReplica(directory.resolve("failing"), 2048);
    List<Batch> sentBatches = new ArrayList<>();
    NavigableMap<Long, Integer> scoredCountByClockMs = new TreeMap<>(Map.of(Long.MIN_VALUE, 0));
    long clockMs = 0;
    for (int step = 0; step < 80; step++) {
      long entryClockMs = clockMs + random.nextInt(-50, 300);
      clockMs = Math.max(clockMs, entryClockMs);
      List<ShardCommand> commands = new ArrayList<>();
      List<Registration.Outcome> expectedOutcomes = new ArrayList<>();
      for (int i = random.nextInt(4); i > 0; i--) {
        Batch batch = chooseBatch(random, sentBatches);
        commands.add(
            new ShardCommand.Append(
                batch.id(), ShardFixtures.encodeBlock(0, batch.messages()).chunks()));
        expectedOutcomes.add(model.append(batch.id(), batch.messages()));
      }
      commands.add(chooseScores(random, model));
      scoredCountByClockMs.put(clockMs, model.getOutputs().size());

      LogEntry entry = new LogEntry(entryClockMs, entryClockMs, entryClockMs, SETTINGS, commands);
      List<Registration> results = stable.apply(entry);
      assertThat(failing.apply(entry)).isEqualTo(results);
      assertThat(results.subList(0, expectedOutcomes.size()))
          .map(Registration::outcome)
          .isEqualTo(expectedOutcomes);
      switch (random.nextInt(8)) {
        case 0 -> failing.takeSnapshot();
        case 1 -> failing.simulatePowerLoss(random);
        case 2, 3, 4 -> failing.writePending();
        case 5 -> assertOutput(failing, model, random);
        default -> {}
      }
      OffsetRange range = failing.getState().getOffsets();
      assertThat(range).isEqualTo(stable.getState().getOffsets());
      assertThat((int) range.earliest())
          .isBetween(
              scoredCountByClockMs.floorEntry(clockMs - RETENTION_MS * 9 / 8).getValue(),
              scoredCountByClockMs.floorEntry(clockMs - RETENTION_MS).getValue());
    }
    assertOutput(stable, model, random);
    assertOutput(failing, model, random);
    assertIdenticalSnapshots(stable.takeSnapshot(), failing.takeSnapshot());
  }

  /** Returns a new batch, a retry, a delayed attempt of an old batch, or a reused sequence. */
  private static Batch chooseBatch(Random random, List<Batch> sentBatches) {
    int choice = sentBatches.isEmpty() ? 0 : random.nextInt(10);
    if (choice >= 6) {
      Batch earlier = sentBatches.get(Math.max(0, sentBatches.size() - 1 - random.nextInt(6)));
      return choice < 9
          ? earlier
          : new Batch(
              new BatchId(earlier.id().producer(), earlier.id().sequence(), random.nextLong()),
              ShardFixtures.createMessages(random, 2, 4));
    }
    Batch batch =
        new Batch(
            new BatchId("producer-" + random.nextInt(4), sentBatches.size(), random.nextLong()),
            random.nextInt(300) == 0
                ? ShardFixtures.createMessages(random, 10_000, random.nextBoolean() ? 4 : 1000)
                : ShardFixtures.createMessages(random, 1 + random.nextInt(30), 4));
    sentBatches.add(batch);
    return batch;
  }

  /** Returns scores that extend, overlap, repeat or skip past the scored prefix. */
  private static ShardCommand.Scores chooseScores(Random random, ShardModel model) {
    int admittedCount = model.getMessages().size();
    int shift = random.nextBoolean() ? 0 : random.nextInt(-20, 10);
    int firstOffset = Math.max(0, Math.min(admittedCount, model.getOutputs().size() + shift));
    float[] scores = new float[random.nextInt(admittedCount - firstOffset + 1)];
    for (int i = 0; i < scores.length; i++) {
      scores[i] = random.nextInt(10) == 0 ? Float.NaN : random.nextFloat(-1, 1);
      model.addScore((long) firstOffset + i, scores[i]);
    }
    return new ShardCommand.Scores(firstOffset, scores);
  }

  private static void assertOutput(TestReplica replica, ShardModel model, Random random)
      throws IOException {
    OffsetRange range = replica.getState().getOffsets();
    int offset = (int) random.nextLong(range.earliest(), range.end() + 1);
    assertThat(replica.readOutput(offset, 1 << random.nextInt(20)))
        .isEqualTo(model.getOutputs().subList(offset, model.getOutputs().size()));
  }

  private void assertIdenticalSnapshots(StateSnapshot expected, StateSnapshot actual)
      throws IOException {
    assertThat(actual.checkpoint()).isEqualTo(expected.checkpoint());
    assertThat(actual.files()).isEqualTo(expected.files());
    List<Path> stableFiles = ShardFixtures.listFiles(directory.resolve("stable"));
    assertThat(stableFiles)
        .hasSameSizeAs(expected.files())
        .hasSameSizeAs(ShardFixtures.listFiles(directory.resolve("failing")));
    for (Path file : stableFiles) {
      assertThat(Files.mismatch(file, directory.resolve("failing").resolve(file.getFileName())))
          .as("first difference in %s", file)
          .isEqualTo(-1);
    }
  }
}
