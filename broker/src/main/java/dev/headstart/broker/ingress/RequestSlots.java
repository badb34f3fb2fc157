package dev.headstart.broker.ingress;

import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.RequestIds;
import dev.headstart.core.message.ShardHash;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The identities of this broker's requests without an idempotency key. A slot has one request at a
 * time, so the shards need one row for it, and the slots are as many as the concurrent requests.
 * Thread-safe.
 */
final class RequestSlots {
  private final long processId = new SecureRandom().nextLong();

  /** The latest request of each free slot, by home shard. The most recent slot is reused first. */
  private final List<Deque<BatchId>> freeSlotsByShard = new ArrayList<>();

  private int slotCount;

  RequestSlots(int shardCount) {
    for (int shard = 0; shard < shardCount; shard++) {
      freeSlotsByShard.add(new ArrayDeque<>());
    }
  }

  /** Returns a new identity, which {@code homeShard} registers. */
  synchronized BatchId acquireSlot(int homeShard) {
    Deque<BatchId> freeSlots = freeSlotsByShard.get(homeShard);
    while (freeSlots.isEmpty()) {
      String id = RequestIds.formatSlotId(processId, slotCount++);
      if (ShardHash.getHomeShard(id, freeSlotsByShard.size()) == homeShard) {
        freeSlots.push(new BatchId(id, 0, 0));
      }
    }
    BatchId previous = freeSlots.pop();
    return new BatchId(previous.producer(), previous.sequence() + 1, 0);
  }

  /** A delayed command of {@code request} then either takes effect once, or is superseded. */
  synchronized void releaseSlot(int homeShard, BatchId request) {
    freeSlotsByShard.get(homeShard).push(request);
  }
}
