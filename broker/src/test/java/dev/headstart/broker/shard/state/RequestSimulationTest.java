package dev.headstart.broker.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.Receipt;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.Registration.Outcome;
import dev.headstart.broker.shard.RequestIds;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.ShardFixtures;
import dev.headstart.broker.shard.ShardFixtures.Message;
import dev.headstart.core.message.ShardHash;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends requests without a producer to two real shard states, in virtual time. Attempts overlap,
 * stop halfway, and go whole, in parts or combined. Commands are lost, repeated and delayed, some
 * beyond the window. Keys are used again, with the same and with other bodies, and one replica of
 * each shard loses power. {@code -Drequest.seeds} lengthens it.
 */
class RequestSimulationTest {
  private static final int SHARD_COUNT = 2;
  private static final int MESSAGES_PER_SHARD = 2;
  private static final long WINDOW_MS = 4000;
  private static final long STATE_RETENTION_MS = 8000;
  private static final long START_TIME_MS = 1_800_000_000_000L;

  /** Four resident rows, so that most lookups reach the archive. */
  private static final LogEntry.Settings SETTINGS =
      new LogEntry.Settings(
          1 << 30, STATE_RETENTION_MS, 4096, 1, 4, 0, WINDOW_MS, 12, SeriesSettings.DEFAULTS);

  private interface Task {
    void runTask() throws IOException;
  }

  private interface ResultHandler {
    void handleResult(Registration result) throws IOException;
  }

  private record Event(long timeMs, long sequence, Task task) {}

  /** A key's request between two expiries, or a request without a key, whose time is 0. */
  private record Use(BatchId request, long timeMs) {
    Use(BatchId request, Receipt receipt) {
      this(request, RequestIds.isKey(request.producer()) ? receipt.timeMs() : 0);
    }
  }

  @TempDir Path directory;

  private final Set<Outcome> seenOutcomes = EnumSet.noneOf(Outcome.class);
  private int reuseCount;

  @Test
  void savesEachUseOfAKeyAndEachOtherRequestOnce() throws IOException {
    for (int seed = 0; seed < Integer.getInteger("request.seeds", 12); seed++) {
      new Simulation(seed).runSimulation();
    }

    assertThat(seenOutcomes).containsAll(EnumSet.complementOf(EnumSet.of(Outcome.BELOW_FLOOR)));
    assertThat(reuseCount).isPositive();
  }

  private final class Simulation {
    private final int seed;
    private final Random random;
    private final List<TestReplica> leaders = new ArrayList<>();
    private final List<TestReplica> followers = new ArrayList<>();
    private final PriorityQueue<Event> events =
        new PriorityQueue<>(Comparator.comparingLong(Event::timeMs).thenComparing(Event::sequence));
    private final Map<String, Use> latestUsesByKey = new HashMap<>();
    private final Map<Use, int[]> savedCountsByUse = new HashMap<>();
    private final long[] slotSequences = new long[3];
    private long eventCount;
    private long nowMs;

    Simulation(int seed) throws IOException {
      this.seed = seed;
      random = new Random(new SplittableRandom(seed).nextLong());
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        leaders.add(new TestReplica(directory.resolve(seed + "-leader-" + shard), 1 << 30));
        followers.add(new TestReplica(directory.resolve(seed + "-follower-" + shard), 2048));
      }
    }

