package dev.headstart.workload.heldout;

import dev.headstart.workload.trace.EventLine;
import dev.headstart.workload.trace.LineSource;
import dev.headstart.workload.trace.TraceLine;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Streams the events, and one weighted message line per match and tick. Not thread-safe. */
final class HeldOutLines implements LineSource {
  private static final long TICK_MS = 8;

  private final List<MatchModel> matches;
  private final ArrayDeque<EventLine> events;
  private final BackgroundTexts background;
  private final SplittableRandom random;
  private final ArrayDeque<TraceLine> pendingLines = new ArrayDeque<>();
  private long timeMs;

  HeldOutLines(
      List<MatchModel> matches, List<EventLine> events, BackgroundTexts background, long seed) {
    this.matches = matches;
    this.events = new ArrayDeque<>(events);
    this.background = background;
    random = new SplittableRandom(seed);
  }

  @Override
  public @Nullable TraceLine readLine() {
    if (pendingLines.isEmpty() && timeMs < HeldOutNight.DURATION_S * 1000L) {
      generateTick();
      timeMs += TICK_MS;
    }
    return pendingLines.pollFirst();
  }

  private void generateTick() {
    while (!events.isEmpty() && events.getFirst().timeMs() <= timeMs) {
      pendingLines.add(events.removeFirst());
    }
    double[] rates = new double[matches.size()];
    double totalRate = 0;
    for (int index = 0; index < rates.length; index++) {
      rates[index] = matches.get(index).getRate(timeMs);
      totalRate += rates[index];
    }
    // Rounding weights to whole messages can add one message per match to a second.
    double scale = Math.min(1, (HeldOutNight.CEILING_RATE - rates.length) / totalRate);
    for (int index = 0; index < rates.length; index++) {
      double weight = rates[index] * scale * TICK_MS / 1000;
      pendingLines.add(matches.get(index).drawLine(timeMs, weight, background, random));
    }
  }
}
