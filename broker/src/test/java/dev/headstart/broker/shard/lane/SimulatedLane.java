package dev.headstart.broker.shard.lane;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.broker.shard.state.FileRepairer;
import dev.headstart.core.membership.LaneStatus;
import dev.headstart.core.record.ChunkReference;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.NotLeaderException;
import dev.headstart.replication.ReplicatedGroup;
import dev.headstart.replication.StateSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * One lane: a committed log, and three real replicas that lag it and may wrongly think they lead.
 */
final class SimulatedLane {
  final int id;
  final List<Integer> replicaIds;

  private final LaneSimulation simulation;
  private final SimulatedTime time;
  private final List<byte[]> log = new ArrayList<>();
  private final List<Replica> replicas = new ArrayList<>();
  private LaneStatus status = LaneStatus.ACTIVE;
  private Replica leader;

  SimulatedLane(int id, List<Integer> replicaIds, LaneSimulation simulation) {
    this.id = id;
    this.replicaIds = replicaIds;
    this.simulation = simulation;
    time = simulation.time;
    startReplicas();
    time.repeatTask(200, () -> time.drawElement(replicas).follow());
  }

  LaneStatus getStatus() {
    return status;
  }

  int getLeaderId() {
    return leader.broker.getSelfId();
  }

  long getStoredBytes() {
    return status == LaneStatus.RETIRED ? 0 : leader.state.getLog().getLengthBytes();
  }

  Optional<LaneServer> findServer(int brokerId) {
    return status == LaneStatus.RETIRED
        ? Optional.empty()
        : Optional.of(replicas.get(replicaIds.indexOf(brokerId)).server);
  }

  Optional<byte[]> findCommittedFrame(ChunkReference reference) {
    try {
      return status == LaneStatus.RETIRED
          ? Optional.empty()
          : leader.state.findFrame(reference, SegmentLog::read);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void advanceStatus(LaneStatus next) {
    status = Collections.max(List.of(status, next));
    if (status == LaneStatus.RETIRED) {
      replicas.forEach(Replica::stopLeading);
      simulation.checkRetainedChunks();
    }
  }

  /** The former leader learns of its successor only after a delay. */
  void electLeader() {
    if (status == LaneStatus.RETIRED) {
      return;
    }
    Replica former = leader;
    leader = time.drawElement(replicas);
    if (former != null && !former.equals(leader)) {
      time.schedule(
          MILLISECONDS.toNanos(time.random.nextInt(5000)),
          () -> {
            if (!former.equals(leader)) {
              former.stopLeading();
            }
          });
    }
    leader.stopLeading();
    leader.applyLog();
    leader.isLeading = true;
    leader.server.startLeading();
  }

  /** Restarts a follower from a snapshot, and lets it lag. */
  void restartFollower() {
    Replica former = time.drawElement(replicas);
    if (!former.isLeading) {
      Replica restarted =
          new Replica(former.broker, former.directory, Optional.of(former.state.captureSnapshot()));
      restarted.appliedCount = former.appliedCount;
      restarted.laggingUntilMs = time.getNowMs() + time.random.nextInt(10_000);
      replicas.set(replicas.indexOf(former), restarted);
    }
  }

  /** Does what {@code recover} may do, and tells the simulation which frames it has given up. */
  void loseTail() {
    if (status == LaneStatus.RETIRED) {
      return;
    }
    int keptCount = time.random.nextInt(log.size() + 1);
    LaneState replay =
        new LaneState(simulation.createDirectory(), Long.MAX_VALUE, Optional.empty());
    for (int index = 0; index < log.size(); index++) {
      LaneEntry entry = LaneEntry.decode(ByteBuffer.wrap(log.get(index)));
      long position = replay.apply(entry);
      for (byte[] frame : index < keptCount ? List.<byte[]>of() : entry.frames()) {
        simulation.giveUpFrame(ChunkReference.describeFrame(id, position++, 0, frame));
      }
    }
    log.subList(keptCount, log.size()).clear();
    replicas.forEach(Replica::stopLeading);
    startReplicas();
  }

  private void startReplicas() {
    replicas.clear();
    for (int brokerId : replicaIds) {
      replicas.add(
          new Replica(
              simulation.brokers.get(brokerId), simulation.createDirectory(), Optional.empty()));
    }
    electLeader();
  }

  private final class Replica implements ReplicatedGroup {
    final SimulatedLaneBroker broker;
    final Path directory;
    final LaneState state;
    final LaneServer server;
    int appliedCount;
    long laggingUntilMs;
    boolean isLeading;
    long term;

    Replica(SimulatedLaneBroker broker, Path directory, Optional<StateSnapshot> snapshot) {
      this.broker = broker;
      this.directory = directory;
      state = new LaneState(directory, 1024, snapshot);
      server =
          new LaneServer(
              this,
              state,
              new FileRepairer(this::repairFile),
              new LaneServer.Dependencies(
                  simulation.config,
                  simulation.config.retention()::toMillis,
                  broker,
                  broker,
                  task -> broker.schedule(time.drawDelayNs(), task)));
    }

    void stopLeading() {
      isLeading = false;
      term++;
      server.stopLeading();
    }

    void follow() {
      if (!isLeading && time.getNowMs() >= laggingUntilMs) {
        applyLog();
      }
    }

    /** Returns the result of the last entry. */
    byte[] applyLog() {
      byte[] result = {};
      while (appliedCount < log.size()) {
        result = server.applyEntry(ByteBuffer.wrap(log.get(appliedCount++)));
      }
      try {
        state.getLog().writePending();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return result;
    }

    @Override
    public CompletableFuture<byte[]> append(byte[] entry, Duration timeout) {
      return runAsLeader(
          () -> {
            long firstPosition = state.getLog().getFirstOffset();
            log.add(entry);
            byte[] result = applyLog();
            if (state.getLog().getFirstOffset() > firstPosition) {
              simulation.recordRelease();
            }
            return result;
          });
    }

    @Override
    public CompletableFuture<Void> awaitReadBarrier(Duration timeout) {
      return simulation.bug == PlantedLaneBug.SKIPS_THE_READ_BARRIER
          ? CompletableFuture.allOf()
          : runAsLeader(() -> null);
    }

    /** The operation may take effect although its future fails. */
    private <T> CompletableFuture<T> runAsLeader(Supplier<T> operation) {
      CompletableFuture<T> result = new CompletableFuture<>();
      long startTerm = term;
      broker.schedule(
          time.drawDelayNs(),
          () -> {
            if (isLeader() && term == startTerm) {
              T value = operation.get();
              if (!time.drawFault(50)) {
                result.complete(value);
              }
            }
            result.completeExceptionally(new NotLeaderException(getId()));
          });
      return result;
    }

    @Override
    public GroupId getId() {
      return GroupId.ofLane(id);
    }

    @Override
    public CompletableFuture<Void> awaitMajorityContact() {
      return runAsLeader(() -> null);
    }

    @Override
    public boolean isLeader() {
      return isLeading && equals(leader);
    }

    @Override
    public long getTerm() {
      return term;
    }

    @Override
    public boolean isCaughtUp() {
      return appliedCount == log.size();
    }

    @Override
    public CompletableFuture<Void> repairFile(String name) {
      return failedFuture(new IOException("the simulation damages no file"));
    }
  }
}
