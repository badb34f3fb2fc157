package dev.headstart.autoscaler.function;

/**
 * What the brokers' calls have shown.
 *
 * @param answeredCount distinct instances that have answered since the latest directive's {@link
 *     FunctionDirective#censusStartMs}
 * @param aliveCount distinct instances that have answered within {@code functions.idle_timeout}
 * @param startingCount outstanding calls that take too long for an instance that was running
 * @param calls the calls that ended since the previous reading
 * @param cost core-seconds that were billed since the previous reading
 */
public record FunctionReading(
    int answeredCount, int aliveCount, int startingCount, CallTotals calls, double cost) {
  public static final FunctionReading NONE = new FunctionReading(0, 0, 0, CallTotals.ZERO, 0);
}
