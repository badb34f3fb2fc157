package dev.headstart.report;

import dev.headstart.core.history.LatencyStage;
import dev.headstart.report.Problem.Effect;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Names the one cause of a window that is not held: the outcome of most of its failed messages, the
 * stage in which those spent the most time, and the recorded problem that explains that stage. Not
 * thread-safe.
 */
final class WindowCauses {
  /** The status shows a problem some seconds after it begins, and its backlog outlasts it. */
  private static final int MAX_PROBLEM_DISTANCE_S = 5;

  /** A smaller excess of the load over the capacity is within the error of the workers' rates. */
  private static final double MIN_SHORTAGE_RATIO = 1.05;

  /** Starts the last sentence of a cause. */
  private static final String EXCESS_LOAD_START = "The load reached ";

  private final FleetHistory fleets;
  private final Map<Problem, BitSet> secondsByProblem = new EnumMap<>(Problem.class);

  WindowCauses(FleetHistory fleets) {
    this.fleets = fleets;
  }

  void addProblem(int second, Problem problem) {
    secondsByProblem.computeIfAbsent(problem, key -> new BitSet()).set(second);
  }

  /**
   * @param refusedCount the refused messages of {@code window} that the contract does not permit
   * @param series the counts of the window's match, or of all matches if it spans them
   * @param total the counts of all matches
   */
  String describeCause(
      ContractWindow window,
      long refusedCount,
      TrafficCounts.Series series,
      TrafficCounts.Series total) {
    if (window.unknown()) {
      return joinSentences(
          "The brokers cannot know how many messages waited in their producers.",
          describeProblem(
              window, second -> series.getUnobserved(second).durationMs(), Effect.UNOBSERVED));
    }
    if (window.kind().equals("overload") && window.computeOnTimeShare() >= 0.99) {
      return joinSentences(
          "Above the ceiling, less than 95% of the ceiling was admitted.",
          describeShortage(window, series::getRefused, total));
    }
    long lateCount = window.required() - window.onTime() - refusedCount;
    if (refusedCount >= lateCount || window.kind().equals("recovery")) {
      Optional<String> reason = describeProblem(window, series::getRefused, Effect.REFUSAL);
      boolean isForCapacity =
          reason.map(Problem.REFUSED_FOR_CAPACITY.description::equals).orElse(true);
      return joinSentences(
          joinSentences(
              String.format(
                  Locale.ROOT, "%,d messages were refused below the ceiling.", refusedCount),
              reason),
          isForCapacity ? describeShortage(window, series::getRefused, total) : Optional.empty());
    }
    long errorCount = Math.min(lateCount, series.countErrors(window.startS(), window.endS()));
    if (2 * errorCount > lateCount) {
      return joinSentences(
          String.format(
              Locale.ROOT,
              "%,d messages were output with an error, because the scorer failed on them.",
              errorCount),
          describeProblem(window, series::getLate, Effect.NO_WORKERS));
    }
    LatencyStage stage = series.findSlowestStage(window.startS(), window.endS()).orElse(null);
    return joinSentences(
        joinSentences(
            String.format(Locale.ROOT, "%,d messages were scored late or not at all.", lateCount),
            Optional.ofNullable(stage).map(WindowCauses::describeStage)),
        stage == LatencyStage.SAVE || stage == LatencyStage.COMMIT
            ? describeProblem(window, series::getLate, Effect.SLOW_LOG)
            : stage == LatencyStage.SCORE
                ? describeProblem(window, series::getLate, Effect.NO_WORKERS)
                : describeShortage(window, series::getLate, total));
  }

  /**
   * Removes the load and the capacity of the whole cluster from a result of {@link #describeCause}.
   */
  static String removeClusterFigures(String cause) {
    int index = cause.indexOf(EXCESS_LOAD_START);
    return index < 0
        ? cause
        : cause.substring(0, index) + "The load exceeded the workers' capacity.";
  }

  private static String describeStage(LatencyStage stage) {
    return "Their longest stage was \""
        + stage.getWireName()
        + switch (stage) {
          case SAVE -> "\": they waited for the log.";
          case QUEUE -> "\": they waited for a worker.";
          case SCORE -> "\": the workers took long to answer.";
          case COMMIT -> "\": their scores waited for the log.";
        };
  }

  private Optional<String> describeShortage(
      ContractWindow window, IntToLongFunction getAffectedCount, TrafficCounts.Series total) {
    return describeProblem(window, getAffectedCount, Effect.NO_WORKERS)
        .or(() -> describeExcessLoad(window, getAffectedCount, total))
        .or(() -> describeProblem(window, getAffectedCount, Effect.SLOW_LOG))
        .or(() -> describeProblem(window, getAffectedCount, Effect.FEW_WORKERS));
  }

  private Optional<String> describeExcessLoad(
      ContractWindow window, IntToLongFunction getAffectedCount, TrafficCounts.Series total) {
    ToDoubleFunction<Integer> getCapacity = second -> fleets.getSample(second).capacityPerSecond();
    return IntStream.range(window.startS(), window.endS())
        .filter(second -> getAffectedCount.applyAsLong(second) > 0 && fleets.isKnown(second))
        .boxed()
        .filter(
            second ->
                total.getOffered(second)
                    > Math.ceil(MIN_SHORTAGE_RATIO * getCapacity.applyAsDouble(second)))
        .max(
            Comparator.comparingDouble(
                second -> total.getOffered(second) - getCapacity.applyAsDouble(second)))
        .map(
            second ->
                String.format(
                    Locale.ROOT,
                    EXCESS_LOAD_START + "%,d/s while the workers could score %,.0f/s.",
                    total.getOffered(second),
                    getCapacity.applyAsDouble(second)));
  }

  /** Describes the problem with {@code effect} that accompanied the most affected messages. */
  private Optional<String> describeProblem(
      ContractWindow window, IntToLongFunction getAffectedCount, Effect effect) {
    int distanceS =
        effect == Effect.UNOBSERVED || effect == Effect.REFUSAL ? 0 : MAX_PROBLEM_DISTANCE_S;
    String description = null;
    long maxCount = 0;
    for (Map.Entry<Problem, BitSet> entry : secondsByProblem.entrySet()) {
      if (entry.getKey().effect == effect) {
        long count =
            IntStream.range(window.startS(), window.endS())
                .filter(
                    second ->
                        !entry
                            .getValue()
                            .get(Math.max(0, second - distanceS), second + distanceS + 1)
                            .isEmpty())
                .mapToLong(getAffectedCount)
                .sum();
        if (count > maxCount) {
          maxCount = count;
          description = entry.getKey().description;
        }
      }
    }
    return Optional.ofNullable(description);
  }

  private static String joinSentences(String first, Optional<String> second) {
    return first + second.map(sentence -> " " + sentence).orElse("");
  }
}
