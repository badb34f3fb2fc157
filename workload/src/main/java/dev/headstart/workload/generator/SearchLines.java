package dev.headstart.workload.generator;

import dev.headstart.workload.trace.EventLine;
import dev.headstart.workload.trace.LineSource;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceLine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Streams the lines of a {@link SearchNight}. Not thread-safe. */
final class SearchLines implements LineSource {
  private static final double FLUSHED_SHARE = 0.3;

  private final SearchNight night;
  private final SplittableRandom random;
  private final List<SearchTexts> texts;
  private final List<RateNoise> noises;
  private final ArrayDeque<EventLine> events;
  private final ArrayDeque<TraceLine> dueLines = new ArrayDeque<>();
  private final List<MessageLine> unflushedLines = new ArrayList<>();
  private long stepCount;
  private long nextFlushMs;

  SearchLines(SearchNight night, List<EventLine> events) {
    this.night = night;
    this.events = new ArrayDeque<>(events);
    random = new SplittableRandom(night.seed).split();
    texts =
        IntStream.range(0, SearchNight.MATCH_COUNT)
            .mapToObj(
                index ->
                    new SearchTexts(
                        night.background,
                        night.recordedWindow,
                        night.options.recordedTexts(),
                        random.split()))
            .toList();
    noises =
        texts.stream()
            .map(unused -> new RateNoise(night.options.durationS(), random.split()))
            .toList();
  }

  @Override
  public @Nullable TraceLine readLine() {
    while (dueLines.isEmpty() && stepCount < (long) night.options.durationS() * night.textRate) {
      addStep(stepCount++ * 1000 / night.textRate);
    }
    return dueLines.poll();
  }

  private void addStep(long timeMs) {
    while (!events.isEmpty() && events.getFirst().timeMs() <= timeMs) {
      dueLines.add(events.removeFirst());
    }
    if (timeMs >= nextFlushMs) {
      nextFlushMs += night.flushPeriodMs;
      unflushedLines.forEach(
          line ->
              dueLines.add(new MessageLine(timeMs, line.match(), "", line.text(), line.weight())));
      unflushedLines.clear();
    }
    double timeS = timeMs / 1000.0;
    double[] baselineRates = new double[SearchNight.MATCH_COUNT];
    double[] addedRates = new double[SearchNight.MATCH_COUNT];
    double totalRate = 0;
    for (int index = 0; index < SearchNight.MATCH_COUNT; index++) {
      RateNoise noise = noises.get(index);
      baselineRates[index] =
          PlanBuilder.BASELINE / SearchNight.MATCH_COUNT * noise.computeBaselineFactor(timeS);
      addedRates[index] = night.computeAddedRate(index, timeS) * noise.computeBurstFactor(timeS);
      totalRate += baselineRates[index] + addedRates[index];
    }
    double scale =
        night.isPaused(timeS) ? 0 : Math.min(1, PlanBuilder.CEILING / totalRate) / night.textRate;
    for (int index = 0; index < SearchNight.MATCH_COUNT; index++) {
      double rate = baselineRates[index] + addedRates[index];
      boolean isReaction = random.nextDouble(rate) < addedRates[index];
      MessageLine line =
          new MessageLine(
              timeMs,
              TracePlan.formatMatchId(index),
              "",
              createText(index, isReaction, timeS),
              scale * rate);
      boolean delayed =
          night.flushPeriodMs > 0 && !isReaction && random.nextDouble() < FLUSHED_SHARE;
      if (delayed) {
        unflushedLines.add(line);
      } else {
        dueLines.add(line);
      }
    }
  }

  private String createText(int matchIndex, boolean isReaction, double timeS) {
    SearchTexts writer = texts.get(matchIndex);
    for (int index = 0; index < night.shifts.size(); index++) {
      SearchNight.TextShift shift = night.shifts.get(index);
      if (shift.matchIndex() == matchIndex
          && !(isReaction && night.dilutesWarnings)
          && timeS > shift.envelope().startS()
          && timeS < shift.envelope().getEndS()
          && random.nextDouble() < shift.share() * shift.envelope().computeHeight(timeS)) {
        return shift.form() == null
            ? "GOAL alerts and free stream https://example.com/" + random.nextInt(1000)
            : writer.createWarningText(shift.form(), index, timeS);
      }
    }
    if (isReaction) {
      return writer.createReactionText(night.hasRecordedReactions);
    }
    return random.nextDouble() < night.chantShare
        ? "come on you reds"
        : writer.createOrdinaryText(timeS);
  }
}
