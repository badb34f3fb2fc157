package dev.headstart.autoscaler.function;

import dev.headstart.autoscaler.admission.CapacityOutlook;
import dev.headstart.core.config.FunctionsConfig;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalDouble;

/**
 * Schedules the rounds that start, keep and count instances. Not thread-safe.
 *
 * <p>An instance is ready only if it has answered in the current <em>census</em>, which begins with
 * a round every {@code keep_alive}, at a warning, and after a failed task. That round also restarts
 * the instances that the provider has reclaimed.
 */
final class InstancePool {
  static final int HOLD_MS = 100;

  /** After this long and the hold, the answers of a round have been reported. */
  private static final long REPORT_DELAY_MS = 1200;

  private static final long MIN_ROUND_INTERVAL_MS = 500;
  private static final long MIN_CENSUS_INTERVAL_MS = 3000;
  private static final int MAX_RETRY_EXPONENT = 3;

  /** A smaller deficit waits for the next census, because a round bills every idle instance. */
  private static final double TOLERATED_DEFICIT = 0.02;

  private record StartBatch(long timeMs, int count) {}

  private final FunctionsConfig config;
  private final Deque<StartBatch> batches = new ArrayDeque<>();
  private FunctionDirective directive = FunctionDirective.NONE;
  private int requestedCount;
  private int readyCount;
  private int startingCount;
  private double startTokens;
  private long lastUpdateMs;
  private boolean censusRequested = true;
  private int retryCount;
  private boolean lastStartsFailed;
  private long nextRetryMs;

  /** The count that the provider has been asked for since {@code goalSinceMs}. */
  private int goalCount;

  private long goalSinceMs;

  /** The ready count when the census began, or 0 once it is judged. */
  private int censusCount;

  /** The starts that ended during the census, less those that no reclaim has caused. */
  private int censusStartCount;

  /** Continues with the {@code aliveCount} instances that an earlier controller has kept. */
  InstancePool(FunctionsConfig config, int aliveCount, long nowMs) {
    this.config = config;
    requestedCount = Math.min(aliveCount, config.maxInstances());
    readyCount = requestedCount;
    startTokens = config.startBurst();
    lastUpdateMs = nowMs;
    goalSinceMs = nowMs;
    nextRetryMs = nowMs;
    directive =
        new FunctionDirective(readyCount, 0, 0, HOLD_MS, nowMs - config.keepAlive().toMillis());
  }

  /** Returns the share of the instances that was reclaimed, if a census has just shown it. */
  OptionalDouble addReading(FunctionReading reading, long nowMs) {
    startTokens =
        Math.min(
            config.startBurst(),
            startTokens + config.startRate().perSecond() * (nowMs - lastUpdateMs) / 1000);
    lastUpdateMs = nowMs;
    if (directive.roundId() == 0) {
      return OptionalDouble.empty(); // The reading belongs to no census of this pool.
    }
    boolean reported = isReported(directive.censusStartMs(), nowMs);
    readyCount =
        Math.min(requestedCount, Math.max(reported ? 0 : readyCount, reading.answeredCount()));
    startingCount = reading.startingCount();
    censusStartCount += reading.calls().startCount();
    censusRequested |= reading.calls().failedTaskCount() > 0;
    lastStartsFailed |= reading.calls().failedWarmUpCount() > 0;
    if (!reported || censusCount == 0) {
      return OptionalDouble.empty();
    }
    double share =
        Math.max(0, Math.min(1, (double) (startingCount + censusStartCount) / censusCount));
    censusCount = 0;
    return OptionalDouble.of(share);
  }

  /** Has the instances counted, and the missing ones restarted, as soon as possible. */
  void requestCensus() {
    censusRequested = true;
  }

