package dev.headstart.broker.control;

import dev.headstart.core.Json;
import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.io.DurableFiles;
import dev.headstart.core.net.LogThrottle;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A value from the controller that this broker keeps across restarts. Thread-safe.
 *
 * <p>It takes effect at once and is written to disk in the background, so that a slow disk delays
 * no control message. After a lost write or a corrupt file, the next update restores it.
 */
final class CachedValueFile<T> {
  private static final Logger LOG = LoggerFactory.getLogger(CachedValueFile.class);
  private static final int FORMAT_VERSION = 1;

  private final LogThrottle throttle = new LogThrottle();
  private final Path file;
  private final Executor diskExecutor;
  private volatile T value;
  private volatile boolean hasFailedWrite;

  /** Reads {@code file}. {@code diskExecutor} must run its tasks one at a time. */
  CachedValueFile(Path file, Class<T> type, T defaultValue, Executor diskExecutor)
      throws IOException {
    this.file = file;
    this.diskExecutor = diskExecutor;
    value = defaultValue;
    try {
      DurableFiles.read(file, FORMAT_VERSION).ifPresent(json -> value = Json.decode(json, type));
    } catch (CorruptDataException e) {
      LOG.warn("{}; the value is learned again from the controller", e.getMessage());
      diskExecutor.execute(this::writeFile);
    }
  }

  T getValue() {
    return value;
  }

  synchronized void setValue(T newValue) {
    if (!newValue.equals(value) || hasFailedWrite) {
      hasFailedWrite = false;
      value = newValue;
      diskExecutor.execute(this::writeFile);
    }
  }

  private void writeFile() {
    try {
      DurableFiles.write(file, FORMAT_VERSION, Json.encode(value));
    } catch (IOException e) {
      hasFailedWrite = true;
      if (throttle.tryAcquire("write", System.nanoTime())) {
        LOG.warn("Cannot write {}: {}", file, e.toString());
      }
    }
  }
}
