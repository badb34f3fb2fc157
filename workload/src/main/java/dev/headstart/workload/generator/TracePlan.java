package dev.headstart.workload.generator;

import dev.headstart.report.GroundTruth;
import dev.headstart.workload.trace.EventLine;
import dev.headstart.workload.trace.GroundTruthFile;
import dev.headstart.workload.trace.LineSource;
import dev.headstart.workload.trace.TraceOutputs;
import dev.headstart.workload.trace.TraceWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;

/**
 * Everything about a synthetic trace except its lines. Immutable; each stream of it is identical.
 */
public final class TracePlan {
  private final int durationS;
  private final List<EventLine> events;
  private final GroundTruth truth;
  private final Supplier<LineSource> lineSources;

  TracePlan(
      int durationS, List<EventLine> events, GroundTruth truth, Supplier<LineSource> lineSources) {
    this.durationS = durationS;
    this.events = List.copyOf(events);
    this.truth = truth;
    this.lineSources = lineSources;
  }

  public LineSource openLines() {
    return lineSources.get();
  }

  public TracePlan withTags(RandomTags tags) {
    return new TracePlan(durationS, events, truth, () -> tags.wrapLines(openLines()));
  }

  /** Writes the trace and its ground truth, and returns the trace's line count. */
  public long writeFiles(Path traceFile) throws IOException {
    TraceOutputs.prepareGeneratedTrace(traceFile, lineSources);
    long lineCount = TraceWriter.writeAll(openLines(), traceFile);
    GroundTruthFile.writeBeside(traceFile, truth);
    return lineCount;
  }

  public int getDurationS() {
    return durationS;
  }

  public List<EventLine> getEvents() {
    return events;
  }

  public GroundTruth getTruth() {
    return truth;
  }

  static String formatMatchId(int matchIndex) {
    return "m" + (matchIndex + 1);
  }

  static String formatPlayerId(int playerIndex) {
    return "p" + (playerIndex + 1);
  }
}
