package dev.headstart.workload.recording;

import dev.headstart.client.ScoredMessage;
import dev.headstart.workload.trace.MessageLine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Reduces each time window's messages to a uniform sample per match, whose weights add up to the
 * match's message count. Thread-safe.
 */
final class WindowSampler {
  private static final class Reservoir {
    final List<ScoredMessage> sample = new ArrayList<>();
    long messageCount;
  }

  private final int sampleSize;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, Reservoir> reservoirsByMatch = new TreeMap<>();

  WindowSampler(int sampleSize) {
    this.sampleSize = sampleSize;
  }

  synchronized void addMessages(List<ScoredMessage> messages) {
    for (ScoredMessage message : messages) {
      Reservoir reservoir =
          reservoirsByMatch.computeIfAbsent(message.match(), match -> new Reservoir());
      long index = random.nextLong(++reservoir.messageCount);
      if (reservoir.sample.size() < sampleSize) {
        reservoir.sample.add(message);
      } else if (index < sampleSize) {
        reservoir.sample.set((int) index, message);
      }
    }
  }

  /** Returns the lines of the messages added since the previous call, in no particular order. */
  synchronized List<MessageLine> closeWindow(long startMs, long durationMs) {
    List<MessageLine> lines = new ArrayList<>();
    reservoirsByMatch.forEach(
        (match, reservoir) -> {
          int size = reservoir.sample.size();
          if (size == 0) {
            // A line lasts until its match's next one, so a silence needs a line of its own.
            lines.add(new MessageLine(startMs, match, "", "", 0));
          }
          for (int index = 0; index < size; index++) {
            ScoredMessage message = reservoir.sample.get(index);
            long weight =
                reservoir.messageCount * (index + 1) / size - reservoir.messageCount * index / size;
            lines.add(
                new MessageLine(
                    startMs + durationMs * index / size,
                    match,
                    Objects.requireNonNullElse(message.player(), ""),
                    message.text(),
                    (double) weight));
          }
        });
    reservoirsByMatch.values().removeIf(reservoir -> reservoir.messageCount == 0);
    reservoirsByMatch.replaceAll((match, reservoir) -> new Reservoir());
    return lines;
  }
}
