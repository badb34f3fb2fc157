package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.MessageKey;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.core.record.KeyState;
import dev.headstart.core.record.ScoreRun;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Turns committed scores into score records and per-key state. Used by the apply thread only. */
final class ScoreApplier {
  private final MessageScanner scanner;
  private final SegmentLog scoreLog;
  private final KeyTable keys;
  private final MatchIndex matchIndex;

  ScoreApplier(MessageScanner scanner, SegmentLog scoreLog, KeyTable keys, MatchIndex matchIndex) {
    this.scanner = scanner;
    this.scoreLog = scoreLog;
    this.keys = keys;
    this.matchIndex = matchIndex;
  }

  /**
   * Applies the scores that extend the scored prefix. It ignores those before its end, and a
   * command that would leave a gap: the leader proposes that one again.
   */
  void applyScores(ShardCommand.Scores command, long clockMs, SegmentLog.RollPolicy policy)
      throws IOException {
    if (command.firstOffset() <= scoreLog.getEndOffset()) {
      while (scoreLog.getEndOffset() < command.getEndOffset()) {
        appendRun(
            command.scores(),
            (int) (scoreLog.getEndOffset() - command.firstOffset()),
            clockMs,
            policy);
      }
    }
  }

  private void appendRun(float[] scores, int start, long clockMs, SegmentLog.RollPolicy policy)
      throws IOException {
    byte[] keyIndexes = new byte[Math.min(scores.length - start, ScoreRun.MAX_MESSAGES)];
    Map<MessageKey, Integer> indexByKey = new LinkedHashMap<>();
    List<KeyState> states = new ArrayList<>();
    int count = 0;
    while (count < keyIndexes.length && states.size() < ScoreRun.MAX_KEYS) {
      MessageKey key = scanner.readKey();
      Integer index = indexByKey.get(key);
      if (index == null) {
        index = states.size();
        KeyTable.Row row = keys.findRow(key);
        indexByKey.put(row == null ? key.copy() : row.key(), index);
        states.add(
            row == null ? new KeyState(0, Double.NaN) : new KeyState(row.sequence(), row.score()));
      }
      keyIndexes[count++] = index.byteValue();
    }
    ScoreRun run =
        new ScoreRun(
            states,
            Arrays.copyOfRange(scores, start, start + count),
            Arrays.copyOf(keyIndexes, count));
    byte[] payload = run.encode();
    for (int i = 0; i < count; i++) {
      run.foldScore(i);
    }
    // The table changes first, so that a summary is never behind output that a consumer has read.
    long endOffset = scoreLog.getEndOffset() + count;
    indexByKey.forEach(
        (key, index) -> {
          matchIndex.addRun(key.getMatch(), scoreLog.getEndOffset(), endOffset);
          KeyState state = states.get(index);
          keys.putRow(
              new KeyTable.Row(key, state.getSequence(), state.getScore(), endOffset, clockMs));
        });
    scoreLog.append(count, clockMs, payload, policy);
  }
}
