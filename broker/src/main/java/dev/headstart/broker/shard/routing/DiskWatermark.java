package dev.headstart.broker.shard.routing;

import dev.headstart.core.config.ByteSize;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the free space of the data directory with {@code storage.min_free_disk}. Thread-safe.
 */
final class DiskWatermark {
  private static final Logger LOG = LoggerFactory.getLogger(DiskWatermark.class);

  private final LongSupplier freeBytesSource;
  private final ByteSize minFreeDisk;
  private volatile long freeBytes = Long.MAX_VALUE;

  DiskWatermark(LongSupplier freeBytesSource, ByteSize minFreeDisk) {
    this.freeBytesSource = freeBytesSource;
    this.minFreeDisk = minFreeDisk;
    measureFreeSpace();
  }

  /** May block on the file system. */
  void measureFreeSpace() {
    boolean wasFull = isFull();
    freeBytes = freeBytesSource.getAsLong();
    if (isFull() && !wasFull) {
      LOG.warn(
          "Refusing new batches: {} of disk space is free, and storage.min_free_disk is {}",
          new ByteSize(freeBytes),
          minFreeDisk);
    } else if (wasFull && !isFull()) {
      LOG.info("Accepting new batches again: {} of disk space is free", new ByteSize(freeBytes));
    }
  }

  boolean isFull() {
    return freeBytes < minFreeDisk.bytes();
  }

  long getFreeBytes() {
    return freeBytes;
  }
}
