package dev.headstart.worker.agent;

import java.io.IOException;
import java.util.List;

/** The durable copy of an agent's {@link Fence}. */
public interface FenceStore {
  /** Returns the fence that was saved last. */
  Fence getFence();

  /** Returns the last fence of each other cluster, unless the store keeps only one fence. */
  default List<Fence> listEarlierFences() {
    return List.of();
  }

  /** Returns once {@code fence} would survive a power loss. */
  void saveFence(Fence fence) throws IOException;
}
