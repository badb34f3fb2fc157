package dev.headstart.broker.shard.routing;

import dev.headstart.broker.dispatch.DispatchStatistics;
import dev.headstart.broker.dispatch.Dispatcher;
import dev.headstart.broker.dispatch.Feed;
import dev.headstart.broker.dispatch.ScoreListener;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.record.ModelNames;

/** Scores each message by the hash of its text, up to an offset that the test sets. */
final class TextHashDispatcher implements Dispatcher {
  private volatile long limitOffset = Long.MAX_VALUE;

  static float computeScore(String text) {
    return (text.hashCode() % 1000) / 1000f;
  }

  /** Messages offered at or beyond {@code limitOffset} get no score from the current feed. */
  void setLimitOffset(long limitOffset) {
    this.limitOffset = limitOffset;
  }

  @Override
  public Feed openFeed(long firstUnscoredOffset, ScoreListener listener) {
    return new Feed() {
      @Override
      public boolean offer(
          long firstOffset, int count, byte[] bytes, int offset, int length, long ageMs) {
        float[] scores = new float[(int) Math.max(0, Math.min(count, limitOffset - firstOffset))];
        MessageCursor cursor = new MessageCursor(bytes, offset, length);
        for (int i = 0; i < scores.length && cursor.next(); i++) {
          scores[i] = computeScore(cursor.getText().toString());
        }
        if (scores.length > 0) {
          listener.onScores(firstOffset, scores, ModelNames.repeatName("hash:1", scores.length));
        }
        return true;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public DispatchStatistics getStatistics() {
    return DispatchStatistics.EMPTY;
  }
}
