package dev.headstart.autoscaler.pool;

import java.util.List;

/**
 * The fleet that a policy requests. Capacities are in messages per second.
 *
 * @param levels ascending: the hot capacity, then that plus each warm tier from fastest to slowest
 * @param survivingCapacity hot capacity that must remain after the loss of any one machine
 * @param minHotWorkers lower bound of the hot worker count
 * @param maxSuspendingCapacity upper bound of the capacity that slow suspensions make unavailable
 * @param reason why the capacity is needed; copied to the actions
 */
public record PoolTarget(
    List<Double> levels,
    double survivingCapacity,
    int minHotWorkers,
    double maxSuspendingCapacity,
    Shrink shrink,
    String reason) {

  /** What may happen to surplus workers. */
  public enum Shrink {
    NONE,
    /** They are suspended, or stay hot if no tier has room. */
    SUSPEND,
    /** Those without room are terminated, and so is a reserve that stays too large. */
    TERMINATE,
    /** No match is live: everything above the last level is terminated at once. */
    RELEASE
  }

  public double getHotCapacity() {
    return levels.get(0);
  }

  public double getTotalCapacity() {
    return levels.get(levels.size() - 1);
  }

  /**
   * Returns what remains if functions hold {@code capacity}, and at least {@code base} stays hot.
   */
  public PoolTarget subtractCapacity(double capacity, double base) {
    return new PoolTarget(
        levels.stream().map(level -> Math.max(base, level - capacity)).toList(),
        Math.max(0, survivingCapacity - capacity),
        minHotWorkers,
        maxSuspendingCapacity,
        shrink,
        getTotalCapacity() - capacity <= base
            ? "the base load, beyond which functions score"
            : reason);
  }

  PoolTarget withLevels(List<Double> otherLevels) {
    return new PoolTarget(
        otherLevels, survivingCapacity, minHotWorkers, maxSuspendingCapacity, shrink, reason);
  }

  /** Returns a copy in which every level is higher by {@code capacity}, up to the total. */
  public PoolTarget raiseLevels(double capacity) {
    return withLevels(
        levels.stream().map(level -> Math.min(level + capacity, getTotalCapacity())).toList());
  }
}
