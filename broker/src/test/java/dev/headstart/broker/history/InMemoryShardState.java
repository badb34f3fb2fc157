package dev.headstart.broker.history;

import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.BatchSummary;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.ShardFixtures;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.broker.shard.state.FileRepairer;
import dev.headstart.broker.shard.state.LogEntry;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.broker.shard.state.ShardState;
import dev.headstart.core.config.StorageConfig;
import dev.headstart.core.control.Refusal;
import dev.headstart.core.message.KeyRules;
import dev.headstart.replication.StateSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One real shard state in simulated time, without a disk or replication. */
final class InMemoryShardState {
  private static final LogEntry.Settings SETTINGS = LogEntry.Settings.from(StorageConfig.DEFAULTS);

  private final Map<String, List<ShardBlock.Chunk>> chunksByContent = new HashMap<>();
  private final Path directory;
  private final long startMs;
  private ShardState state;

  InMemoryShardState(Path directory, long startMs) {
    this.directory = directory;
    this.startMs = startMs;
    state = openState(Optional.empty());
  }

  ShardState getState() {
    return state;
  }

  static BatchAttempt createAttempt(
      BatchId id, long ageMs, String match, int count, long refusedMs) {
    return new BatchAttempt(
        id, ageMs, KeyRules.CURRENT, BatchSummary.of(Map.of(match, count), refusedMs));
  }

  /** Saves a batch as ingress does, and returns the offset after it. */
  long saveBatch(int nowMs, BatchAttempt attempt, String match) {
    int count = attempt.summary().messageCount();
    List<ShardBlock.Chunk> chunks =
        chunksByContent.computeIfAbsent(
            match + count,
            key ->
                ShardFixtures.encodeBlock(
                        0,
                        Collections.nCopies(count, new ShardFixtures.Message(match, "p", "goal")))
                    .chunks());
    applyCommands(
        nowMs,
        new ShardCommand.DelayedAppend(
            startMs + nowMs - Math.max(0, attempt.ageMs()),
            new ShardCommand.RegisterAndAppend(attempt, chunks)));
    return state.getAdmittedCount();
  }

  /** Returns the time of the first refusal of the attempt's messages. */
  long refuseBatch(int nowMs, BatchAttempt attempt, String match, Refusal.Reason reason) {
    applyCommands(
        nowMs,
        new ShardCommand.Refuse(
            attempt, reason, Map.of(match, attempt.summary().messageCount()), List.of()));
    return state.getActivity().findRefusalMs(attempt.id());
  }

  ShardCommand.Scores createScores(long endOffset) {
    return new ShardCommand.Scores(
        state.getScoredCount(), new float[(int) (endOffset - state.getScoredCount())]);
  }

  void applyCommands(int nowMs, ShardCommand... commands) {
    LogEntry entry = new LogEntry(nowMs, nowMs, startMs + nowMs, SETTINGS, List.of(commands));
    try {
      var unused = state.apply(LogEntry.decode(ByteBuffer.wrap(entry.encode())));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void restartFromSnapshot() throws IOException {
    StateSnapshot snapshot = state.captureSnapshot().get();
    for (SegmentLog log : state.getLogs()) {
      log.writePending();
    }
    state = openState(Optional.of(snapshot));
  }

  private ShardState openState(Optional<StateSnapshot> snapshot) {
    return new ShardState(
        directory, 64 << 20, new FileRepairer(name -> new CompletableFuture<>()), snapshot);
  }
}
