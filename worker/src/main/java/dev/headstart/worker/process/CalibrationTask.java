package dev.headstart.worker.process;

import java.util.List;
import java.util.concurrent.TimeUnit;

/** Typical texts on which a new worker proves its scorer and takes its first rate measurement. */
final class CalibrationTask {
  static final List<String> TEXTS =
      List.of(
          "what a goal",
          "GOOOOAL!!! 😍⚽",
          "that was never a penalty, the referee has lost control of this game",
          "brilliant save from the keeper",
          "we need a substitution before half time or this is over",
          "terrible defending again 😡",
          "offside?",
          "best midfield performance I have seen all season #matchday",
          "red card! off he goes",
          "still 0-0 but we look the better side",
          "how did he miss that",
          "come on, five more minutes");

  private static final long MAX_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MAX_ROUNDS = 8;

  private CalibrationTask() {}

  /** Returns the messages per second of the fastest round, since the first ones run cold code. */
  static double measureRate(GuardedScorer scorer) {
    long fastestNs = Long.MAX_VALUE;
    long totalNs = 0;
    for (int round = 0; round < 2 || (round < MAX_ROUNDS && totalNs < MAX_DURATION_NS); round++) {
      long startNs = System.nanoTime();
      scorer.scoreTexts(TEXTS);
      long elapsedNs = System.nanoTime() - startNs;
      fastestNs = Math.min(fastestNs, elapsedNs);
      totalNs += elapsedNs;
    }
    return RateEstimator.computeRate(TEXTS.size(), fastestNs);
  }
}
