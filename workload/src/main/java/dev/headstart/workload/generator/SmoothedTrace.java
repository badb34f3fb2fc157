package dev.headstart.workload.generator;

import static java.util.Objects.requireNonNull;

import dev.headstart.core.InvalidInputException;
import dev.headstart.workload.trace.LineSource;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceLine;
import dev.headstart.workload.trace.TraceReader;
import dev.headstart.workload.trace.TraceSummary;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A recorded trace with its rate smoothed and scaled. Scaling a few messages per second to
 * thousands would scale the sampling noise too, so each match's rate first passes through a centred
 * triangular filter. Texts and events keep their times and only weights change, so no text arrives
 * earlier than it was recorded. Not thread-safe.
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
  private long stepStartMs;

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
    while (output.isEmpty() && stepStartMs < endMs) {
      emitStep();
      stepStartMs += STEP_MS;
    }
    return output.pollFirst();
  }

  /**
   * Repeats each match's latest line at the step's start, so that the rate is followed across gaps.
   */
  private void emitStep() {
    List<TraceLine> lines = new ArrayList<>(latestLines.values());
    while (nextInput != null && nextInput.timeMs() < stepStartMs + STEP_MS) {
      lines.add(nextInput);
      if (nextInput instanceof MessageLine message) {
        latestLines.put(message.match(), message);
      }
      nextInput = reader.readLine();
    }
    Map<String, Long> nextTimesMs = new HashMap<>();
    for (int index = lines.size() - 1; index >= 0; index--) {
      if (lines.get(index) instanceof MessageLine message) {
        long timeMs = Math.max(stepStartMs, message.timeMs());
        long durationMs = nextTimesMs.getOrDefault(message.match(), stepStartMs + STEP_MS) - timeMs;
        nextTimesMs.put(message.match(), timeMs);
        double rate =
            scale * requireNonNull(ratesByMatch.get(message.match()))[(int) (timeMs / 1000)];
        if (durationMs > 0) {
          output.addFirst(
              new MessageLine(
                  timeMs,
                  message.match(),
                  message.player(),
                  message.text(),
                  Math.rint(rate * durationMs) / 1000));
        }
      } else {
        output.addFirst(lines.get(index));
      }
    }
  }

  @Override
  public void close() {
    reader.close();
  }
}
