package dev.headstart.worker.agent;

import java.io.IOException;

/** The durable copy of an agent's {@link Fence}. */
public interface FenceStore {
  Fence getFence();

  /** Returns once {@code fence} would survive a power loss. */
  void saveFence(Fence fence) throws IOException;
}
