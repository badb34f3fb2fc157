package dev.headstart.report;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One second of a run.
 *
 * @param capacity messages per second that the hot workers can score
 * @param p99Ms over the scored messages scheduled in this second; absent if there are none
 * @param stageMs the mean time of those messages in each stage; absent in a simulation
 * @param signals each signal's highest level over all matches; 1 is its firing threshold
 */
public record TimelineRow(
    int timeS,
    int hot,
    int starting,
    int warm,
    int coldStarts,
    long capacity,
    @Nullable Long p50Ms,
    @Nullable Long p99Ms,
    @Nullable Map<String, Double> stageMs,
    Map<String, MatchCounts> matches,
    Map<String, Double> signals) {
  TimelineRow withoutIdleMatches() {
    Map<String, MatchCounts> active = new TreeMap<>(matches);
    active.values().removeIf(counts -> counts.offered() == 0);
    return new TimelineRow(
        timeS, hot, starting, warm, coldStarts, capacity, p50Ms, p99Ms, stageMs, active, signals);
  }
}
