package dev.headstart.broker.shard.routing;

import dev.headstart.broker.BrokerContext;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.net.Connection;
import dev.headstart.core.net.MessageHandlers;
import dev.headstart.core.net.MessageType;
import dev.headstart.core.net.ReconnectingConnection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * This broker's connections to the others. Writes, reads and small requests each have their own, so
 * that none waits behind another's bytes. Thread-safe.
 */
final class PeerConnections implements AutoCloseable {
  private record Peer(
      BrokerAddress address,
      ReconnectingConnection writes,
      ReconnectingConnection reads,
      ReconnectingConnection requests) {
    List<ReconnectingConnection> listConnections() {
      return List.of(writes, reads, requests);
    }
  }

  private final BrokerContext context;
  private final Map<Integer, Peer> peerById = new ConcurrentHashMap<>();
  private boolean isClosed;

  PeerConnections(BrokerContext context) {
    this.context = context;
  }

  /**
   * Connects to the brokers that are new, and disconnects from those that are gone or have moved.
   */
  synchronized void updateBrokers(List<BrokerAddress> brokers) {
    for (Peer peer : List.copyOf(peerById.values())) {
      if (!brokers.contains(peer.address())) {
        peerById.remove(peer.address().id());
        peer.listConnections().forEach(Connection::close);
      }
    }
    for (BrokerAddress broker : brokers) {
      if (!isClosed && broker.id() != context.address().id()) {
        peerById.computeIfAbsent(
            broker.id(),
            id ->
                new Peer(
                    broker,
                    openConnection(broker),
                    openConnection(broker),
                    openConnection(broker)));
      }
    }
  }

  /** Returns the connection for messages of {@code type}, if it is open. */
  Optional<Connection> findConnection(int brokerId, MessageType type) {
    Peer peer = peerById.get(brokerId);
    if (peer == null) {
      return Optional.empty();
    }
    Connection connection = peer.requests();
    if (type.equals(LeaderOperation.SUBMIT.type())) {
      connection = peer.writes();
    } else if (type.equals(LeaderOperation.READ.type())) {
      connection = peer.reads();
    }
    return Optional.of(connection).filter(Connection::isOpen);
  }

  /** Replaces the connections to a silent broker: TCP's backoff would outlast a partition. */
  void reconnect(int brokerId) {
    Peer peer = peerById.get(brokerId);
    if (peer != null) {
      peer.listConnections().forEach(ReconnectingConnection::reconnect);
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    updateBrokers(List.of());
  }

  private ReconnectingConnection openConnection(BrokerAddress broker) {
    return ReconnectingConnection.open(
        context.transport(), broker.host(), broker.getInternalPort(), new MessageHandlers());
  }
}