    void runSimulation() throws IOException {
      for (int step = 0; step < 400; step++) {
        scheduleTask(random.nextInt(40_000), this::startAttempts);
        scheduleTask(step % 20 == 0 ? random.nextInt(40_000) : -1, this::disturbFollower);
      }
      while (!events.isEmpty()) {
        Event event = events.remove();
        nowMs = event.timeMs;
        event.task.runTask();
      }
      nowMs += 2 * STATE_RETENTION_MS;
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        long count = leaders.get(shard).getState().getAdmittedCount();
        commitCommand(shard, new ShardCommand.Scores(0, new float[(int) count]));
        assertThat(followers.get(shard).readOutput(0, 1 << 20))
            .isEqualTo(leaders.get(shard).readOutput(0, 1 << 20));
        assertThat(followers.get(shard).takeSnapshot().checkpoint())
            .isEqualTo(leaders.get(shard).takeSnapshot().checkpoint());
        ProducerState producers = leaders.get(shard).getState().getProducers();
        assertThat(producers.getRegisteredBatches().getProducerCount()).isZero();
        assertThat(producers.getAppendedBatches().getProducerCount()).isZero();
        assertThat(producers.getRequests().getLargestKeyCount()).isZero();
      }
    }

    private void scheduleTask(long delayMs, Task task) {
      if (delayMs >= 0) {
        events.add(new Event(nowMs + delayMs, eventCount++, task));
      }
    }

    private void disturbFollower() throws IOException {
      TestReplica follower = followers.get(random.nextInt(SHARD_COUNT));
      if (random.nextBoolean()) {
        follower.takeSnapshot();
      } else {
        follower.simulatePowerLoss(random);
      }
    }

    private BatchId drawRequest() {
      if (random.nextInt(4) == 0) {
        int slot = random.nextInt(slotSequences.length);
        return new BatchId(RequestIds.formatSlotId(1, slot), ++slotSequences[slot], 0);
      }
      // Low keys recur within the window, and high ones after it.
      String key = "k" + random.nextInt(1 << random.nextInt(9));
      return new BatchId(
          RequestIds.formatKeyId(random.nextInt(4) == 0 ? "sky" : null, key),
          0,
          random.nextInt(8) == 0 ? 2 : 1);
    }

    private void startAttempts() {
      List<BatchId> requests = List.of(drawRequest(), drawRequest());
      int homeShard = getHomeShard(requests.get(0));
      if (homeShard != getHomeShard(requests.get(1))) {
        requests.forEach(this::sendSeparately);
        return;
      }
      List<CombinedMember> members =
          requests.stream()
              .map(
                  id ->
                      new CombinedMember(
                          id, new BatchAttempt(id, 0), Receipt.NONE, MESSAGES_PER_SHARD, 0))
              .toList();
      sendCommand(
          homeShard,
          new ShardCommand.CombinedAppend(members, createChunks(0, 2 * MESSAGES_PER_SHARD)),
          result ->
              requests.forEach(
                  id -> {
                    if (result.isAccepted()) {
                      appendBlock(id, result.receipt(), 1 - homeShard, 0, true);
                    } else {
                      sendSeparately(id);
                    }
                  }));
    }

    private void sendSeparately(BatchId id) {
      BatchAttempt attempt = new BatchAttempt(id, 0);
      int homeShard = getHomeShard(id);
      boolean includesBlock = random.nextBoolean();
      sendCommand(
          homeShard,
          includesBlock
              ? new ShardCommand.RegisterAndAppend(attempt, createChunks(0, MESSAGES_PER_SHARD))
              : new ShardCommand.Register(attempt),
          result -> {
            if (result.isAccepted()) {
              appendBlock(
                  id,
                  result.receipt(),
                  includesBlock ? 1 - homeShard : homeShard,
                  0,
                  includesBlock);
            }
          });
    }

    /** Acknowledges the request once the last shard has its block. */
    private void appendBlock(
        BatchId id, Receipt receipt, int shard, int firstIndex, boolean isLast) {
      int endIndex = random.nextBoolean() ? MESSAGES_PER_SHARD : firstIndex + 1;
      sendCommand(
          shard,
          new ShardCommand.AppendPart(
              firstIndex, MESSAGES_PER_SHARD, id, createChunks(firstIndex, endIndex), receipt),
          result -> {
            if (result.outcome() == Outcome.INCOMPLETE
                || result.outcome() == Outcome.PART_SKIPPED) {
              appendBlock(id, receipt, shard, result.savedCount(), isLast);
            } else if (result.isAccepted() && !isLast) {
              appendBlock(id, receipt, 1 - shard, 0, true);
            } else if (result.isAccepted()) {
              checkAcknowledgement(new Use(id, receipt));
            } else if (RequestIds.isKey(id.producer())) {
              assertThat(START_TIME_MS + nowMs - receipt.timeMs())
                  .as("seed %d: the age of a use that fails", seed)
                  .isGreaterThanOrEqualTo(WINDOW_MS);
            }
          });
    }

    /** An attempt that has outlasted its key may have been completed by the key's next use. */
    private void checkAcknowledgement(Use use) {
      if (use.timeMs == 0 || use.equals(latestUsesByKey.get(use.request.producer()))) {
        assertThat(savedCountsByUse.get(use))
            .as("seed %d: the messages of the acknowledged %s", seed, use)
            .containsOnly(MESSAGES_PER_SHARD);
      }
    }

    /**
     * A broker repeats a registration for less than the state retention, and an append for any
     * time.
     */
    private void sendCommand(int shard, ShardCommand command, ResultHandler handler) {
      long maxDelayMs =
          command instanceof ShardCommand.AppendPart
              ? 3 * STATE_RETENTION_MS
              : STATE_RETENTION_MS / 3;
      for (int copy = random.nextInt(12) == 0 ? 1 : 0;
          copy < (random.nextInt(5) == 0 ? 2 : 1);
          copy++) {
        scheduleTask(
            random.nextLong(random.nextInt(8) == 0 ? maxDelayMs : 30),
            () -> handler.handleResult(commitCommand(shard, command)));
      }
    }

    private Registration commitCommand(int shard, ShardCommand command) throws IOException {
      LogEntry entry =
          new LogEntry(nowMs, nowMs, START_TIME_MS + nowMs, SETTINGS, List.of(command));
      ShardState state = leaders.get(shard).getState();
      long previousCount = state.getAdmittedCount();
      Registration result = leaders.get(shard).apply(entry).get(0);
      assertThat(followers.get(shard).apply(entry)).containsExactly(result);
      seenOutcomes.add(result.outcome());
      int addedCount = (int) (state.getAdmittedCount() - previousCount);
      if (command instanceof ShardCommand.Register register) {
        checkRegistration(register.attempt().id(), result);
      } else if (command instanceof ShardCommand.RegisterAndAppend both) {
        checkRegistration(both.attempt().id(), result);
        countMessages(new Use(both.attempt().id(), result.receipt()), shard, addedCount);
      } else if (command instanceof ShardCommand.AppendPart part) {
        countMessages(new Use(part.batch(), part.receipt()), shard, addedCount);
      } else if (command instanceof ShardCommand.CombinedAppend combined) {
        for (CombinedMember member : combined.members()) {
          learnRegistration(member.batch(), state);
          countMessages(new Use(member.batch(), result.receipt()), shard, addedCount / 2);
        }
      }
      return result;
    }

    /** A combined command that is not applied may still register a member, and does not say so. */
    private void learnRegistration(BatchId id, ShardState state) throws IOException {
      if (RequestIds.isKey(id.producer())
          && findLiveUse(id) == null
          && state.getProducers().getRequests().isRegistered(id)) {
        recordUse(id);
      }
    }

    private Use findLiveUse(BatchId id) {
      Use use = latestUsesByKey.get(id.producer());
      return use != null && START_TIME_MS + nowMs - use.timeMs < WINDOW_MS ? use : null;
    }

    private void recordUse(BatchId id) {
      reuseCount +=
          latestUsesByKey.put(id.producer(), new Use(id, START_TIME_MS + nowMs)) == null ? 0 : 1;
    }

    private void checkRegistration(BatchId id, Registration result) {
      Use use = findLiveUse(id);
      List<Outcome> expected;
      if (!RequestIds.isKey(id.producer())) {
        expected = List.of(Outcome.NEW, Outcome.RETRY, Outcome.CONFLICT, Outcome.INCOMPLETE);
      } else if (use == null) {
        expected = List.of(Outcome.NEW, Outcome.PRODUCER_LIMIT);
        if (result.isAccepted()) {
          recordUse(id);
        }
      } else {
        expected =
            use.request.equals(id)
                ? List.of(Outcome.RETRY, Outcome.INCOMPLETE)
                : List.of(Outcome.CONFLICT);
      }
      assertThat(result.outcome()).as("seed %d: %s at %d ms", seed, id, nowMs).isIn(expected);
    }

    private void countMessages(Use use, int shard, int addedCount) {
      int[] savedCounts = savedCountsByUse.computeIfAbsent(use, unused -> new int[SHARD_COUNT]);
      savedCounts[shard] += addedCount;
      assertThat(savedCounts[shard])
          .as("seed %d: the messages of %s on shard %d", seed, use, shard)
          .isLessThanOrEqualTo(MESSAGES_PER_SHARD);
    }
  }

  private static int getHomeShard(BatchId id) {
    return ShardHash.getHomeShard(id.producer(), SHARD_COUNT);
  }

  private static List<ShardBlock.Chunk> createChunks(int firstIndex, int endIndex) {
    return ShardFixtures.encodeBlock(
            0,
            IntStream.range(firstIndex, endIndex)
                .mapToObj(index -> new Message("m", null, "text " + index))
                .toList())
        .chunks();
  }
}
