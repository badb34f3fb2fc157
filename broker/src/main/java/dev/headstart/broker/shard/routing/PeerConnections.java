package dev.headstart.broker.shard.routing;

import dev.headstart.broker.BrokerContext;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.net.Connection;
import dev.headstart.core.net.MessageHandlers;
import dev.headstart.core.net.MessageType;
import dev.headstart.core.net.PeerTable;
import dev.headstart.core.net.ReconnectingConnection;
import java.util.List;
import java.util.Optional;

/**
 * This broker's connections to the others. Writes, reads and small requests each have their own, so
 * that none waits behind another's bytes. Thread-safe.
 */
final class PeerConnections implements AutoCloseable {
  private record Peer(
      ReconnectingConnection writes,
      ReconnectingConnection reads,
      ReconnectingConnection requests) {
    List<ReconnectingConnection> listConnections() {
      return List.of(writes, reads, requests);
    }

    Connection selectConnection(MessageType type) {
      if (type.equals(LeaderOperation.SUBMIT.type())) {
        return writes;
      }
      return type.equals(LeaderOperation.READ.type()) ? reads : requests;
    }
  }

  private final BrokerContext context;
  private final PeerTable<Peer> peers =
      new PeerTable<>(
          broker ->
              new Peer(openConnection(broker), openConnection(broker), openConnection(broker)),
          peer -> peer.listConnections().forEach(Connection::close));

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
    peers
        .findPeer(brokerId)
        .ifPresent(peer -> peer.listConnections().forEach(ReconnectingConnection::reconnect));
  }

  @Override
  public void close() {
    peers.close();
  }

  private ReconnectingConnection openConnection(BrokerAddress broker) {
    return ReconnectingConnection.open(
        context.transport(), broker.host(), broker.getInternalPort(), new MessageHandlers());
  }
}
