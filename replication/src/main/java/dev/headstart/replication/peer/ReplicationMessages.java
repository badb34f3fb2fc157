package dev.headstart.replication.peer;

import dev.headstart.core.net.MessageType;

/** The membership messages of the Raft port, all JSON. */
public final class ReplicationMessages {
  public static final MessageType EXCHANGE_REPORTS =
      MessageType.fromBroker(120, "exchange reports");
  public static final MessageType REPORT_CHANGED = MessageType.fromBroker(121, "report changed");
  public static final MessageType MOVE_GROUP = MessageType.fromBroker(122, "move group");
  public static final MessageType RECOVER_GROUP = MessageType.fromBroker(123, "recover group");
  public static final MessageType SAVE_TOPOLOGY = MessageType.fromBroker(124, "save topology");

  private ReplicationMessages() {}
}
