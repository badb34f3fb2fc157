package dev.headstart.broker.shard.lane;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.broker.shard.replica.SegmentMaintainer;
import dev.headstart.broker.shard.state.FileRepairer;
import dev.headstart.replication.ReplicatedGroup;
import dev.headstart.replication.ReplicatedStateMachine;
import dev.headstart.replication.StateSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One open replica of a lane: its {@link LaneServer}, and the thread that writes its files. */
final class LaneReplica implements ReplicatedStateMachine {
  private final ReplicatedGroup group;
  private final LaneState state;
  private final LaneServer server;
  private final SegmentMaintainer maintainer;
  private final Consumer<LaneReplica> closeListener;
  private volatile boolean isClosed;

  LaneReplica(
      ReplicatedGroup group,
      LaneState state,
      LaneServer.Dependencies dependencies,
      Consumer<LaneReplica> closeListener) {
    this.group = group;
    this.state = state;
    this.closeListener = closeListener;
    FileRepairer repairer = new FileRepairer(this::repairFile);
    server = new LaneServer(group, state, repairer, dependencies);
    maintainer = new SegmentMaintainer(group.getId(), List.of(state.getLog()), repairer);
  }

  @Override
  public byte[] apply(long term, long index, ByteBuffer entry) throws IOException {
    maintainer.awaitCacheSpace();
    return server.applyEntry(entry);
  }

  @Override
  public CompletableFuture<StateSnapshot> takeSnapshot() {
    StateSnapshot snapshot = state.captureSnapshot();
    return maintainer.supplyAfterWrite(() -> snapshot);
  }

  @Override
  public void onLeadershipGained(long term) {
    server.startLeading();
  }

  @Override
  public void onLeadershipLost() {
    server.stopLeading();
  }

  @Override
  public void close() {
    isClosed = true;
    closeListener.accept(this);
    maintainer.close();
  }

  LaneServer getServer() {
    return server;
  }

  long getStoredBytes() {
    return state.getLog().getLengthBytes();
  }

  /** The files of a closed replica belong to the next one. */
  private CompletableFuture<Void> repairFile(String fileName) {
    return isClosed
        ? failedFuture(new ShardUnavailableException(group.getId() + " is closed"))
        : group.repairFile(fileName);
  }
}
