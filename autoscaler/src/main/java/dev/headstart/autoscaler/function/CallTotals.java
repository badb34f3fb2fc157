package dev.headstart.autoscaler.function;

import org.jspecify.annotations.Nullable;

/**
 * Sums over function calls.
 *
 * @param startCount calls that were the first of their instance
 * @param startMs the time that those waited for their instance
 * @param scoredCount the messages of full tasks on instances that were running
 * @param scoringMs the duration of those calls
 * @param billedMs the duration of all calls that the provider did not refuse
 * @param lastError null if no call failed
 */
public record CallTotals(
    int startCount,
    double startMs,
    double scoredCount,
    double scoringMs,
    double billedMs,
    int failedTaskCount,
    int failedWarmUpCount,
    @Nullable String lastError) {
  public static final CallTotals ZERO = new CallTotals(0, 0, 0, 0, 0, 0, 0, null);

  public static CallTotals ofStarts(int count, double totalMs) {
    return new CallTotals(count, totalMs, 0, 0, 0, 0, 0, null);
  }

  public static CallTotals ofScoring(double messageCount, double durationMs) {
    return new CallTotals(0, 0, messageCount, durationMs, 0, 0, 0, null);
  }

  public static CallTotals ofBilledTime(double durationMs) {
    return new CallTotals(0, 0, 0, 0, durationMs, 0, 0, null);
  }

  public static CallTotals ofFailures(int taskCount, int warmUpCount, String error) {
    return new CallTotals(0, 0, 0, 0, 0, taskCount, warmUpCount, error);
  }

  public CallTotals plus(CallTotals later) {
    return new CallTotals(
        startCount + later.startCount,
        startMs + later.startMs,
        scoredCount + later.scoredCount,
        scoringMs + later.scoringMs,
        billedMs + later.billedMs,
        failedTaskCount + later.failedTaskCount,
        failedWarmUpCount + later.failedWarmUpCount,
        later.lastError != null ? later.lastError : lastError);
  }
}
