package dev.headstart.broker.shard.lane;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.headstart.broker.rpc.PeerRpc;
import dev.headstart.broker.shard.LaneDirectory;
import dev.headstart.core.task.LoopGuard;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.Replication;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The {@link LaneNetwork} of a running broker. */
record RpcLaneNetwork(
    PeerRpc rpc, Replication replication, LaneDirectory directory, Duration timeout)
    implements LaneNetwork {
  @Override
  public long getTimeNs() {
    return System.nanoTime();
  }

  @Override
  public void schedule(long delayNs, Runnable task) {
    CompletableFuture.delayedExecutor(delayNs, NANOSECONDS, LoopGuard::runGuarded).execute(task);
  }

  @Override
  public int getSelfId() {
    return rpc.getAddress().id();
  }

  @Override
  public boolean isReachable(int brokerId) {
    return replication.isReachable(brokerId);
  }

  @Override
  public boolean sharesZone(int brokerId) {
    return replication
        .findZone(getSelfId())
        .flatMap(own -> replication.findZone(brokerId).map(own::equals))
        .orElse(true);
  }

  @Override
  public LaneDirectory getDirectory() {
    return directory;
  }

  @Override
  public Optional<Integer> findLeaderId(int lane) {
    return replication.getLeaderId(GroupId.ofLane(lane));
  }

  @Override
  public List<Integer> getReplicaIds(int lane) {
    return replication.getReplicaIds(GroupId.ofLane(lane));
  }

  @Override
  public CompletableFuture<Long> storeFrames(int brokerId, LaneMethods.StoreRequest request) {
    return rpc.call(brokerId, LaneMethods.STORE_FRAMES, request, timeout);
  }

  @Override
  public CompletableFuture<LaneMethods.FetchResponse> fetchFrames(
      int brokerId, LaneMethods.FetchRequest request) {
    return rpc.call(brokerId, LaneMethods.FETCH_FRAMES, request, timeout);
  }
}
