package dev.headstart.workload.recording;

import dev.headstart.client.ScoredMessage;
import dev.headstart.workload.trace.MessageLine;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Keeps a uniform sample of each match's texts in each second of {@code received_ms}, and weights
 * it with the messages that were offered in that second. Thread-safe.
 */
final class WindowSampler {
  private static final class Reservoir {
    final List<ScoredMessage> sample = new ArrayList<>();
    long seenCount;
    long extraCount;
  }

  private final int sampleSize;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<Long, Map<String, Reservoir>> reservoirsBySecond = new HashMap<>();
  private final long startSecond;
  private long openSecond;
  private Map<String, List<ScoredMessage>> previousSamplesByMatch = Map.of();

  WindowSampler(int sampleSize, long startSecond) {
    this.sampleSize = sampleSize;
    this.startSecond = startSecond;
    openSecond = startSecond;
  }

  synchronized void addMessages(List<ScoredMessage> messages) {
    for (ScoredMessage message : messages) {
      long receivedMs = Objects.requireNonNullElse(message.receivedMs(), 0L);
      if (receivedMs < startSecond * 1000) {
        continue; // It was in the backlog when the recording started.
      }
      Reservoir reservoir = getReservoir(receivedMs, message.match());
      long index = random.nextLong(++reservoir.seenCount);
      if (reservoir.sample.size() < sampleSize) {
        reservoir.sample.add(message);
      } else if (index < sampleSize) {
        reservoir.sample.set((int) index, message);
      }
    }
  }

  /**
   * Adds messages that the output lacks in this second, or removes ones that it has here too late.
   */
  synchronized void adjustCount(long timeMs, String match, long count) {
    getReservoir(timeMs, match).extraCount += count;
  }

  /**
   * Closes the oldest open second, and returns its lines in no particular order. A match whose
   * messages were all refused repeats its previous texts.
   */
  synchronized List<MessageLine> closeSecond() {
    long startMs = (openSecond - startSecond) * 1000;
    Map<String, Reservoir> reservoirs =
        Objects.requireNonNullElseGet(reservoirsBySecond.remove(openSecond++), TreeMap::new);
    List<MessageLine> lines = new ArrayList<>();
    Map<String, List<ScoredMessage>> samplesByMatch = new HashMap<>();
    reservoirs.forEach(
        (match, reservoir) -> {
          long count = reservoir.seenCount + reservoir.extraCount;
          if (count < 0) {
            adjustCount(openSecond * 1000, match, count);
          }
          List<ScoredMessage> sample =
              reservoir.sample.isEmpty()
                  ? previousSamplesByMatch.getOrDefault(match, new ArrayList<>())
                  : reservoir.sample;
          sample.sort(
              Comparator.comparing(
                  message -> Objects.requireNonNullElse(message.receivedMs(), 0L)));
          int size = (int) Math.min(count, Math.max(1, sample.size()));
          for (int index = 0; index < size; index++) {
            ScoredMessage message = sample.isEmpty() ? null : sample.get(index);
            lines.add(
                new MessageLine(
                    startMs + 1000L * index / size,
                    match,
                    message == null ? "" : Objects.requireNonNullElse(message.player(), ""),
                    message == null ? "" : message.text(),
                    (double) (count * (index + 1) / size - count * index / size),
                    message == null ? null : message.lang(),
                    message == null ? Map.of() : message.tags()));
            samplesByMatch.put(match, sample);
          }
        });
    // A line lasts until its match's next one, so a silence needs a line of its own.
    previousSamplesByMatch.keySet().stream()
        .filter(match -> !samplesByMatch.containsKey(match))
        .forEach(match -> lines.add(new MessageLine(startMs, match, "", "", 0)));
    previousSamplesByMatch = samplesByMatch;
    return lines;
  }

  /** What arrives for a closed second counts in the oldest open one. */
  private Reservoir getReservoir(long timeMs, String match) {
    return reservoirsBySecond
        .computeIfAbsent(Math.max(openSecond, timeMs / 1000), second -> new TreeMap<>())
        .computeIfAbsent(match, key -> new Reservoir());
  }
}