  /** Returns the directive that moves the pool towards {@code targetCount} instances. */
  FunctionDirective planRound(int targetCount, long nowMs) {
    requestedCount = Math.min(requestedCount, targetCount);
    readyCount = Math.min(readyCount, requestedCount);
    batches.removeIf(batch -> nowMs - batch.timeMs() > getStartTimeoutMs());
    goalCount = Math.min(goalCount, requestedCount);
    long censusAgeMs = nowMs - directive.censusStartMs();
    boolean beginsCensus =
        censusAgeMs >= config.keepAlive().toMillis()
            || (censusRequested && censusAgeMs >= MIN_CENSUS_INTERVAL_MS);
    int failedCount = nowMs >= nextRetryMs ? countFailedStarts(nowMs) : 0;
    int deficit = (int) Math.min(startTokens, targetCount - requestedCount + failedCount);
    if (beginsCensus
        || (deficit > TOLERATED_DEFICIT * targetCount
            && nowMs - directive.roundId() >= MIN_ROUND_INTERVAL_MS)) {
      beginRound(deficit, Math.min(deficit, failedCount), beginsCensus, nowMs);
    }
    if (hasAbout(goalCount)) {
      retryCount = hasAbout(requestedCount) ? 0 : retryCount;
      goalCount = requestedCount;
      goalSinceMs = nowMs;
    }
    return new FunctionDirective(
        readyCount,
        directive.roundId(),
        directive.startCount(),
        directive.holdMs(),
        directive.censusStartMs());
  }

  int getReadyCount() {
    return readyCount;
  }

  int getStartingCount() {
    return startingCount;
  }

  /** Returns whether {@code count} instances are ready, but for a tolerated deficit. */
  boolean hasAbout(int count) {
    return readyCount >= count - (int) (TOLERATED_DEFICIT * count);
  }

  /** Returns whether the provider has not supplied the requested instances in time. */
  boolean isOverdue(long nowMs) {
    return nowMs - goalSinceMs > getStartTimeoutMs();
  }

  /** Returns the longest start time with which the tier is usable. */
  long getStartTimeoutMs() {
    return 2 * config.start().toMillis() + 2 * REPORT_DELAY_MS;
  }

  /** Returns when the requested starts are due, if each takes {@code startMs}. */
  List<CapacityOutlook.Arrival> listArrivals(long startMs, double instanceRate, long nowMs) {
    List<CapacityOutlook.Arrival> arrivals = new ArrayList<>();
    int remainingCount = requestedCount - readyCount - countFailedStarts(nowMs);
    for (Iterator<StartBatch> newestFirst = batches.descendingIterator();
        newestFirst.hasNext() && remainingCount > 0; ) {
      StartBatch batch = newestFirst.next();
      long delayMs = batch.timeMs() + startMs - nowMs;
      int count = Math.min(remainingCount, batch.count());
      remainingCount -= count;
      if (delayMs > -MIN_ROUND_INTERVAL_MS) {
        arrivals.add(0, new CapacityOutlook.Arrival(Math.max(0, delayMs), count * instanceRate));
      }
    }
    return arrivals;
  }

  private void beginRound(int startCount, int retriedCount, boolean beginsCensus, long nowMs) {
    if (retriedCount > 0) {
      retryCount = Math.min(MAX_RETRY_EXPONENT, retryCount + 1);
      nextRetryMs = nowMs + (REPORT_DELAY_MS << retryCount);
    }
    if (beginsCensus) {
      censusRequested = false;
      censusCount = readyCount;
      censusStartCount = readyCount - requestedCount + retriedCount;
    }
    if (startCount > 0) {
      batches.add(new StartBatch(nowMs, startCount));
      startTokens -= startCount;
      requestedCount += startCount - retriedCount;
      censusStartCount -= startCount;
    }
    // If no call failed, some overlapped too little and reached one instance, so the hold grows.
    int holdMs = retriedCount > 0 && !lastStartsFailed ? HOLD_MS << retryCount : HOLD_MS;
    lastStartsFailed &= startCount == 0;
    directive =
        new FunctionDirective(
            readyCount,
            nowMs,
            startCount,
            holdMs,
            beginsCensus ? nowMs : directive.censusStartMs());
  }

  /** Counts the requested instances that are neither ready nor possibly starting. */
  private int countFailedStarts(long nowMs) {
    int unreportedCount = 0;
    for (StartBatch batch : batches) {
      unreportedCount += isReported(batch.timeMs(), nowMs) ? 0 : batch.count();
    }
    return Math.max(0, requestedCount - readyCount - startingCount - unreportedCount);
  }

  private boolean isReported(long roundMs, long nowMs) {
    return nowMs - roundMs >= REPORT_DELAY_MS + directive.holdMs();
  }
}
