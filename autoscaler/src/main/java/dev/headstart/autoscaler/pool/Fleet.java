package dev.headstart.autoscaler.pool;

import dev.headstart.core.config.WarmTier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/**
 * The usable workers at one instant, with their counts and capacities by state and by level. Level
 * 0 is the hot pool, and level k the k-th warm tier. A suspending worker counts as warm.
 */
public final class Fleet {
  static final double EPSILON = 1e-6;

  private static final class Pool {
    final List<PoolWorker> workers = new ArrayList<>();
    double capacity;
  }

  private final int totalCount;
  private final int coldSlotCount;
  private final List<WarmTier> tiers;
  private final ToLongFunction<WarmTier> resumeMs;
  private final Predicate<WarmTier> isHanging;
  private final ToDoubleFunction<String> workerRate;
  private final Pool starting = new Pool();
  private final Pool hot = new Pool();
  private final Pool warm = new Pool();
  private final Pool resuming = new Pool();
  private final int[] warmCounts;
  private final double[] warmCapacities;
  private boolean hasZones;

  /**
   * Creates a view of {@code workers}.
   *
   * @param coldSlotCount how many more workers can be launched
   * @param resumeMs each tier's measured resume delay
   * @param isHanging whether a tier must take no workers
   * @param workerRate messages per second by worker id; for an unknown id, those of a new worker
   */
  public Fleet(
      List<PoolWorker> workers,
      int coldSlotCount,
      List<WarmTier> tiers,
      ToLongFunction<WarmTier> resumeMs,
      Predicate<WarmTier> isHanging,
      ToDoubleFunction<String> workerRate) {
    this.totalCount = workers.size();
    this.coldSlotCount = coldSlotCount;
    this.tiers = tiers;
    this.resumeMs = resumeMs;
    this.isHanging = isHanging;
    this.workerRate = workerRate;
    warmCounts = new int[tiers.size() + 1];
    warmCapacities = new double[tiers.size() + 1];
    for (PoolWorker worker : workers) {
      Pool pool = getPool(worker.state());
      double rate = getRate(worker);
      pool.workers.add(worker);
      pool.capacity += rate;
      hasZones |= !worker.zone().isEmpty();
      if (pool.equals(warm)) {
        int level = getWarmLevel(worker);
        warmCounts[level]++;
        warmCapacities[level] += rate;
      }
    }
  }

  public int getCount(PoolState state) {
    return getWorkers(state).size();
  }

  public double getCapacity(PoolState state) {
    return getPool(state).capacity;
  }

  public double getRate(PoolWorker worker) {
    return workerRate.applyAsDouble(worker.id());
  }

  /** The caller must not modify the result. */
  public List<PoolWorker> getWorkers(PoolState state) {
    return getPool(state).workers;
  }

  /** Returns the tier that {@code worker} is in or resumes from. */
  public WarmTier getTier(PoolWorker worker) {
    return getTier(getWarmLevel(worker));
  }

  long getResumeMs(PoolWorker worker) {
    return resumeMs.applyAsLong(getTier(worker));
  }

  public double getTotalCapacity() {
    return starting.capacity + hot.capacity + warm.capacity + resuming.capacity;
  }

  boolean hasZones() {
    return hasZones;
  }

  /** Returns a new map of the capacity of each zone's workers in any state. */
  Map<String, Double> sumCapacityByZone() {
    Map<String, Double> capacities = new HashMap<>();
    for (Pool pool : List.of(starting, hot, warm, resuming)) {
      pool.workers.forEach(worker -> capacities.merge(worker.zone(), getRate(worker), Double::sum));
    }
    return capacities;
  }

  int getWarmLevel(PoolWorker worker) {
    return worker.findTierIndex(tiers) + 1;
  }

  int getLastLevel() {
    return tiers.size();
  }

  WarmTier getTier(int level) {
    return tiers.get(level - 1);
  }

  int countFreeSlots(int level) {
    return isHanging.test(getTier(level)) ? 0 : getTier(level).maxWorkers() - warmCounts[level];
  }

  /** Returns the capacity of the warm tiers up to {@code level}. */
  double getWarmCapacity(int level) {
    return Arrays.stream(warmCapacities, 0, level + 1).sum();
  }

  int getTotalCount() {
    return totalCount;
  }

  int getColdSlotCount() {
    return coldSlotCount;
  }

  double getNewWorkerRate() {
    return totalCount == 0 ? workerRate.applyAsDouble("") : getTotalCapacity() / totalCount;
  }

  private Pool getPool(PoolState state) {
    return switch (state) {
      case STARTING -> starting;
      case HOT -> hot;
      case SUSPENDING, WARM -> warm;
      case RESUMING -> resuming;
    };
  }
}
