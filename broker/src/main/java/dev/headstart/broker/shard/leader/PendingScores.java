package dev.headstart.broker.shard.leader;

import dev.headstart.broker.shard.state.ShardCommand;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The scores that workers have returned and the log has not yet committed. They stay here until
 * they are applied, because an entry can fail while this broker remains the leader. Not
 * thread-safe.
 */
final class PendingScores {
  private final Deque<ShardCommand.Scores> proposed = new ArrayDeque<>();
  private final Deque<ShardCommand.Scores> unproposed = new ArrayDeque<>();

  /** Adds the scores that directly follow the last ones added. */
  void add(ShardCommand.Scores scores) {
    unproposed.add(scores);
  }

  boolean fillsEntry() {
    return hasUnproposed()
        && unproposed.getLast().getEndOffset() - unproposed.element().firstOffset()
            >= ScoreEntrySizer.MIN_SCORE_COUNT;
  }

  boolean hasUnproposed() {
    return !unproposed.isEmpty();
  }

  /**
   * Merges about {@code maxCount} of the next scores into one command. Requires {@link
   * #hasUnproposed}.
   */
  ShardCommand.Scores takeProposal(int maxCount) {
    List<ShardCommand.Scores> parts = new ArrayList<>();
    int count = 0;
    int encodedBytes = 0;
    while (!unproposed.isEmpty() && encodedBytes < maxCount * Float.BYTES) {
      encodedBytes += unproposed.element().getEncodedBytes();
      count += unproposed.element().scores().length;
      parts.add(unproposed.remove());
    }
    ShardCommand.Scores merged =
        new ShardCommand.Scores(parts.get(0).firstOffset(), new float[count], new String[count]);
    for (ShardCommand.Scores part : parts) {
      int index = (int) (part.firstOffset() - merged.firstOffset());
      System.arraycopy(part.scores(), 0, merged.scores(), index, part.scores().length);
      System.arraycopy(part.models(), 0, merged.models(), index, part.models().length);
    }
    proposed.add(merged);
    return merged;
  }

  void discardCommitted(long scoredCount) {
    while (!proposed.isEmpty() && proposed.element().getEndOffset() <= scoredCount) {
      proposed.remove();
    }
  }

  /** Queues every uncommitted score again, after an entry with an unknown outcome. */
  void requeueProposed() {
    while (!proposed.isEmpty()) {
      unproposed.addFirst(proposed.removeLast());
    }
  }
}
