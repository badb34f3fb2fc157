package dev.headstart.autoscaler.pool;

/**
 * The fleet that a policy requests.
 *
 * @param hotCapacity messages per second that must be hot, or become hot as soon as possible
 * @param totalCapacity messages per second of all pools together, warm included; the surplus over
 *     {@code hotCapacity} is limited by {@code max_warm_workers}
 * @param minHotWorkers lower bound of the hot worker count
 * @param shrinkAllowed whether workers may be suspended or terminated
 * @param reason why {@code hotCapacity} is needed; copied to the actions
 */
public record PoolTarget(
    double hotCapacity,
    double totalCapacity,
    int minHotWorkers,
    boolean shrinkAllowed,
    String reason) {}
