package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.segment.DamagedFileException;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.core.net.LogThrottle;
import dev.headstart.core.record.SegmentRecord;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has damaged segment files rewritten from another replica, and logs each once. Thread-safe. */
public final class FileRepairer {
  private static final Logger LOG = LoggerFactory.getLogger(FileRepairer.class);
  private static final long APPLY_TIMEOUT_SECONDS = 10;

  private final Function<String, CompletableFuture<Void>> repairFile;
  private final LogThrottle throttle = new LogThrottle();
  private final Set<String> filesInRepair = ConcurrentHashMap.newKeySet();

  public FileRepairer(Function<String, CompletableFuture<Void>> repairFile) {
    this.repairFile = repairFile;
  }

  /** Starts a repair. If it fails, the next read of the file starts another. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public void startRepair(DamagedFileException damage) {
    String fileName = damage.getFileName();
    if (!damage.needsRepair()) {
      if (throttle.tryAcquire(fileName, System.nanoTime())) {
        LOG.warn("{}", damage.getMessage());
      }
    } else if (filesInRepair.add(fileName)) {
      LOG.warn("{}; repairing it from another replica", damage.getMessage());
      repairFile.apply(fileName).whenComplete((result, failure) -> filesInRepair.remove(fileName));
    }
  }

  /** Reads the record that holds {@code offset}, and waits for a repair if its file is damaged. */
  SegmentRecord readRecord(SegmentLog log, long offset) throws DamagedFileException {
    try {
      return log.read(offset, offset + 1, 1).get(0);
    } catch (DamagedFileException e) {
      awaitRepair(e);
      return log.read(offset, offset + 1, 1).get(0);
    }
  }

  private void awaitRepair(DamagedFileException damage) throws DamagedFileException {
    if (!damage.needsRepair()) {
      throw damage;
    }
    LOG.warn("{}; the shard waits for its repair", damage.getMessage());
    try {
      repairFile.apply(damage.getFileName()).get(APPLY_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw damage;
    } catch (ExecutionException | TimeoutException e) {
      damage.addSuppressed(e);
      throw damage;
    }
  }
}
