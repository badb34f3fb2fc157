package dev.headstart.core.control;

import org.jspecify.annotations.Nullable;

/**
 * The function tier. Capacities are in messages per second.
 *
 * @param ready instances that answered when they were last counted
 * @param starting calls that wait for a new instance
 * @param target the instances that the controller asks for
 * @param capacity the capacity of the ready instances
 * @param reliedCapacity the most capacity for which no machine is held
 * @param startMs the measured start time, or 0 before the first start
 * @param price the billed cores of an instance
 * @param budgetUsed the last hour's cost, as a share of {@code functions.hourly_budget}
 * @param problem null if the provider behaves as configured
 * @param lastError the error of the latest call that failed, or null
 */
public record FunctionStatus(
    int ready,
    int starting,
    int target,
    double capacity,
    double reliedCapacity,
    long startMs,
    double price,
    double budgetUsed,
    @Nullable Problem problem,
    @Nullable String lastError) {

  /** Why the tier delivers less than it is configured to. */
  public enum Problem {
    /** The provider throttles calls, refuses starts, or does not answer. */
    UNAVAILABLE,
    /** Instances answer keep-alive calls, but no task is scored in time. */
    FAILING_TASKS,
    SLOW_STARTS,
    /** The provider stops many instances between two keep-alive calls. */
    RECLAIMS,
    BUDGET
  }
}
