package dev.headstart.simulator.traffic;

import dev.headstart.autoscaler.signal.TrafficDigest;
import dev.headstart.workload.trace.EventLine;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.MessageSpan;
import dev.headstart.workload.trace.TraceExpander;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The part of a trace that is due in one interval, before sampling. */
final class OfferedLines implements TraceExpander.Sink {
  /** {@code count} messages of one line. */
  record Offer(MessageLine line, long count) {}

  final List<Offer> offers = new ArrayList<>();
  private final long startMs;
  private final Map<String, long[]> countsByMatch = new LinkedHashMap<>();
  private final List<EventLine> events = new ArrayList<>();
  private int step;

  private OfferedLines(long startMs) {
    this.startMs = startMs;
  }

  static OfferedLines readInterval(TraceExpander expander, long startMs) {
    OfferedLines lines = new OfferedLines(startMs);
    for (; lines.step < Interval.STEP_COUNT; lines.step++) {
      expander.advanceTo((startMs + (lines.step + 1) * Interval.STEP_MS) * 1000, lines);
    }
    return lines;
  }

  Interval toInterval(List<TrafficDigest> digests) {
    double textByteCount = 0;
    long messageCount = 0;
    for (Offer offer : offers) {
      textByteCount +=
          (double) offer.count * offer.line.text().getBytes(StandardCharsets.UTF_8).length;
      messageCount += offer.count;
    }
    return new Interval(
        startMs,
        countsByMatch,
        textByteCount / Math.max(1, messageCount),
        digests,
        List.copyOf(events));
  }

  @Override
  public void acceptMessages(MessageSpan span, long fromIndex, long toIndex) {
    countsByMatch
            .computeIfAbsent(span.line().match(), match -> new long[Interval.STEP_COUNT])[step] +=
        toIndex - fromIndex;
    offers.add(new Offer(span.line(), toIndex - fromIndex));
  }

  @Override
  public void acceptEvent(EventLine event) {
    events.add(event);
  }
}
