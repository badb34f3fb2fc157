package dev.headstart.workload.generator;

import dev.headstart.workload.trace.EventLine;
import dev.headstart.workload.trace.GroundTruth;
import dev.headstart.workload.trace.LineSource;
import dev.headstart.workload.trace.TraceWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Everything about a synthetic trace except its lines. Immutable; each stream of it is identical.
 */
public final class TracePlan {
  final int durationS;
  final double[] baselineRates;
  final double maxRate;
  final List<Episode> episodes;
  final Vocabulary vocabulary;
  private final List<EventLine> events;
  private final GroundTruth truth;

  TracePlan(
      int durationS,
      double[] baselineRates,
      double maxRate,
      List<Episode> episodes,
      List<EventLine> events,
      Vocabulary vocabulary,
      GroundTruth truth) {
    this.durationS = durationS;
    this.baselineRates = baselineRates;
    this.maxRate = maxRate;
    this.episodes = episodes;
    this.events = events;
    this.vocabulary = vocabulary;
    this.truth = truth;
  }

  public LineSource openLines() {
    return new TraceGenerator(this);
  }

  /** Writes the trace and its ground truth, and returns the trace's line count. */
  public long writeFiles(Path traceFile) throws IOException {
    long lineCount = TraceWriter.writeAll(openLines(), traceFile);
    truth.writeBeside(traceFile);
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
