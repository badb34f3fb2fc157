package dev.headstart.replication.ratis;

import static dev.headstart.replication.ratis.RaftTestGroup.VOTER_IDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.replication.ReplicaMessage;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Pauses replication threads at random points while delayed links cause elections under load. The
 * seed fixes the faults, but not the scheduler. {@code -Dheadstart.pause.seeds} runs more seeds.
 */
@Tag("long")
class RandomPauseTest extends RaftTestBase {
  private static final int ROUND_COUNT = 12;
  private static final int TIMEOUT_MS = (int) RaftTestGroup.ELECTION_TIMEOUT.toMillis();
  private static final List<String> THREAD_NAMES =
      List.of(
          "-follow",
          "-heartbeat",
          "-submit",
          "LeaderElection",
          "FollowerState",
          "LeaderState",
          "LogWorker",
          "LogAppender",
          "StateMachineUpdater");

  /** Half of the pauses precede a change of the log. The empty string matches every point. */
  private static final List<String> LOCATIONS =
      List.of("write lock", "write lock", "read lock", "");

  /** Stops the thread that reaches the {@code pointCount}-th matching point. */
  private record Pause(String threadName, String location, AtomicLong pointCount, int durationMs) {
    static Pause createRandom(String threadName, Random random) {
      String location = LOCATIONS.get(random.nextInt(LOCATIONS.size()));
      int pointCount = location.equals("write lock") ? 1 : 1 + random.nextInt(16);
      return new Pause(
          threadName,
          location,
          new AtomicLong(pointCount),
          random.nextInt(3 * TIMEOUT_MS, 5 * TIMEOUT_MS));
    }
  }

  private final Set<String> acknowledged = ConcurrentHashMap.newKeySet();
  private volatile List<Pause> pauses = List.of();

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("headstart.pause.seeds", 4));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void everyReplicaAppliesEveryAcknowledgedValueOnce(long seed) throws Exception {
    Random random = new Random(seed);
    group.startVoters();
    group.points.addListener(this::pauseIfDue);
    for (int round = 0; round < ROUND_COUNT; round++) {
      group.commitValue("last");
      injectFaults(random, group.awaitLeader());
      for (int step = 0; step < 60; step++) {
        for (int id : VOTER_IDS) {
          String value = round + "/" + step + "/" + id;
          var unused =
              group
                  .appendValue(id, value)
                  .thenApply(isCommitted -> isCommitted && acknowledged.add(value));
        }
        MILLISECONDS.sleep(TIMEOUT_MS / 10);
      }
      pauses = List.of();
      group.network.deliverOnly(packet -> true);
      for (int id : VOTER_IDS) {
        if (group.getNode(id).getFailure().isPresent()) {
          group.getNode(id).close();
          group.startNode(id, RaftTestGroup.ELECTION_TIMEOUT);
        }
      }
    }

    List<String> applied = group.awaitConvergence();
    assertThat(acknowledged)
        .isNotEmpty()
        .filteredOn(value -> !applied.contains(value))
        .as("lost values")
        .isEmpty();
    assertThat(applied).filteredOn(value -> !value.equals("last")).doesNotHaveDuplicates();
    assertThat(group.getNode(0).getTerm()).as("the faults caused elections").isGreaterThan(2);
  }

  /** Delays the requests from and to the leader, and sometimes its successor's, but no reply. */
  private void injectFaults(Random random, int leaderId) {
    pauses =
        THREAD_NAMES.stream()
            .filter(name -> name.equals("-follow") || random.nextInt(5) == 0)
            .map(name -> Pause.createRandom(name, random))
            .toList();
    int lastReachableId = (leaderId + 1 + random.nextInt(2)) % 3;
    AtomicLong remainingAppendCount = new AtomicLong(random.nextInt(4) > 0 ? 1 : random.nextInt(8));
    boolean delaysSuccessor = random.nextInt(4) > 0;
    CompletableFuture<?> healed =
        new CompletableFuture<>().completeOnTimeout(true, 6L * TIMEOUT_MS, MILLISECONDS);
    group.network.setDelivery(
        packet -> {
          if (packet.isReply()) {
            return CompletableFuture.allOf();
          }
          boolean isDelayed =
              packet.fromId() == leaderId
                  ? packet.toId() != lastReachableId
                      || remainingAppendCount.getAndAdd(hasEntries(packet) ? -1 : 0) <= 0
                  : packet.toId() == leaderId
                      || (delaysSuccessor && packet.type() == ReplicaMessage.APPEND_SHARD);
          return isDelayed ? healed : CompletableFuture.allOf();
        });
  }

  private static boolean hasEntries(InMemoryNetwork.Packet packet) {
    return packet.type() == ReplicaMessage.APPEND_SHARD
        && RatisTypes.parseMessage(AppendEntriesRequestProto.parser(), packet.payload())
                .getEntriesCount()
            > 0;
  }

  private void pauseIfDue(String point) {
    for (Pause pause : pauses) {
      if (point.contains(pause.threadName())
          && point.endsWith(pause.location())
          && pause.pointCount().decrementAndGet() == 0) {
        new CompletableFuture<>().completeOnTimeout(true, pause.durationMs(), MILLISECONDS).join();
      }
    }
  }
}
