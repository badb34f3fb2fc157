package dev.headstart.broker.shard.lane;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.headstart.broker.shard.LaneBounds;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.broker.shard.state.FileRepairer;
import dev.headstart.broker.shard.state.LogEntry;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.broker.shard.state.ShardState;
import dev.headstart.core.record.SegmentRecord;
import dev.headstart.replication.StateSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One shard: the real state of its leader, and of a follower that lags at times. */
final class SimulatedLaneShard {
  private static final long START_TIME_MS = 1_800_000_000_000L;
  private static final long CACHE_BYTES = 64 << 20;

  final int id;
  long unavailableUntilMs;
  long followerLagsUntilMs;

  private final LaneSimulation simulation;
  private final Path leaderDirectory;
  private final ShardState follower;
  private final Queue<LogEntry> unappliedEntries = new ArrayDeque<>();
  private ShardState leader;

  SimulatedLaneShard(int id, LaneSimulation simulation) {
    this.id = id;
    this.simulation = simulation;
    leaderDirectory = simulation.createDirectory();
    leader = openState(leaderDirectory, Optional.empty());
    follower = openState(simulation.createDirectory(), Optional.empty());
    simulation.time.repeatTask(700, () -> commitEntry(List.of()));
  }

  ShardState getLeader() {
    return leader;
  }

  ShardState getFollower() {
    return follower;
  }

  CompletableFuture<Registration> submitCommand(ShardCommand command) {
    return commitEntry(List.of(command))
        .map(results -> completedFuture(results.get(0)))
        .orElseGet(() -> failedFuture(new ShardUnavailableException("no leader")));
  }

  CompletableFuture<LaneBounds> raiseFloor(ShardCommand.RaiseFloor command) {
    // No reference has that lane, so none is refused.
    int lane =
        command.lane() + (simulation.bug == PlantedLaneBug.ACCEPTS_BELOW_THE_FLOOR ? 100 : 0);
    return submitCommand(new ShardCommand.RaiseFloor(lane, command.floor()))
        .thenApply(result -> leader.getLaneFloors().getBounds(lane));
  }

  void restartLeader() {
    Supplier<StateSnapshot> snapshot = leader.captureSnapshot();
    try {
      for (SegmentLog log : leader.getLogs()) {
        log.writePending();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    leader = openState(leaderDirectory, Optional.of(snapshot.get()));
  }

  /** Returns the leader's message records from the one at {@code offset} on. */
  List<SegmentRecord> listRecords(long offset) {
    List<SegmentRecord> records = new ArrayList<>();
    try {
      for (long next = offset;
          next < leader.getAdmittedCount();
          next = records.get(records.size() - 1).getEndOffset()) {
        records.addAll(leader.getMessageLog().read(next, Long.MAX_VALUE, Integer.MAX_VALUE));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return records;
  }

  private Optional<List<Registration>> commitEntry(List<ShardCommand> commands) {
    long nowMs = simulation.time.getNowMs();
    if (nowMs < unavailableUntilMs) {
      return Optional.empty();
    }
    byte[] encoded =
        new LogEntry(
                nowMs,
                nowMs,
                START_TIME_MS + nowMs,
                LogEntry.Settings.from(simulation.config),
                commands)
            .encode();
    LogEntry entry = LogEntry.decode(ByteBuffer.wrap(encoded));
    long firstOffset = leader.getAdmittedCount();
    try {
      List<Registration> results = leader.apply(entry);
      unappliedEntries.add(entry);
      while (nowMs >= followerLagsUntilMs && !unappliedEntries.isEmpty()) {
        follower.apply(unappliedEntries.remove());
      }
      simulation.recordCommit(id, commands, results, listRecords(firstOffset));
      return Optional.of(results);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ShardState openState(Path directory, Optional<StateSnapshot> snapshot) {
    return new ShardState(
        directory,
        CACHE_BYTES,
        new FileRepairer(name -> failedFuture(new IOException(name))),
        snapshot);
  }
}
