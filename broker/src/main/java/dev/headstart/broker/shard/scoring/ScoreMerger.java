package dev.headstart.broker.shard.scoring;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.headstart.broker.dispatch.ScoreListener;
import dev.headstart.broker.shard.state.ShardCommand.Scores;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Merges the holders' scores into offset order. They may arrive in any order and more than once.
 * Thread-safe.
 */
final class ScoreMerger {
  private record Arrival(Scores scores, int scoringMs, long timeNs) {}

  private final ScoreListener listener;
  private final NavigableMap<Long, Arrival> waitingByOffset = new TreeMap<>();

  /** In order of arrival; the first one is still waiting. */
  private final Deque<Arrival> arrivals = new ArrayDeque<>();

  private long nextOffset;

  ScoreMerger(long firstOffset, ScoreListener listener) {
    this.listener = listener;
    nextOffset = firstOffset;
  }

  /**
   * Returns {@code count} of {@code source}'s scores from {@code index}, at {@code firstOffset}.
   */
  static Scores sliceScores(Scores source, int index, int count, long firstOffset) {
    return count == source.scores().length
        ? new Scores(firstOffset, source.scores(), source.models())
        : new Scores(
            firstOffset,
            Arrays.copyOfRange(source.scores(), index, index + count),
            Arrays.copyOfRange(source.models(), index, index + count));
  }

  synchronized void addScores(TimedScores timed, long nowNs) {
    Arrival arrival = new Arrival(timed.scores(), timed.scoringMs(), nowNs);
    arrivals.add(arrival);
    waitingByOffset.merge(
        timed.scores().firstOffset(),
        arrival,
        (known, added) ->
            known.scores().getEndOffset() >= added.scores().getEndOffset() ? known : added);
    while (!waitingByOffset.isEmpty() && waitingByOffset.firstKey() <= nextOffset) {
      passOn(waitingByOffset.pollFirstEntry().getValue(), nowNs);
    }
    while (!arrivals.isEmpty() && arrivals.element().scores().getEndOffset() <= nextOffset) {
      arrivals.remove();
    }
  }

  /** Returns the first offset without a score. */
  synchronized long getNextOffset() {
    return nextOffset;
  }

  /** Returns the first offset from {@code firstOffset} without a score, up to {@code endOffset}. */
  synchronized long findMissingOffset(long firstOffset, long endOffset) {
    long offset = Math.max(firstOffset, nextOffset);
    if (offset < endOffset) {
      for (Arrival arrival : waitingByOffset.subMap(firstOffset, endOffset).values()) {
        if (arrival.scores().firstOffset() <= offset) {
          offset = Math.max(offset, arrival.scores().getEndOffset());
        }
      }
    }
    return Math.min(offset, endOffset);
  }

  /** Returns how long later scores have waited for the one at {@link #getNextOffset}. */
  synchronized long getLongestWaitNs(long nowNs) {
    return arrivals.isEmpty() ? 0 : nowNs - arrivals.element().timeNs();
  }

  private void passOn(Arrival arrival, long nowNs) {
    Scores scores = arrival.scores();
    int count = (int) (scores.getEndOffset() - nextOffset);
    if (count > 0) {
      Scores rest = sliceScores(scores, scores.scores().length - count, count, nextOffset);
      // The wait for an earlier chunk's worker is part of the scoring.
      int waitMs = (int) NANOSECONDS.toMillis(Math.max(0, nowNs - arrival.timeNs()));
      listener.onScores(nextOffset, rest.scores(), rest.models(), arrival.scoringMs() + waitMs);
      nextOffset = scores.getEndOffset();
    }
  }
}
