package dev.headstart.replication.peer;

import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.net.Connection;
import dev.headstart.core.net.ConnectionPool;
import dev.headstart.core.net.Transport;
import dev.headstart.replication.GroupId;
import java.util.List;

/**
 * The connections to one other broker's Raft port. Heartbeats, log entries and snapshot files each
 * have their own, so that a heartbeat never queues behind megabytes of data. Thread-safe.
 */
public final class PeerLink implements AutoCloseable {
  private static final int BULK_CONNECTION_COUNT = 4;

  private final ConnectionPool priority;
  private final ConnectionPool controlLog;
  private final ConnectionPool shardLogs;
  private final ConnectionPool snapshots;
  private final List<ConnectionPool> pools;

  PeerLink(Transport transport, BrokerAddress address, int port) {
    priority = new ConnectionPool(transport, address.host(), port, 1);
    controlLog = new ConnectionPool(transport, address.host(), port, 1);
    shardLogs = new ConnectionPool(transport, address.host(), port, BULK_CONNECTION_COUNT);
    snapshots = new ConnectionPool(transport, address.host(), port, BULK_CONNECTION_COUNT);
    pools = List.of(priority, controlLog, shardLogs, snapshots);
  }

  /** Returns the connection for small, urgent messages. */
  public Connection getPriorityConnection() {
    return priority.selectConnection();
  }

  /** Returns a connection for one request. */
  public Connection getSnapshotConnection() {
    return snapshots.selectConnection();
  }

  /** Returns a connection for one append. */
  public Connection getLogConnection(GroupId group) {
    return (group.equals(GroupId.CONTROL) ? controlLog : shardLogs).selectConnection();
  }

  /** Replaces every connection, because TCP backs off for many seconds after a partition. */
  public void reconnect() {
    pools.forEach(ConnectionPool::reconnect);
  }

  @Override
  public void close() {
    pools.forEach(ConnectionPool::close);
  }
}
