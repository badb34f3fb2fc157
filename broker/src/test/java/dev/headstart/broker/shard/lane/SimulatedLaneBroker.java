package dev.headstart.broker.shard.lane;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.headstart.broker.shard.LaneBounds;
import dev.headstart.broker.shard.LaneDirectory;
import dev.headstart.broker.shard.OffsetRange;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.core.membership.LaneStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * One broker: the real writer, loader and resolver, with a stale view and an unreliable network.
 */
final class SimulatedLaneBroker implements LaneNetwork, LaneDirectory, ReferringShards {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  final LaneWriter writer;
  final ChunkLoader loader;
  final ChunkResolver resolver;

  private final int id;
  private final LaneSimulation simulation;
  private final SimulatedTime time;
  private final Map<Integer, LaneStatus> statuses = new TreeMap<>();
  private final Map<Integer, Integer> leaderIds = new HashMap<>();
  private long pausedUntilNs;

  SimulatedLaneBroker(int id, LaneSimulation simulation) {
    this.id = id;
    this.simulation = simulation;
    time = simulation.time;
    SlowBrokers slowBrokers = new SlowBrokers(time::getNowNs);
    writer = new LaneWriter(this, this, slowBrokers, simulation.meters, TIMEOUT, time.random);
    loader = new ChunkLoader(this, slowBrokers, simulation.meters, TIMEOUT);
    resolver = new ChunkResolver(loader, this, simulation.meters, time.random.nextInt(4096));
    time.repeatTask(300, () -> schedule(0, this::refreshView));
  }

  void pauseFor(long durationMs) {
    pausedUntilNs = time.getNowNs() + MILLISECONDS.toNanos(durationMs);
  }

  /** The command can commit long after the call has failed, and more than once. */
  CompletableFuture<Registration> submitCommand(int shard, ShardCommand command) {
    if (time.drawFault(20)) {
      var unused = submitCommand(shard, command);
    }
    return call(time::schedule, () -> simulation.shards.get(shard).submitCommand(command));
  }

  @Override
  public long getTimeNs() {
    return time.getNowNs();
  }

  @Override
  public void schedule(long delayNs, Runnable task) {
    time.schedule(
        delayNs,
        () -> {
          if (time.getNowNs() < pausedUntilNs) {
            schedule(pausedUntilNs - time.getNowNs() + time.random.nextInt(1000), task);
          } else {
            task.run();
          }
        });
  }

  @Override
  public int getSelfId() {
    return id;
  }

  @Override
  public boolean isReachable(int brokerId) {
    return simulation.brokers.get(brokerId).pausedUntilNs <= time.getNowNs();
  }

  @Override
  public boolean sharesZone(int brokerId) {
    return brokerId % 3 == getSelfId() % 3;
  }

  @Override
  public LaneDirectory getDirectory() {
    return this;
  }

  @Override
  public Optional<Integer> findLeaderId(int lane) {
    return Optional.ofNullable(leaderIds.get(lane));
  }

  @Override
  public List<Integer> getReplicaIds(int lane) {
    return statuses.containsKey(lane) ? simulation.lanes.get(lane).replicaIds : List.of();
  }

  @Override
  public CompletableFuture<Long> storeFrames(int brokerId, LaneMethods.StoreRequest request) {
    LaneMethods.StoreRequest sent = LaneMethods.StoreRequest.decode(request.encode());
    return callReplica(brokerId, sent.lane(), server -> server.storeFrames(sent));
  }

  @Override
  public CompletableFuture<LaneMethods.FetchResponse> fetchFrames(
      int brokerId, LaneMethods.FetchRequest request) {
    LaneMethods.FetchRequest sent = LaneMethods.FetchRequest.decode(request.encode());
    return callReplica(brokerId, sent.getLane(), server -> server.fetchFrames(sent))
        .thenApply(response -> LaneMethods.FetchResponse.decode(response.encode()));
  }

  @Override
  public Map<Integer, LaneStatus> getStatuses() {
    return statuses;
  }

  @Override
  public OptionalLong findServingVersion() {
    return OptionalLong.of(0);
  }

  @Override
  public void advanceLane(int lane, LaneStatus status, long servingVersion) {
    simulation.lanes.get(lane).advanceStatus(status);
  }

  @Override
  public int getShardCount() {
    return simulation.bug == PlantedLaneBug.ASKS_ONE_SHARD ? 1 : simulation.shards.size();
  }

  @Override
  public CompletableFuture<LaneBounds> raiseFloor(int shard, ShardCommand.RaiseFloor command) {
    CompletableFuture<LaneBounds> bounds =
        call(time::schedule, () -> simulation.shards.get(shard).raiseFloor(command));
    LaneBounds assumed = new LaneBounds(command.floor(), command.floor());
    return switch (simulation.bug) {
      case RELEASES_FOR_A_SILENT_SHARD -> bounds.exceptionally(failure -> assumed);
      case RELEASES_THE_FLOOR ->
          bounds.thenApply(actual -> new LaneBounds(actual.floor(), actual.floor()));
      default -> bounds;
    };
  }

  @Override
  public CompletableFuture<OffsetRange> getOffsets(int shard) {
    return simulation.bug == PlantedLaneBug.CONFUSES_EXPIRY_WITH_LOSS
        ? completedFuture(new OffsetRange(0, Long.MAX_VALUE))
        : call(
            time::schedule,
            () -> completedFuture(simulation.shards.get(shard).getLeader().getOffsets()));
  }

  private void refreshView() {
    for (SimulatedLane lane : simulation.lanes) {
      statuses.put(lane.id, lane.getStatus());
      leaderIds.put(lane.id, lane.getLeaderId());
    }
  }

  private <T> CompletableFuture<T> callReplica(
      int brokerId, int lane, Function<LaneServer, CompletableFuture<T>> handler) {
    return call(
        simulation.brokers.get(brokerId)::schedule,
        () ->
            simulation
                .lanes
                .get(lane)
                .findServer(brokerId)
                .map(handler)
                .orElseGet(() -> failedFuture(new IOException("no replica"))));
  }

  private <T> CompletableFuture<T> call(
      BiConsumer<Long, Runnable> receiver, Supplier<CompletableFuture<T>> handler) {
    CompletableFuture<T> result = new CompletableFuture<>();
    schedule(TIMEOUT.toNanos(), () -> result.completeExceptionally(new TimeoutException()));
    receiver.accept(
        time.drawDelayNs(),
        () -> {
          var unused =
              handler
                  .get()
                  .whenComplete(
                      (response, failure) ->
                          schedule(
                              time.drawDelayNs(),
                              () -> {
                                if (failure == null) {
                                  result.complete(response);
                                } else {
                                  result.completeExceptionally(failure);
                                }
                              }));
        });
    return result;
  }
}
