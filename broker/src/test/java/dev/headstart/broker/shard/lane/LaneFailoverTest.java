package dev.headstart.broker.shard.lane;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.LaneDirectory;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.ShardFixtures;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.core.membership.LaneStatus;
import dev.headstart.core.record.ChunkReference;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The choices of one broker's writer and loader, in virtual time. Broker N leads lane N. */
class LaneFailoverTest implements LaneNetwork, LaneDirectory {
  private static final long TIMEOUT_MS = 3000;
  private static final long NEVER_MS = 1_000_000;
  private static final byte[] FRAME = {1, 2, 3};

  private final Set<Integer> otherZoneIds = new HashSet<>();
  private final SimulatedTime time = new SimulatedTime(1);
  private final SlowBrokers slowBrokers = new SlowBrokers(time::getNowNs);
  private final LaneMeters meters = LaneMeters.registerMeters(new SimpleMeterRegistry());
  private final LaneWriter writer =
      new LaneWriter(this, null, slowBrokers, meters, Duration.ofMillis(TIMEOUT_MS), time.random);
  private final ChunkLoader loader =
      new ChunkLoader(this, slowBrokers, meters, Duration.ofMillis(TIMEOUT_MS));
  private final ChunkReference reference = ChunkReference.describeFrame(1, 0, 1, FRAME);
  private final long[] delaysMs = {5, 5, 5};
  private final List<Integer> calledIds = new ArrayList<>();
  private final Map<Integer, byte[]> framesById =
      new HashMap<>(Map.of(0, FRAME, 1, FRAME, 2, FRAME));
  private boolean hasLeaders = true;

  /** {@code lane} is -1 for an inline chunk. */
  private record Outcome(int lane, long durationMs) {}

  @Test
  void movesWritesAwayFromASlowLaneAndBackAfterItRecovers() {
    assertThat(appendChunk().join()).isEqualTo(new Outcome(0, 5));

    delaysMs[0] = 500;
    assertThat(appendChunk().join())
        .matches(first -> first.lane() > 0 && first.durationMs() == 305);
    assertThat(appendChunk().join()).matches(next -> next.lane() > 0 && next.durationMs() == 5);

    delaysMs[0] = 5;
    time.runFor(NANOSECONDS.toMillis(SlowBrokers.PENALTY_NS));
    assertThat(appendChunk().join()).isEqualTo(new Outcome(0, 5));
  }

  @Test
  void storesOnlyOnceWhileEveryLaneIsSlowAndNeverInline() {
    Arrays.fill(delaysMs, 1000);
    assertThat(appendChunk().join()).isEqualTo(new Outcome(0, 1000));
    calledIds.clear();

    assertThat(appendChunk().join()).isEqualTo(new Outcome(0, 1000));
    assertThat(calledIds).containsExactly(0);

    Arrays.fill(delaysMs, NEVER_MS);
    assertThatThrownBy(appendChunk()::join).hasCauseInstanceOf(ShardUnavailableException.class);
  }

  @Test
  void writesInlineWhileNoLaneHasALeader() {
    hasLeaders = false;

    assertThat(appendChunk().join()).isEqualTo(new Outcome(-1, 0));
  }

  @Test
  void movesReadsAndScoringAwayFromASlowHolderAndBack() {
    framesById.remove(0);
    delaysMs[1] = NEVER_MS;
    assertThat(loader.listHolderIds(reference)).startsWith(1);

    CompletableFuture<Optional<byte[]>> load = loader.loadChunk(reference);
    time.runFor(210);

    assertThat(load.getNow(Optional.empty())).contains(FRAME);
    assertThat(calledIds).containsExactly(0, 1, 2);
    assertThat(loader.listHolderIds(reference)).endsWith(1);
    time.runFor(NANOSECONDS.toMillis(SlowBrokers.PENALTY_NS));
    assertThat(loader.listHolderIds(reference)).startsWith(1);
  }

