package dev.headstart.replication;

/** The requests between replicas. Payloads are opaque to the {@link ReplicaTransport}. */
public enum ReplicaMessage {
  APPEND_SHARD(100),
  HEARTBEAT(101),
  REQUEST_VOTE(102),
  START_ELECTION(103),
  READ_INDEX(104),
  APPEND_CONTROL(105),
  SUSPECT_LEADER(106),
  REQUIRE_SNAPSHOT(110),
  FETCH_MANIFEST(111),
  FETCH_CHUNK(112),
  LIST_LOG_SEGMENTS(113),
  FETCH_LOG_CHUNK(114);

  /** Says that the leader's log can only continue a snapshot at or after {@code minIndex}. */
  public record SnapshotRequirement(GroupId group, long minIndex) {}

  /** Asks for bytes of a snapshot's file or of a log segment. */
  public record ChunkRequest(GroupId group, String name, long offsetBytes, int lengthBytes) {}

  private final int code;

  ReplicaMessage(int code) {
    this.code = code;
  }

  public int getCode() {
    return code;
  }
}
