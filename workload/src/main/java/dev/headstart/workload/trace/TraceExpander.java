package dev.headstart.workload.trace;

import dev.headstart.core.InvalidInputException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Turns trace lines into a send schedule, for both the replayer and the simulator.
 *
 * <p>A message line stands for {@code weight * scale} messages, spread evenly until the match's
 * next message line; a match's last line is spread to the end of its second. Fractions carry over
 * to the match's next line, so totals are exact at any scale. Memory is bounded by two seconds of
 * lines. Not thread-safe.
 */
public final class TraceExpander implements AutoCloseable {
  /** Receives the schedule. Each match's messages arrive in schedule order. */
  public interface Sink {
    /**
     * Messages {@code fromIndex} (inclusive) to {@code toIndex} (exclusive) of the span are due.
     */
    void acceptMessages(MessageSpan span, long fromIndex, long toIndex);

    void acceptEvent(EventLine event);
  }

  private static final class MatchSchedule {
    final ArrayDeque<MessageSpan> spans = new ArrayDeque<>();
    @Nullable MessageLine openLine;
    double carriedFraction = 0.5;
    long emittedCount;
  }

  private final LineSource source;
  private final Map<TraceSummary.GapStart, Long> gapEndsMs;
  private final double scale;
  private final Map<String, MatchSchedule> schedules = new LinkedHashMap<>();
  private final ArrayDeque<EventLine> events = new ArrayDeque<>();
  private long readTimeMs = -1;
  private boolean sourceExhausted;
  private long nextId;

  /** Expands {@code source}, whose long gaps are listed in {@link TraceSummary#gapEndsMs}. */
  public TraceExpander(
      LineSource source, Map<TraceSummary.GapStart, Long> gapEndsMs, double scale) {
    if (!(scale > 0 && scale <= 1e6)) {
      source.close();
      throw new InvalidInputException("scale must be above 0 and at most 1000000, found " + scale);
    }
    this.source = source;
    this.gapEndsMs = gapEndsMs;
    this.scale = scale;
  }

  /** Opens a file that {@link TraceSummary#scanFile} has validated. */
  public static TraceExpander open(Path file, TraceSummary summary, double scale) {
    return new TraceExpander(TraceReader.open(file), summary.gapEndsMs(), scale);
  }

  /**
   * Emits everything that is scheduled before {@code timeUs} and was not emitted yet.
   *
   * @return whether the trace has anything left
   */
  public boolean advanceTo(long timeUs, Sink sink) {
    readUntil(timeUs / 1000 + TraceSummary.LOOKAHEAD_MS + 1);
    while (!events.isEmpty() && events.getFirst().timeMs() * 1000 < timeUs) {
      sink.acceptEvent(events.removeFirst());
    }
    boolean hasMore = !sourceExhausted || !events.isEmpty();
    for (MatchSchedule schedule : schedules.values()) {
      closeLineBeforeGap(schedule);
      emitDueMessages(schedule, timeUs, sink);
      hasMore |= !schedule.spans.isEmpty();
    }
    return hasMore;
  }

  private void readUntil(long timeMs) {
    while (!sourceExhausted && readTimeMs <= timeMs) {
      TraceLine line = source.readLine();
      if (line == null) {
        sourceExhausted = true;
        return;
      }
      readTimeMs = line.timeMs();
      if (line instanceof MessageLine message) {
        MatchSchedule schedule =
            schedules.computeIfAbsent(line.match(), match -> new MatchSchedule());
        if (schedule.openLine != null) {
          addSpan(schedule, schedule.openLine, message.timeMs());
        }
        schedule.openLine = message;
      } else {
        events.addLast((EventLine) line);
      }
    }
  }

  private void closeLineBeforeGap(MatchSchedule schedule) {
    MessageLine line = schedule.openLine;
    if (line != null
        && (sourceExhausted || readTimeMs - line.timeMs() > TraceSummary.LOOKAHEAD_MS)) {
      long endOfSecondMs = (line.timeMs() / 1000 + 1) * 1000;
      var gap = new TraceSummary.GapStart(line.match(), line.timeMs());
      addSpan(schedule, line, gapEndsMs.getOrDefault(gap, endOfSecondMs));
      schedule.openLine = null;
    }
  }

  private void addSpan(MatchSchedule schedule, MessageLine line, long endMs) {
    double exactCount = line.weight() * scale + schedule.carriedFraction;
    long count = (long) exactCount;
    schedule.carriedFraction = exactCount - count;
    if (count > 0) {
      schedule.spans.addLast(new MessageSpan(line, endMs, count, nextId));
      nextId += count;
    }
  }

  private static void emitDueMessages(MatchSchedule schedule, long timeUs, Sink sink) {
    while (!schedule.spans.isEmpty()) {
      MessageSpan span = schedule.spans.getFirst();
      long dueCount = span.countBefore(timeUs);
      if (dueCount > schedule.emittedCount) {
        sink.acceptMessages(span, schedule.emittedCount, dueCount);
        schedule.emittedCount = dueCount;
      }
      if (dueCount < span.count()) {
        return;
      }
      schedule.spans.removeFirst();
      schedule.emittedCount = 0;
    }
  }

  @Override
  public void close() {
    source.close();
  }
}
