package dev.headstart.broker.replication.peer;

import dev.headstart.broker.replication.GroupId;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.net.Connection;
import dev.headstart.core.net.MessageHandlers;
import dev.headstart.core.net.ReconnectingConnection;
import dev.headstart.core.net.Transport;
import java.util.List;
import java.util.stream.Stream;

/**
 * The connections to one other broker's Raft port. Heartbeats, log entries and snapshot files each
 * have their own, so that a heartbeat never queues behind megabytes of data. Thread-safe.
 */
public final class PeerLink implements AutoCloseable {
  private static final int SHARD_CONNECTION_COUNT = 4;
  private static final int FIRST_SHARD_CONNECTION = 3;

  private final List<ReconnectingConnection> connections;

  PeerLink(Transport transport, BrokerAddress address, int port) {
    this.connections =
        Stream.generate(
                () ->
                    ReconnectingConnection.open(
                        transport, address.host(), port, new MessageHandlers()))
            .limit(FIRST_SHARD_CONNECTION + SHARD_CONNECTION_COUNT)
            .toList();
  }

  /** Returns the connection for small, urgent messages. */
  public Connection getPriorityConnection() {
    return connections.get(0);
  }

  public Connection getSnapshotConnection() {
    return connections.get(1);
  }

  public Connection getLogConnection(GroupId group) {
    return connections.get(
        group.equals(GroupId.CONTROL)
            ? 2
            : FIRST_SHARD_CONNECTION + group.index() % SHARD_CONNECTION_COUNT);
  }

  /** Replaces every connection, because TCP backs off for many seconds after a partition. */
  public void reconnect() {
    connections.forEach(ReconnectingConnection::reconnect);
  }

  @Override
  public void close() {
    connections.forEach(ReconnectingConnection::close);
  }
}
