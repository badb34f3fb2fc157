package dev.headstart.workload.generator;

import dev.headstart.workload.trace.EventLine;
import dev.headstart.workload.trace.LineSource;
import dev.headstart.workload.trace.TraceLine;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Streams the lines of a plan. Each match has about 107 lines per second at any load, and the
 * weights carry the rate, so a night of 130 minutes has 2.5 million lines. Not thread-safe.
 */
final class TraceGenerator implements LineSource {
  private static final double MIN_LINE_INTERVAL_MS = 5;
  private static final double MAX_LINE_INTERVAL_MS = 14.7;

  private final TrafficModel model;
  private final SplittableRandom random;
  private final MatchTraffic[] matches;
  private final long[] nextTimesMs;
  private final double[] carriedWeights;
  private final ArrayDeque<EventLine> events;

  TraceGenerator(TrafficModel model, List<EventLine> events, long seed) {
    this.model = model;
    random = new SplittableRandom(seed).split();
    Grammar grammar = model.vocabulary().loadGrammar();
    matches = new MatchTraffic[model.baselineRates().size()];
    Arrays.setAll(matches, index -> new MatchTraffic(model, index, grammar, random.split()));
    nextTimesMs = new long[matches.length];
    carriedWeights = new double[matches.length];
    this.events = new ArrayDeque<>(events);
  }

  @Override
  public @Nullable TraceLine readLine() {
    int matchIndex = 0;
    for (int index = 1; index < matches.length; index++) {
      matchIndex = nextTimesMs[index] < nextTimesMs[matchIndex] ? index : matchIndex;
    }
    long timeMs = nextTimesMs[matchIndex];
    long remainingMs = model.durationS() * 1000L - timeMs;
    if (!events.isEmpty() && events.getFirst().timeMs() <= timeMs) {
      return events.removeFirst();
    }
    if (remainingMs <= 0) {
      return null;
    }
    long intervalMs =
        Math.min(remainingMs, (long) random.nextDouble(MIN_LINE_INTERVAL_MS, MAX_LINE_INTERVAL_MS));
    nextTimesMs[matchIndex] += intervalMs;
    double exactWeight =
        computeClippedRate(matchIndex, timeMs / 1000.0) * intervalMs / 1000
            + carriedWeights[matchIndex];
    double weight = Math.floor(exactWeight);
    carriedWeights[matchIndex] = exactWeight - weight;
    return matches[matchIndex].drawLine(timeMs, weight);
  }

  /** Scales all matches alike where overlapping bursts would exceed the plan's maximum rate. */
  private double computeClippedRate(int matchIndex, double timeS) {
    double totalRate = 0;
    double matchRate = 0;
    for (int index = 0; index < matches.length; index++) {
      double rate = matches[index].computeRate(timeS);
      totalRate += rate;
      matchRate = index == matchIndex ? rate : matchRate;
    }
    return matchRate * Math.min(1, model.maxRate() / totalRate);
  }
}
