package dev.headstart.replication.replica;

import dev.headstart.core.config.ReplicationConfig;
import dev.headstart.replication.ratis.RaftNode;
import dev.headstart.replication.snapshot.CapturedState;
import dev.headstart.replication.snapshot.SnapshotStore;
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

  private record SavedSnapshot(long index, long savedAtNs) {}

  private final ReplicationConfig config;
  private final GroupDirectory groups;
  private final RaftNode node;
  private final SnapshotStore store;
  private final Deque<SavedSnapshot> savedSnapshots = new ArrayDeque<>();
  private long capturedAtNs = System.nanoTime();
  private long capturedAppliedBytes;
  private @Nullable CompletableFuture<CapturedState> capture;

  SnapshotSchedule(
      ReplicationConfig config, GroupDirectory groups, RaftNode node, SnapshotStore store) {
    this.config = config;
    this.groups = groups;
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
    savedSnapshots.add(new SavedSnapshot(store.getPosition().index(), System.nanoTime()));
    while (savedSnapshots.size() > ReplicationConfig.RETAINED_SNAPSHOT_COUNT
        && !isNeededByPeer(savedSnapshots.element())) {
      node.purgeLog(savedSnapshots.remove().index());
    }
  }

  /**
   * A replica that installs a snapshot needs the entries after it. If they are purged meanwhile, it
   * fetches the next snapshot, and never catches up while the load lasts.
   */
  private boolean isNeededByPeer(SavedSnapshot snapshot) {
    long nowNs = System.nanoTime();
    return nowNs - snapshot.savedAtNs() < ReplicationConfig.MAX_CATCH_UP_RETENTION.toNanos()
        && groups
            .getPeerReports(node.getId(), nowNs - GroupDirectory.MAX_REPORT_AGE_NS)
            .values()
            .stream()
            .anyMatch(peer -> !peer.isCaughtUp() && peer.snapshotIndex() < snapshot.index());
  }

  private boolean isDue() {
    return node.getAppliedPosition().index() > store.getPosition().index()
        && (System.nanoTime() - capturedAtNs >= config.snapshotInterval().toNanos()
            || node.getAppliedBytes() - capturedAppliedBytes >= config.snapshotLogSize().bytes());
  }
}
