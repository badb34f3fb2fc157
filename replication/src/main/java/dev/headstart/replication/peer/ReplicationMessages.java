package dev.headstart.replication.peer;

import dev.headstart.core.net.MessageType;
import dev.headstart.replication.GroupId;

/** The messages of the Raft port. Raft's own are Ratis protobufs; the others are JSON. */
public final class ReplicationMessages {
  public static final MessageType APPEND = MessageType.fromBroker(100, "append entries");
  public static final MessageType HEARTBEAT = MessageType.fromBroker(101, "heartbeat");
  public static final MessageType REQUEST_VOTE = MessageType.fromBroker(102, "request vote");
  public static final MessageType START_ELECTION = MessageType.fromBroker(103, "start election");
  public static final MessageType READ_INDEX = MessageType.fromBroker(104, "read index");
  public static final MessageType REQUIRE_SNAPSHOT =
      MessageType.fromBroker(110, "require snapshot");
  public static final MessageType FETCH_MANIFEST = MessageType.fromBroker(111, "fetch manifest");
  public static final MessageType FETCH_CHUNK = MessageType.fromBroker(112, "fetch file chunk");
  public static final MessageType LIST_LOG_SEGMENTS =
      MessageType.fromBroker(113, "list log segments");
  public static final MessageType FETCH_LOG_CHUNK = MessageType.fromBroker(114, "fetch log chunk");
  public static final MessageType EXCHANGE_REPORTS =
      MessageType.fromBroker(120, "exchange reports");
  public static final MessageType REPORT_CHANGED = MessageType.fromBroker(121, "report changed");
  public static final MessageType MOVE_GROUP = MessageType.fromBroker(122, "move group");
  public static final MessageType RECOVER_GROUP = MessageType.fromBroker(123, "recover group");
  public static final MessageType SAVE_TOPOLOGY = MessageType.fromBroker(124, "save topology");

  /**
   * Tells a follower that the leader's log can only continue a snapshot at or after {@code
   * minIndex}.
   */
  public record SnapshotRequirement(GroupId group, long minIndex) {}

  /** Asks for bytes of a snapshot's file or of a log segment. */
  public record ChunkRequest(GroupId group, String name, long offsetBytes, int lengthBytes) {}

  private ReplicationMessages() {}
}
