package dev.headstart.autoscaler.pool;

import java.util.List;
import java.util.function.ToDoubleFunction;

/** The usable workers at one instant, with their counts and capacities by state. */
public final class Fleet {
  private static final class Pool {
    int count;
    double capacity;
  }

  private final List<PoolWorker> workers;
  private final int coldSlotCount;
  private final ToDoubleFunction<String> workerRate;
  private final Pool starting = new Pool();
  private final Pool hot = new Pool();
  private final Pool warm = new Pool();
  private final Pool resuming = new Pool();

  /**
   * Creates a view of {@code workers}.
   *
   * @param coldSlotCount how many more workers can be launched
   * @param workerRate messages per second by worker id; for an unknown id, those of a new worker
   */
  public Fleet(List<PoolWorker> workers, int coldSlotCount, ToDoubleFunction<String> workerRate) {
    this.workers = workers;
    this.coldSlotCount = coldSlotCount;
    this.workerRate = workerRate;
    for (PoolWorker worker : workers) {
      Pool pool = getPool(worker.state());
      pool.count++;
      pool.capacity += workerRate.applyAsDouble(worker.id());
    }
  }

  public int getCount(PoolState state) {
    return getPool(state).count;
  }

  public double getCapacity(PoolState state) {
    return getPool(state).capacity;
  }

  public double getRate(PoolWorker worker) {
    return workerRate.applyAsDouble(worker.id());
  }

  public List<PoolWorker> getWorkers(PoolState state) {
    return getCount(state) == 0
        ? List.of()
        : workers.stream()
            .filter(worker -> getPool(worker.state()).equals(getPool(state)))
            .toList();
  }

  int getTotalCount() {
    return workers.size();
  }

  double getTotalCapacity() {
    return starting.capacity + hot.capacity + warm.capacity + resuming.capacity;
  }

  int getColdSlotCount() {
    return coldSlotCount;
  }

  double getNewWorkerRate() {
    return workers.isEmpty() ? workerRate.applyAsDouble("") : getTotalCapacity() / workers.size();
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
