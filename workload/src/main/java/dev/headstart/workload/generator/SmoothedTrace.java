package dev.headstart.workload.generator;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.headstart.core.InvalidInputException;
import dev.headstart.workload.trace.LineSource;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceLine;
import dev.headstart.workload.trace.TraceReader;
import dev.headstart.workload.trace.TraceSummary;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A recorded trace with its rate smoothed and scaled. Scaling a few messages per second to
 * thousands would scale the sampling noise too, so each match's rate first passes through a centred
 * triangular filter. Every text is kept, and none arrives earlier than it was recorded. Not
 * thread-safe.
 */
public final class SmoothedTrace implements LineSource {
  private static final int STEP_MS = 250;

  private final TraceReader reader;
  private final Map<String, double[]> ratesByMatch;
  private final double scale;
  private final long endMs;
  private final Map<String, MessageLine> latestLines = new LinkedHashMap<>();
  private final ArrayDeque<TraceLine> output = new ArrayDeque<>();
  private @Nullable TraceLine nextInput;
  private long secondStartMs;

  /**
   * Opens {@code file}, scaled so that its median rate over all matches is {@code baselineRate}.
   *
   * @param windowS the filter's width at half height
   */
  public SmoothedTrace(Path file, int windowS, double baselineRate) {
    TraceSummary summary = TraceSummary.scanFile(file);
    endMs = summary.durationS() * 1000L;
    ratesByMatch = countPerSecond(file, summary.durationS());
    ratesByMatch.replaceAll((match, counts) -> smoothCounts(counts, windowS));
    double[] totalRates =
        IntStream.range(0, summary.durationS())
            .mapToDouble(
                second -> ratesByMatch.values().stream().mapToDouble(rates -> rates[second]).sum())
            .filter(rate -> rate > 0)
            .sorted()
            .toArray();
    if (totalRates.length == 0) {
      throw new InvalidInputException("trace " + file + " cannot be scaled: every weight is 0");
    }
    scale = baselineRate / totalRates[totalRates.length / 2];
    reader = TraceReader.open(file);
    nextInput = reader.readLine();
  }

  private static Map<String, double[]> countPerSecond(Path file, int durationS) {
    Map<String, double[]> counts = new HashMap<>();
    try (TraceReader lines = TraceReader.open(file)) {
      for (TraceLine line = lines.readLine(); line != null; line = lines.readLine()) {
        if (line instanceof MessageLine message) {
          counts
                  .computeIfAbsent(line.match(), match -> new double[durationS])[
                  (int) (line.timeMs() / 1000)] +=
              message.weight();
        }
      }
    }
    return counts;
  }

  private static double[] smoothCounts(double[] counts, int windowS) {
    double[] rates = new double[counts.length];
    for (int second = 0; second < counts.length; second++) {
      double weightSum = 0;
      for (int other = Math.max(0, second - windowS + 1);
          other < Math.min(counts.length, second + windowS);
          other++) {
        int weight = windowS - Math.abs(other - second);
        rates[second] += weight * counts[other];
        weightSum += weight;
      }
      rates[second] /= weightSum;
    }
    return rates;
  }

  @Override
  public @Nullable TraceLine readLine() {
    while (output.isEmpty() && secondStartMs < endMs) {
      emitSecond();
      secondStartMs += 1000;
    }
    return output.pollFirst();
  }

  private void emitSecond() {
    List<TraceLine> lines = new ArrayList<>();
    Map<String, List<MessageLine>> messagesByMatch = new LinkedHashMap<>();
    latestLines.keySet().forEach(match -> messagesByMatch.put(match, new ArrayList<>()));
    while (nextInput != null && nextInput.timeMs() < secondStartMs + 1000) {
      if (nextInput instanceof MessageLine message) {
        messagesByMatch.computeIfAbsent(message.match(), match -> new ArrayList<>()).add(message);
      } else {
        lines.add(nextInput);
      }
      nextInput = reader.readLine();
    }
    messagesByMatch.forEach((match, messages) -> addMessages(match, messages, lines));
    lines.sort(Comparator.comparingLong(TraceLine::timeMs));
    output.addAll(lines);
  }

  /** Repeats the match's latest text at each step's start, so the rate is followed across gaps. */
  private void addMessages(String match, List<MessageLine> messages, List<TraceLine> lines) {
    NavigableMap<Long, List<MessageLine>> messagesByTimeMs = spreadEqualTimes(messages);
    for (long timeMs = secondStartMs; timeMs < secondStartMs + 1000; timeMs += STEP_MS) {
      messagesByTimeMs.putIfAbsent(timeMs, new ArrayList<>());
    }
    double rate = scale * requireNonNull(ratesByMatch.get(match))[(int) (secondStartMs / 1000)];
    messagesByTimeMs.forEach(
        (timeMs, group) -> {
          if (group.isEmpty() && latestLines.containsKey(match)) {
            group.add(latestLines.get(match));
          }
          long durationMs =
              requireNonNullElse(messagesByTimeMs.higherKey(timeMs), secondStartMs + 1000) - timeMs;
          for (MessageLine message : group) {
            double weight = Math.rint(rate * durationMs / group.size()) / 1000;
            lines.add(message.withSchedule(timeMs, weight));
            latestLines.put(match, message);
          }
        });
  }

  /** Spreads messages that share a time until the next message or the end of the second. */
  private NavigableMap<Long, List<MessageLine>> spreadEqualTimes(List<MessageLine> messages) {
    NavigableMap<Long, List<MessageLine>> recorded =
        messages.stream().collect(groupingBy(MessageLine::timeMs, TreeMap::new, toList()));
    NavigableMap<Long, List<MessageLine>> spread = new TreeMap<>();
    recorded.forEach(
        (timeMs, group) -> {
          long gapMs =
              requireNonNullElse(recorded.higherKey(timeMs), secondStartMs + 1000) - timeMs;
          for (int index = 0; index < group.size(); index++) {
            spread
                .computeIfAbsent(timeMs + gapMs * index / group.size(), unused -> new ArrayList<>())
                .add(group.get(index));
          }
        });
    return spread;
  }

  @Override
  public void close() {
    reader.close();
  }
}
