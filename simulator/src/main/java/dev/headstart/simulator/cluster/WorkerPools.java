package dev.headstart.simulator.cluster;

import static java.util.Objects.requireNonNull;

import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.autoscaler.pool.PoolWorker;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The simulated workers, indexed by id and by state and tier. Not thread-safe. */
public final class WorkerPools {
  private final Map<String, SimulatedWorker> workersById = new LinkedHashMap<>();
  private final Map<PoolState, List<ArrayDeque<SimulatedWorker>>> pools =
      new EnumMap<>(PoolState.class);
  private @Nullable List<PoolWorker> cachedViews;
  private double hotCapacity;

  WorkerPools(int tierCount) {
    for (PoolState state : PoolState.values()) {
      pools.put(state, Stream.generate(ArrayDeque<SimulatedWorker>::new).limit(tierCount).toList());
    }
  }

  public int getCount(PoolState state) {
    List<ArrayDeque<SimulatedWorker>> poolsByTier = requireNonNull(pools.get(state));
    int count = 0;
    for (int tierIndex = 0; tierIndex < poolsByTier.size(); tierIndex++) {
      count += poolsByTier.get(tierIndex).size();
    }
    return count;
  }

  /** Returns the number of starting and resuming workers. */
  public int getPendingCount() {
    return getCount(PoolState.STARTING) + getCount(PoolState.RESUMING);
  }

  /** Returns the number of workers that are in a tier or are entering it. */
  public int getReserveCount(int tierIndex) {
    return getPool(PoolState.WARM, tierIndex).size()
        + getPool(PoolState.SUSPENDING, tierIndex).size();
  }

  /** Returns the true reference texts per second of the hot workers. */
  public double getHotCapacity() {
    return getCount(PoolState.HOT) == 0 ? 0 : hotCapacity;
  }

  /** Iterates from the latest entry into {@code state}. Hot and starting workers have tier 0. */
  public Iterable<SimulatedWorker> listNewestFirst(PoolState state, int tierIndex) {
    return getPool(state, tierIndex)::descendingIterator;
  }

  public Iterable<SimulatedWorker> listOldestFirst(PoolState state, int tierIndex) {
    return getPool(state, tierIndex);
  }

  public List<PoolWorker> listViews() {
    if (cachedViews == null) {
      cachedViews = workersById.values().stream().map(worker -> worker.view).toList();
    }
    return cachedViews;
  }

  Collection<SimulatedWorker> getWorkers() {
    return workersById.values();
  }

  SimulatedWorker getWorker(String id) {
    return requireNonNull(workersById.get(id), id);
  }

  void addWorker(SimulatedWorker worker) {
    workersById.put(worker.getId(), worker);
    addToPool(worker);
  }

  void removeWorker(SimulatedWorker worker) {
    workersById.remove(worker.getId());
    removeFromPool(worker);
  }

  /** Applies {@code update}, which may change the worker's view, tier or rate. */
  void updateWorker(SimulatedWorker worker, Runnable update) {
    removeFromPool(worker);
    update.run();
    addToPool(worker);
  }

  private void addToPool(SimulatedWorker worker) {
    getPool(worker.view.state(), worker.tierIndex).addLast(worker);
    hotCapacity += worker.view.state() == PoolState.HOT ? worker.rate : 0;
    cachedViews = null;
  }

  private void removeFromPool(SimulatedWorker worker) {
    ArrayDeque<SimulatedWorker> pool = getPool(worker.view.state(), worker.tierIndex);
    if (worker.equals(pool.peekFirst())) {
      pool.removeFirst();
    } else {
      pool.removeLastOccurrence(worker);
    }
    hotCapacity -= worker.view.state() == PoolState.HOT ? worker.rate : 0;
    cachedViews = null;
  }

  private ArrayDeque<SimulatedWorker> getPool(PoolState state, int tierIndex) {
    return requireNonNull(pools.get(state)).get(tierIndex);
  }
}
