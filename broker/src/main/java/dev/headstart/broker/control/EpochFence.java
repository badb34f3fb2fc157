package dev.headstart.broker.control;

import dev.headstart.core.Json;
import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The highest controller epoch that this broker has seen. Thread-safe.
 *
 * <p>It takes effect at once and is written to disk in the background, so that a slow disk delays
 * no control message. What it guards is advice that the next update replaces, not an action.
 */
final class EpochFence {
  private static final Logger LOG = LoggerFactory.getLogger(EpochFence.class);
  private static final int FORMAT_VERSION = 1;

  private final Path file;
  private final Executor diskExecutor;
  private final AtomicLong highestEpoch = new AtomicLong();

  /** Reads {@code file}. {@code diskExecutor} must run its tasks one at a time. */
  EpochFence(Path file, Executor diskExecutor) throws IOException {
    this.file = file;
    this.diskExecutor = diskExecutor;
    try {
      highestEpoch.set(
          DurableFiles.read(file, FORMAT_VERSION)
              .map(json -> Json.decode(json, Long.class))
              .orElse(0L));
    } catch (CorruptDataException e) {
      LOG.warn("{}; the epoch is learned again from the controller", e.getMessage());
    }
  }

  /** Returns whether {@code epoch} is at least the highest one so far. */
  boolean acceptEpoch(long epoch) {
    long previous = highestEpoch.getAndAccumulate(epoch, Math::max);
    if (epoch > previous) {
      diskExecutor.execute(this::writeFile);
    }
    return epoch >= previous;
  }

  long getHighestEpoch() {
    return highestEpoch.get();
  }

  private void writeFile() {
    try {
      DurableFiles.write(file, FORMAT_VERSION, Json.encode(highestEpoch.get()));
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", file, e.toString());
    }
  }
}
