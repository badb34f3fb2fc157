package dev.headstart.broker.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.ShardFixtures;
import dev.headstart.broker.shard.ShardModel;
import dev.headstart.core.record.SegmentRecord;
import dev.headstart.replication.StateSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A shard with 1,000 Zipf matches of 27 players. */
class ManyKeysTest {
  private static final long DAY_MS = 86_400_000;
  private static final int BATCH_SIZE = 2000;

  @TempDir private Path directory;
  private final Random random = new Random(1);
  private final ShardModel model = new ShardModel();
  private long retentionMs = DAY_MS;
  private long clockMs;
  private long admittedCount;
  private long scoredCount;

  /** The checksums are those that the key table of objects gave, before ids replaced it. */
  @ParameterizedTest
  @CsvSource({
    "3, 86400000, 3183731679",
    "4, 86400000, 3690408868",
    "5, 86400000, 3690408868",
    "5, 300, 1962608449"
  })
  void releasedEntriesGiveTheReleasedScoreAndSeriesFiles(
      int version, long retentionMs, long expectedChecksum) throws IOException {
    this.retentionMs = retentionMs;
    TestReplica replica = new TestReplica(directory, 1 << 20);
    for (int step = 0; step < 40; step++) {
      replica.apply(createEntry(version, 130));
      if (step % 7 == 0) {
        replica.takeSnapshot();
        replica.restart();
      }
    }
    replica.takeSnapshot();

    CRC32C checksum = new CRC32C();
    for (Path file : ShardFixtures.listFiles(directory)) {
      if (file.toString().endsWith(".scores") || file.toString().endsWith(".series")) {
        checksum.update(Files.readAllBytes(file));
      }
    }
    assertThat(checksum.getValue()).isEqualTo(expectedChecksum);
  }

  @Test
  void outputFollowsTheModelAcrossAnUpgradeAndRestarts() throws IOException {
    TestReplica replica = new TestReplica(directory, 1 << 20);
    for (int step = 0; step < 20; step++) {
      replica.apply(createEntry(step < 9 ? 5 : LogEntry.FORMAT_VERSION, 300));
      if (step % 4 == 0) {
        replica.takeSnapshot();
      } else if (step % 4 == 2) {
        replica.simulatePowerLoss(random);
      }
    }
    assertThat(replica.readOutput(0, 1 << 16)).isEqualTo(model.getOutputs());
  }

  /** Ids differ after a restart, and expiry frees some while the open second still has them. */
  @Test
  void checkpointsDependOnNeitherKeyIdsNorLaterEntries(@TempDir Path otherDirectory)
      throws IOException {
    retentionMs = 200;
    TestReplica running = new TestReplica(directory, 1 << 20);
    TestReplica restarted = new TestReplica(otherDirectory, 1 << 20);
    Supplier<StateSnapshot> captured = running.getState().captureSnapshot();
    byte[] expected = restarted.takeSnapshot().checkpoint();
    for (int step = 0; step < 30; step++) {
      LogEntry entry = createEntry(LogEntry.FORMAT_VERSION, 110);
      running.apply(entry);
      assertThat(captured.get().checkpoint()).isEqualTo(expected);
      captured = running.getState().captureSnapshot();
      restarted.restart();
      restarted.apply(entry);
      expected = restarted.takeSnapshot().checkpoint();
    }
    KeyTable keys = running.getState().getKeys();
    assertThat(keys.getKeyCount())
        .isBetween(1, 5 * BATCH_SIZE)
        .isEqualTo(keys.listMatches().stream().mapToInt(keys::countKeys).sum());
  }

  @Test
  void scoresAndSeriesTakeFewBytesAt40000MessagesPerSecond() throws IOException {
    TestReplica replica = new TestReplica(directory, 1 << 20);
    for (int step = 0; step < 61; step++) {
      replica.apply(createEntry(LogEntry.FORMAT_VERSION, 50));
    }
    ShardState state = replica.getState();
    long totalBytes = state.getLogs().stream().mapToLong(log -> log.getLengthBytes()).sum();
    double scoreBytes = (double) state.getScoreLog().getLengthBytes();
    double seriesBytes = totalBytes - scoreBytes - state.getMessageLog().getLengthBytes();

    assertThat(scoreBytes / scoredCount).isLessThan(12);
    assertThat(seriesBytes / scoredCount).isLessThan(4);
  }

  private LogEntry createEntry(int version, long elapsedMs) {
    clockMs += elapsedMs;
    List<ShardFixtures.Message> batch = new ArrayList<>();
    while (batch.size() < BATCH_SIZE) {
      int player = random.nextInt(27);
      batch.add(
          new ShardFixtures.Message(
              "m" + (int) StrictMath.pow(1000, random.nextDouble()),
              player == 0 ? null : "p" + player,
              "goal"));
    }
    BatchId id = new BatchId("p", clockMs, 0);
    model.append(id, batch);
    admittedCount += BATCH_SIZE;
    float[] scores = new float[(int) (admittedCount - scoredCount) - random.nextInt(500)];
    for (int index = 0; index < scores.length; index++) {
      scores[index] = random.nextInt(50) == 0 ? Float.NaN : 2 * random.nextFloat() - 1;
      model.addScore(scoredCount + index, scores[index]);
    }
    List<ShardCommand> commands =
        List.of(
            new ShardCommand.Append(id, ShardFixtures.encodeBlock(0, batch).chunks()),
            new ShardCommand.Scores(scoredCount, scores));
    scoredCount += scores.length;
    return new LogEntry(
        version,
        clockMs,
        clockMs,
        0,
        version < 4 ? SegmentRecord.NO_TIME : 1_800_000_000_000L + clockMs,
        new LogEntry.Settings(retentionMs, 0, 1 << 20, 100, 100, DAY_MS),
        commands);
  }
}
