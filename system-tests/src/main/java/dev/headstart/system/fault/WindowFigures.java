package dev.headstart.system.fault;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The timing figures of one {@link Window}.
 *
 * @param offeredOnTimeShare of the worst match in the worst minute; a refused message is late
 * @param acknowledgedOnTimeShare the same, over acknowledged messages
 * @param stallMs the longest gap in any shard's output that overlaps the window; it includes the
 *     consumer's failover
 * @param takeoverMs from the window's start until a controller of a higher epoch reports an alert
 * @param available whether any broker was ready or acknowledged a batch
 */
record WindowFigures(
    double offeredRate,
    double onTimeRate,
    double offeredOnTimeShare,
    double acknowledgedOnTimeShare,
    long stallMs,
    long maxLatencyMs,
    Map<String, Integer> refusedByReason,
    Optional<Long> takeoverMs,
    boolean available) {

  static WindowFigures computeFigures(History history, Window window) {
    List<History.BatchOutcome> batches =
        history.batches().stream()
            .filter(batch -> window.containsTime(batch.scheduledMs()))
            .toList();
    double durationSeconds = (window.endMs() - window.startMs()) / 1000.0;
    return new WindowFigures(
        batches.stream().mapToLong(History.BatchOutcome::messageCount).sum() / durationSeconds,
        batches.stream()
                .flatMap(batch -> batch.onTimeByMatch().stream())
                .mapToLong(Integer::longValue)
                .sum()
            / durationSeconds,
        computeWorstShare(batches, window),
        computeWorstShare(
            batches.stream().filter(History.BatchOutcome::wasAcknowledged).toList(), window),
        history.gaps().stream()
            .filter(gap -> gap.endMs() > window.startMs() && gap.startMs() < window.endMs())
            .mapToLong(gap -> gap.endMs() - gap.startMs())
            .max()
            .orElse(0),
        batches.stream().mapToLong(History.BatchOutcome::maxLatencyMs).max().orElse(0),
        batches.stream()
            .filter(History.BatchOutcome::wasRefused)
            .collect(
                Collectors.toMap(
                    batch -> batch.attempts().get(batch.attempts().size() - 1).reason(),
                    History.BatchOutcome::messageCount,
                    Integer::sum)),
        findTakeoverMs(history, window),
        wasAvailable(history, window));
  }

  private static double computeWorstShare(List<History.BatchOutcome> batches, Window window) {
    int minuteCount = (int) ((window.endMs() - window.startMs()) / 60_000) + 1;
    long[] offeredCounts = new long[minuteCount * BatchContent.MATCH_COUNT];
    long[] onTimeCounts = new long[offeredCounts.length];
    for (History.BatchOutcome batch : batches) {
      int minute = (int) ((batch.scheduledMs() - window.startMs()) / 60_000);
      for (int match = 0; match < BatchContent.MATCH_COUNT; match++) {
        offeredCounts[minute * BatchContent.MATCH_COUNT + match] +=
            batch.offeredByMatch().get(match);
        onTimeCounts[minute * BatchContent.MATCH_COUNT + match] += batch.onTimeByMatch().get(match);
      }
    }
    return IntStream.range(0, offeredCounts.length)
        .filter(index -> offeredCounts[index] > 0)
        .mapToDouble(index -> onTimeCounts[index] / (double) offeredCounts[index])
        .min()
        .orElse(0);
  }

  private static Optional<Long> findTakeoverMs(History history, Window window) {
    long previousEpoch =
        history.samples().stream()
            .filter(sample -> sample.timeMs() < window.startMs())
            .mapToLong(History.StatusSample::epoch)
            .max()
            .orElse(Long.MAX_VALUE);
    return history.samples().stream()
        .filter(sample -> window.containsTime(sample.timeMs()))
        .filter(sample -> sample.epoch() > previousEpoch && !sample.alertedMatches().isEmpty())
        .map(sample -> sample.timeMs() - window.startMs())
        .findFirst();
  }

  private static boolean wasAvailable(History history, Window window) {
    return history.samples().stream()
            .anyMatch(sample -> sample.ready() && window.containsTime(sample.timeMs()))
        || history.batches().stream()
            .flatMap(batch -> batch.attempts().stream())
            .anyMatch(
                attempt ->
                    attempt.status() == 200
                        && window.containsTime(attempt.startMs())
                        && window.containsTime(attempt.endMs()));
  }
}