  @Test
  void readsFromItsOwnZoneUnlessThatIsSlowButScoresAtTheWriter() {
    framesById.remove(0);
    otherZoneIds.add(1);
    assertThat(loader.listHolderIds(reference)).startsWith(1);
    CompletableFuture<Optional<byte[]>> load = loader.loadChunk(reference);
    time.runFor(20);
    assertThat(load.getNow(Optional.empty())).contains(FRAME);
    assertThat(calledIds).containsExactly(0, 2);

    delaysMs[2] = NEVER_MS;
    load = loader.loadChunk(reference);
    time.runFor(220);
    assertThat(load.getNow(Optional.empty())).contains(FRAME);
    assertThat(List.of(meters.sameZoneBytes().count(), meters.crossZoneBytes().count()))
        .containsExactly(3.0, 3.0);
  }

  @Test
  void failsRatherThanReportALossThatNoLeaderHasConfirmed() {
    framesById.clear();
    framesById.put(2, new byte[] {3, 2, 1});

    CompletableFuture<Optional<byte[]>> load = loader.loadChunk(reference);
    time.runFor(TIMEOUT_MS + 100);

    assertThatThrownBy(() -> load.getNow(null)).hasCauseInstanceOf(ShardUnavailableException.class);
  }

  /** Returns a completed future. */
  private CompletableFuture<Outcome> appendChunk() {
    long startMs = time.getNowMs();
    ShardBlock block =
        ShardFixtures.encodeBlock(0, ShardFixtures.createMessages(time.random, 3, 2));
    CompletableFuture<Outcome> outcome =
        writer
            .appendChunks(
                0,
                new ShardCommand.Append(new BatchId("p", 1, 0), block.chunks()),
                sent -> {
                  byte[] chunk = ((ShardCommand.Append) sent).chunks().get(0).compressedMessages();
                  int lane =
                      ChunkReference.findReference(chunk, 0).map(ChunkReference::lane).orElse(-1);
                  return completedFuture(new Registration(Registration.Outcome.NEW, lane));
                })
            .thenApply(
                result -> new Outcome((int) result.latestSequence(), time.getNowMs() - startMs));
    for (int step = 0; step < 2 * TIMEOUT_MS && !outcome.isDone(); step++) {
      time.runFor(1);
    }
    assertThat(outcome).isDone();
    return outcome;
  }

  private <T> CompletableFuture<T> answerLater(int brokerId, T answer) {
    calledIds.add(brokerId);
    CompletableFuture<T> result = new CompletableFuture<>();
    time.schedule(MILLISECONDS.toNanos(delaysMs[brokerId]), () -> result.complete(answer));
    return result;
  }

  @Override
  public CompletableFuture<Long> storeFrames(int brokerId, LaneMethods.StoreRequest request) {
    return answerLater(brokerId, 0L);
  }

  @Override
  public CompletableFuture<LaneMethods.FetchResponse> fetchFrames(
      int brokerId, LaneMethods.FetchRequest request) {
    return answerLater(
        brokerId,
        new LaneMethods.FetchResponse(
            List.of(Optional.ofNullable(framesById.get(brokerId))), /* isFinal= */ false));
  }

  @Override
  public long getTimeNs() {
    return time.getNowNs();
  }

  @Override
  public void schedule(long delayNs, Runnable task) {
    time.schedule(delayNs, task);
  }

  @Override
  public int getSelfId() {
    return 0;
  }

  @Override
  public boolean isReachable(int brokerId) {
    return true;
  }

  @Override
  public boolean sharesZone(int brokerId) {
    return !otherZoneIds.contains(brokerId);
  }

  @Override
  public LaneDirectory getDirectory() {
    return this;
  }

  @Override
  public Optional<Integer> findLeaderId(int lane) {
    return Optional.of(lane).filter(id -> hasLeaders);
  }

  @Override
  public List<Integer> getReplicaIds(int lane) {
    return List.of(0, 1, 2);
  }

  @Override
  public Map<Integer, LaneStatus> getStatuses() {
    return new TreeMap<>(Map.of(0, LaneStatus.ACTIVE, 1, LaneStatus.ACTIVE, 2, LaneStatus.ACTIVE));
  }

  @Override
  public OptionalLong findServingVersion() {
    return OptionalLong.of(0);
  }

  @Override
  public void advanceLane(int lane, LaneStatus status, long servingVersion) {
    throw new AssertionError("only a releaser changes a lane");
  }
}
