package dev.headstart.broker.control;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executor;

/**
 * The highest controller epoch that this broker has seen. Thread-safe.
 *
 * <p>A {@link CachedValueFile} is durable enough: what it guards is advice that the next update
 * replaces, not an action.
 */
final class EpochFence {
  private final CachedValueFile<Long> highestEpoch;

  EpochFence(Path file, Executor diskExecutor) throws IOException {
    highestEpoch = new CachedValueFile<>(file, Long.class, 0L, diskExecutor);
  }

  /** Returns whether {@code epoch} is at least the highest one so far. */
  synchronized boolean acceptEpoch(long epoch) {
    if (epoch < getHighestEpoch()) {
      return false;
    }
    highestEpoch.setValue(epoch);
    return true;
  }

  long getHighestEpoch() {
    return highestEpoch.getValue();
  }
}
