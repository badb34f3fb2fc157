package dev.headstart.replication;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/**
 * The deterministic state of one replica.
 *
 * <p>Threading: calls never overlap, and each happens-before the next. A slow call delays only this
 * replica's applied index, not the log.
 *
 * <p>Lifecycle: an instance is restored once, by its {@link StateMachineFactory}. When the replica
 * installs another replica's snapshot or restarts after a failure, this instance is closed and the
 * factory opens a new one. An exception from any method causes such a restart.
 *
 * <p>Durability: {@link #apply} need not sync anything. After a crash the files are cut back to the
 * last snapshot and the later entries are applied again.
 */
public interface ReplicatedStateMachine extends AutoCloseable {
  /**
   * Applies one committed entry. {@code index} rises but has gaps, because the log also holds
   * internal entries.
   *
   * @param entry read-only and immutable, so it may be retained
   * @return the result of the leader's {@link ReplicatedGroup#append}; may be empty
   */
  byte[] apply(long term, long index, ByteBuffer entry) throws IOException;

  /**
   * Captures the state after the last applied entry. The future completes once the listed bytes
   * have been written to the files; the caller then syncs and checksums them. A failed future skips
   * this snapshot.
   */
  CompletableFuture<StateSnapshot> takeSnapshot();

  /** This replica leads in {@code term}, and has applied every entry of earlier terms. */
  default void onLeadershipGained(long term) {}

  /** Follows each {@link #onLeadershipGained}, before the next one and before {@link #close}. */
  default void onLeadershipLost() {}

  /** Releases open files and threads. No file may be written afterwards. */
  @Override
  void close() throws IOException;
}
