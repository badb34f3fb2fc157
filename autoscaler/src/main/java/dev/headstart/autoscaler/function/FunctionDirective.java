package dev.headstart.autoscaler.function;

import dev.headstart.core.config.FunctionsConfig;

/**
 * How the brokers, together, call the function.
 *
 * <p>No caller can address an instance: the provider starts one for a call that finds none idle. So
 * a <em>round</em> occupies every ready instance at once, which keeps it from being stopped, and
 * each further call of the round starts an instance.
 *
 * @param concurrency the most calls that may be outstanding on running instances
 * @param roundId changes for each round
 * @param startCount the calls of the round beyond {@code concurrency}
 * @param holdMs how long a call of the round occupies its instance
 * @param censusStartMs since when the instances that answer are counted, on the controller's clock
 */
public record FunctionDirective(
    int concurrency, long roundId, int startCount, int holdMs, long censusStartMs) {
  /** A task goes to a function that is billed per request once it has been queued this long. */
  private static final long OVERFLOW_WAIT_MS = 100;

  public static final FunctionDirective NONE = new FunctionDirective(0, 0, 0, 0, 0);

  /** Returns how long a message waits for a machine, which is paid for, before it overflows. */
  public static long getOverflowWaitMs(FunctionsConfig config) {
    return config.billing() == FunctionsConfig.Billing.REQUEST ? OVERFLOW_WAIT_MS : 0;
  }
}
