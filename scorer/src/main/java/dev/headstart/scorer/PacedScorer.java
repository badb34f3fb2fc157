package dev.headstart.scorer;

import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Returns lexicon scores at a fixed time per message, parking instead of computing, so that one
 * machine can run many workers. Not thread-safe.
 *
 * <p>A parked thread wakes late. That overshoot is subtracted from the next wait, so the rate does
 * not drift. Time between calls is not subtracted. An interrupt ends the wait and stays set.
 */
final class PacedScorer implements Scorer {
  /** Bounds the catch-up after the process was suspended during a wait. */
  static final long MAX_OVERSHOOT_NS = 20_000_000;

  private final Lexicon lexicon = Lexicon.getDefault();
  private final long waitPerMessageNs;
  private final LongSupplier clockNs;
  private final LongConsumer parkNs;
  private long overshootNs;

  PacedScorer(long waitPerMessageNs, LongSupplier clockNs, LongConsumer parkNs) {
    this.waitPerMessageNs = waitPerMessageNs;
    this.clockNs = clockNs;
    this.parkNs = parkNs;
  }

  @Override
  public String getModelId() {
    return "paced:1";
  }

  @Override
  public float[] score(List<String> texts) {
    long deadlineNs = clockNs.getAsLong() + waitPerMessageNs * texts.size() - overshootNs;
    float[] scores = new float[texts.size()];
    for (int index = 0; index < scores.length; index++) {
      scores[index] = lexicon.score(texts.get(index));
    }
    long remainingNs = deadlineNs - clockNs.getAsLong();
    while (remainingNs > 0 && !Thread.currentThread().isInterrupted()) {
      parkNs.accept(remainingNs);
      remainingNs = deadlineNs - clockNs.getAsLong();
    }
    overshootNs = Math.max(0, Math.min(-remainingNs, MAX_OVERSHOOT_NS));
    return scores;
  }
}
