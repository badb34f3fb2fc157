package dev.headstart.broker.shard.lane;

import dev.headstart.broker.shard.LaneDirectory;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The time and the other brokers, as the lanes' code sees them, so that the simulation can replace
 * both. Thread-safe; no method blocks. A call fails after {@code storage.operation_timeout}.
 */
interface LaneNetwork {
  long getTimeNs();

  /** Runs {@code task}, which must be short, on another thread. */
  void schedule(long delayNs, Runnable task);

  int getSelfId();

  boolean isReachable(int brokerId);

  /** True unless both this broker and {@code brokerId} have a zone, and the two differ. */
  boolean sharesZone(int brokerId);

  LaneDirectory getDirectory();

  Optional<Integer> findLeaderId(int lane);

  List<Integer> getReplicaIds(int lane);

  CompletableFuture<Long> storeFrames(int brokerId, LaneMethods.StoreRequest request);

  CompletableFuture<LaneMethods.FetchResponse> fetchFrames(
      int brokerId, LaneMethods.FetchRequest request);
}
