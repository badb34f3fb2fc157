package dev.headstart.benchmarks.kafka;

/** A key's message count and running score, as Headstart's output defines them. */
record KeyState(long sequence, double score) {
  static final KeyState INITIAL = new KeyState(0, 0);

  KeyState addScore(float messageScore) {
    return new KeyState(
        sequence + 1, sequence == 0 ? messageScore : 0.99 * score + 0.01 * messageScore);
  }
}
