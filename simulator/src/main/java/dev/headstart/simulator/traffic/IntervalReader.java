package dev.headstart.simulator.traffic;

import dev.headstart.autoscaler.signal.TrafficDigest;
import dev.headstart.autoscaler.signal.TrafficSampler;
import dev.headstart.workload.trace.EventLine;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.MessageSpan;
import dev.headstart.workload.trace.TraceExpander;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Cuts a trace into intervals, and passes its texts through the production samplers of three
 * brokers.
 */
final class IntervalReader implements TraceExpander.Sink {
  private static final byte[] NO_TEXT = {};

  private final TraceExpander expander;
  private final boolean withTexts;
  private final List<TrafficSampler> samplers;
  private Map<String, long[]> countsByMatch = new LinkedHashMap<>();
  private final List<EventLine> events = new ArrayList<>();
  private int step;

  /** Without texts, digests hold counts only, and one sampler suffices. */
  IntervalReader(TraceExpander expander, boolean withTexts) {
    this.expander = expander;
    this.withTexts = withTexts;
    samplers = Stream.of("1", "2", "3").limit(withTexts ? 3 : 1).map(TrafficSampler::new).toList();
  }

  Interval readInterval(long startMs) {
    countsByMatch = new LinkedHashMap<>();
    events.clear();
    for (step = 0; step < Interval.STEP_COUNT; step++) {
      expander.advanceTo((startMs + (step + 1) * Interval.STEP_MS) * 1000, this);
    }
    List<TrafficDigest> digests =
        samplers.stream().map(sampler -> sampler.drain(Interval.DURATION_MS)).toList();
    return new Interval(startMs, countsByMatch, digests, List.copyOf(events));
  }

  @Override
  public void acceptMessages(MessageSpan span, long fromIndex, long toIndex) {
    MessageLine line = span.line();
    long count = toIndex - fromIndex;
    countsByMatch.computeIfAbsent(line.match(), match -> new long[Interval.STEP_COUNT])[step] +=
        count;
    byte[] text = withTexts ? line.text().getBytes(StandardCharsets.UTF_8) : NO_TEXT;
    samplers
        .get((int) (line.timeMs() % samplers.size()))
        .offer(line.match(), text, 0, text.length, (double) count);
  }

  @Override
  public void acceptEvent(EventLine event) {
    events.add(event);
  }
}
