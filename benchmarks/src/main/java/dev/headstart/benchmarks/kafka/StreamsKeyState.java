package dev.headstart.benchmarks.kafka;

/** A key's message count and running score, as Headstart's output defines them. */
record StreamsKeyState(long sequence, double score) {
  static final StreamsKeyState INITIAL = new StreamsKeyState(0, 0);

  StreamsKeyState addScore(float messageScore) {
    return new StreamsKeyState(
        sequence + 1,
        sequence == 0
            ? messageScore
            : score + Math.max(0.01, 1.0 / (sequence + 1)) * (messageScore - score));
  }
}
