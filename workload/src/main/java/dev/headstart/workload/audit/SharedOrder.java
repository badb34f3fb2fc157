package dev.headstart.workload.audit;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks one shard's order against the ids of a replay whose parts share it. A batch is saved on
 * all shards before its outcome, so it precedes every batch that is sent later. Not thread-safe.
 */
final class SharedOrder {
  private static final class PartOrder {
    final Map<Integer, Integer> lastBatchByProducer = new HashMap<>();
    int settledBatchCount;
  }

  private final Map<Integer, PartOrder> parts = new HashMap<>();
  private @Nullable SharedId lastId;
  private @Nullable Violation lastViolation;

  /** {@code index} is the message's index in its batch. */
  @Nullable Violation findViolation(SharedId id, int index, KeyHistory key) {
    if (!id.equals(lastId)) {
      lastId = id;
      lastViolation = checkBatch(id);
    }
    long batchId = (long) id.part() << Integer.SIZE | id.batch();
    boolean isReordered = key.latestSharedBatch == batchId && index < key.latestSharedIndex;
    key.latestSharedBatch = batchId;
    key.latestSharedIndex = index;
    return isReordered ? Violation.PRODUCER_ORDER : lastViolation;
  }

  private @Nullable Violation checkBatch(SharedId id) {
    PartOrder part = parts.computeIfAbsent(id.part(), index -> new PartOrder());
    part.settledBatchCount = Math.max(part.settledBatchCount, id.settledBatchCount());
    if (part.lastBatchByProducer.merge(id.producer(), id.batch(), Math::max) > id.batch()) {
      return Violation.PRODUCER_ORDER;
    }
    return id.batch() < part.settledBatchCount ? Violation.ACKNOWLEDGEMENT_ORDER : null;
  }
}
