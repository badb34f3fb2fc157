package dev.headstart.broker.shard.routing;

import dev.headstart.broker.BrokerContext;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.net.Connection;
import dev.headstart.core.net.ConnectionPool;
import dev.headstart.core.net.MessageType;
import dev.headstart.core.net.PeerTable;
import java.util.List;
import java.util.Optional;

/**
 * This broker's connections to the others. Writes, reads and small requests each have their own, so
 * that none waits behind another's bytes. Thread-safe.
 */
final class PeerConnections implements AutoCloseable {
  private static final int WRITE_CONNECTION_COUNT = 4;

  private record Peer(ConnectionPool writes, ConnectionPool reads, ConnectionPool requests) {
    List<ConnectionPool> listPools() {
      return List.of(writes, reads, requests);
    }

    Connection selectConnection(MessageType type) {
      if (type.equals(LeaderOperation.SUBMIT.type())) {
        return writes.selectConnection();
      }
      return (type.equals(LeaderOperation.READ.type()) ? reads : requests).selectConnection();
    }
  }

  private final BrokerContext context;
  private final PeerTable<Peer> peers =
      new PeerTable<>(
          broker ->
              new Peer(
                  openPool(broker, WRITE_CONNECTION_COUNT),
                  openPool(broker, 1),
                  openPool(broker, 1)),
          peer -> peer.listPools().forEach(ConnectionPool::close));

  PeerConnections(BrokerContext context) {
    this.context = context;
  }

  void updateBrokers(List<BrokerAddress> brokers) {
    peers.updateBrokers(
        brokers.stream().filter(broker -> broker.id() != context.address().id()).toList());
  }

  /** Returns the connection for messages of {@code type}, if it is open. */
  Optional<Connection> findConnection(int brokerId, MessageType type) {
    return peers
        .findPeer(brokerId)
        .map(peer -> peer.selectConnection(type))
        .filter(Connection::isOpen);
  }

  /** Replaces the connections to a silent broker: TCP's backoff would outlast a partition. */
  void reconnect(int brokerId) {
    peers.findPeer(brokerId).ifPresent(peer -> peer.listPools().forEach(ConnectionPool::reconnect));
  }

  @Override
  public void close() {
    peers.close();
  }

  private ConnectionPool openPool(BrokerAddress broker, int connectionCount) {
    return new ConnectionPool(
        context.transport(), broker.host(), broker.getInternalPort(), connectionCount);
  }
}
