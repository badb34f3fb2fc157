package dev.headstart.workload.trace;

import dev.headstart.core.InvalidInputException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The result of one validating pass over a trace. Rates and counts are at scale 1.
 *
 * @param durationS the number of timeline rows: the last line's second plus one
 * @param messageCount the sum of all weights
 * @param peakRate the largest sum of the weights in one second
 * @param matches match identifiers in order of first appearance
 * @param gapEndsMs the end of every interval longer than {@link #LOOKAHEAD_MS} between two message
 *     lines of one match, which lets {@link TraceExpander} stream with a bounded lookahead
 */
public record TraceSummary(
    int durationS,
    long lineCount,
    double messageCount,
    double peakRate,
    List<String> matches,
    List<EventLine> events,
    Map<GapStart, Long> gapEndsMs) {
  static final long LOOKAHEAD_MS = 2000;

  /** The message line after which a match has no line for more than {@link #LOOKAHEAD_MS}. */
  public record GapStart(String match, long timeMs) {}

  /** Reads and validates the whole file. A trace without a message line is invalid. */
  public static TraceSummary scanFile(Path file) {
    Map<String, Long> lastTimesMs = new LinkedHashMap<>();
    Map<GapStart, Long> gapEndsMs = new HashMap<>();
    List<EventLine> events = new ArrayList<>();
    long lineCount = 0;
    long endMs = 0;
    double messageCount = 0;
    double secondCount = 0;
    double peakRate = 0;
    try (TraceReader reader = TraceReader.open(file)) {
      for (TraceLine line = reader.readLine(); line != null; line = reader.readLine()) {
        lineCount++;
        secondCount = line.timeMs() / 1000 == endMs / 1000 ? secondCount : 0;
        endMs = line.timeMs();
        if (line instanceof MessageLine message) {
          messageCount += message.weight();
          secondCount += message.weight();
          peakRate = Math.max(peakRate, secondCount);
          Long previousMs = lastTimesMs.put(line.match(), line.timeMs());
          if (previousMs != null && line.timeMs() - previousMs > LOOKAHEAD_MS) {
            gapEndsMs.put(new GapStart(line.match(), previousMs), line.timeMs());
          }
        } else {
          events.add((EventLine) line);
        }
      }
    }
    if (lastTimesMs.isEmpty()) {
      throw new InvalidInputException("trace " + file + " is empty: it has no message lines");
    }
    return new TraceSummary(
        (int) (endMs / 1000) + 1,
        lineCount,
        messageCount,
        peakRate,
        List.copyOf(lastTimesMs.keySet()),
        events,
        gapEndsMs);
  }
}
