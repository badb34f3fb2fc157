package dev.headstart.autoscaler.pool;

import java.util.List;

/**
 * The actions that move the fleet towards a target.
 *
 * @param limits names of the limits that kept the plan below the target
 */
public record PoolPlan(List<PoolAction> actions, List<String> limits) {}
