package dev.headstart.workload.generator;

import dev.headstart.workload.trace.EventLine;
import dev.headstart.workload.trace.LineSource;
import dev.headstart.workload.trace.TraceLine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Streams the lines of a plan with hundreds of matches, for which {@link TraceGenerator} would
 * write too many. A match has 100 lines a second from 1,000 messages a second, 24 from 100, and
 * otherwise one. Not thread-safe.
 */
final class ManyMatchLines implements LineSource {
  private static final int STEP_MS = 250;

  private final TrafficModel model;
  private final MatchTraffic[] matches;
  private final double[] carriedWeights;
  private final ArrayDeque<EventLine> events;
  private final ArrayDeque<TraceLine> pendingLines = new ArrayDeque<>();
  private long stepStartMs;

  ManyMatchLines(TrafficModel model, List<EventLine> events, long seed) {
    this.model = model;
    SplittableRandom random = new SplittableRandom(seed).split();
    Grammar grammar = model.vocabulary().loadGrammar();
    matches = new MatchTraffic[model.baselineRates().size()];
    Arrays.setAll(matches, index -> new MatchTraffic(model, index, grammar, random.split()));
    carriedWeights = new double[matches.length];
    this.events = new ArrayDeque<>(events);
  }

  @Override
  public @Nullable TraceLine readLine() {
    while (pendingLines.isEmpty() && stepStartMs < model.durationS() * 1000L) {
      addStep();
      stepStartMs += STEP_MS;
    }
    return pendingLines.poll();
  }

  private void addStep() {
    List<TraceLine> lines = new ArrayList<>();
    while (!events.isEmpty() && events.getFirst().timeMs() < stepStartMs + STEP_MS) {
      lines.add(events.removeFirst());
    }
    double[] rates =
        Arrays.stream(matches)
            .mapToDouble(match -> match.computeRate(stepStartMs / 1000.0))
            .toArray();
    double scale = Math.min(1, model.maxRate() / Arrays.stream(rates).sum());
    for (int index = 0; index < matches.length; index++) {
      double baselineRate = model.baselineRates().get(index);
      int lineCount = baselineRate >= 1000 ? 25 : baselineRate >= 100 ? 6 : 0;
      double rate = scale * rates[index];
      for (int line = 0; line < lineCount; line++) {
        // The offsets spread the matches' lines over the simulated brokers.
        long timeMs = stepStartMs + line * STEP_MS / lineCount + (line + index) % 3;
        lines.add(drawLine(index, timeMs, rate * STEP_MS / 1000 / lineCount));
      }
      if (lineCount == 0 && stepStartMs % 1000 == 0) {
        lines.add(drawLine(index, stepStartMs + index % 3, rate));
      }
    }
    lines.sort(Comparator.comparingLong(TraceLine::timeMs));
    pendingLines.addAll(lines);
  }

  private TraceLine drawLine(int matchIndex, long timeMs, double messageCount) {
    double exactWeight = messageCount + carriedWeights[matchIndex];
    double weight = Math.floor(exactWeight);
    carriedWeights[matchIndex] = exactWeight - weight;
    return matches[matchIndex].drawLine(timeMs, weight);
  }
}
