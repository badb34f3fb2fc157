package dev.headstart.broker.replication.replica;

import dev.headstart.broker.replication.ratis.RaftNode;
import dev.headstart.broker.replication.snapshot.CapturedState;
import dev.headstart.broker.replication.snapshot.SnapshotStore;
import dev.headstart.core.config.ReplicationConfig;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when one node snapshots, and how much log it keeps. Runs on the replica's thread. */
final class SnapshotSchedule {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotSchedule.class);

  /** The log reaches back this many snapshots, so a briefly absent follower needs no transfer. */
  private static final int RETAINED_SNAPSHOT_COUNT = 3;

  private final ReplicationConfig config;
  private final RaftNode node;
  private final SnapshotStore store;
  private final Deque<Long> snapshotIndexes = new ArrayDeque<>();
  private long capturedAtNs = System.nanoTime();
  private long capturedAppliedBytes;
  private @Nullable CompletableFuture<CapturedState> capture;

  SnapshotSchedule(ReplicationConfig config, RaftNode node, SnapshotStore store) {
    this.config = config;
    this.node = node;
    this.store = store;
  }

  void saveSnapshotIfDue() throws IOException {
    if (capture == null && isDue()) {
      capturedAtNs = System.nanoTime();
      capturedAppliedBytes = node.getAppliedBytes();
      capture = node.captureState();
    }
    if (capture == null || !capture.isDone()) {
      return;
    }
    try {
      store.save(capture.join());
    } catch (CompletionException e) {
      LOG.warn("Skipping a snapshot of {}: {}", node.getId(), e.getMessage());
      return;
    } finally {
      capture = null;
    }
    snapshotIndexes.add(store.getPosition().index());
    if (snapshotIndexes.size() > RETAINED_SNAPSHOT_COUNT) {
      node.purgeLog(snapshotIndexes.remove());
    }
  }

  private boolean isDue() {
    return node.getAppliedPosition().index() > store.getPosition().index()
        && (System.nanoTime() - capturedAtNs >= config.snapshotInterval().toNanos()
            || node.getAppliedBytes() - capturedAppliedBytes >= config.snapshotLogSize().bytes());
  }
}
