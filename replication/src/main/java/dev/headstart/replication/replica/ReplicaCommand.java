package dev.headstart.replication.replica;

import dev.headstart.replication.EntryPosition;

/** Work that a {@link Replica} does on its own thread. Its later reports show the outcome. */
public sealed interface ReplicaCommand {
  /** Records durably that the replica has caught up once. */
  record MarkInitialized() implements ReplicaCommand {}

  /** Stores {@code term} unless the stored term is at least as high. */
  record RaiseTerm(long term) implements ReplicaCommand {}

  /** Replaces the log with that of broker {@code sourceId}, unless it reaches {@code lastEntry}. */
  record CopyLog(int sourceId, long snapshotIndex, EntryPosition lastEntry)
      implements ReplicaCommand {}

  /** Gives up the leadership, which also ends a change of members. */
  record Resign() implements ReplicaCommand {}
}
