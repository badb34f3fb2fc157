package dev.headstart.broker.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.SecurityConfig;
import dev.headstart.core.net.Connection;
import dev.headstart.core.net.Handshake;
import dev.headstart.core.net.Listener;
import dev.headstart.core.net.MessageHandlers;
import dev.headstart.core.net.PeerIdentity;
import dev.headstart.core.net.RemoteException;
import dev.headstart.core.net.Transport;
import dev.headstart.core.version.ClusterVersion;
import dev.headstart.core.version.VersionRange;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntConsumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The I/O threads and the inbound and outbound broker connections of one port. The Raft port is
 * apart from the internal port so that neither forwarded batches nor a thousand workers that
 * connect at once can delay a heartbeat. Thread-safe.
 */
final class RpcPort implements AutoCloseable {
  /**
   * Without encryption one thread carries a port, and each of its wake-ups serves more messages.
   */
  private static final int MAX_TLS_THREAD_COUNT = 4;

  private final Transport transport;
  private final boolean isRaftPort;
  private final ToIntFunction<BrokerAddress> peerPorts;
  private final MessageHandlers handlers = new MessageHandlers();
  private final Map<Connection, PeerSession> inboundSessions = new ConcurrentHashMap<>();
  private final Map<Connection, VersionRange> inboundVersions = new ConcurrentHashMap<>();
  private final Map<Integer, PeerEndpoint> endpoints = new ConcurrentHashMap<>();
  private final List<IntConsumer> disconnectListeners = new CopyOnWriteArrayList<>();
  private PeerIdentity identity;
  private volatile ClusterVersion version = ClusterVersion.UNKNOWN;
  private boolean isClosed;

  RpcPort(
      SecurityConfig security,
      PeerIdentity identity,
      boolean isRaftPort,
      ToIntFunction<BrokerAddress> peerPorts) {
    this.identity = identity;
    this.isRaftPort = isRaftPort;
    this.peerPorts = peerPorts;
    int threadCount =
        security.isEnabled()
            ? Math.min(MAX_TLS_THREAD_COUNT, Runtime.getRuntime().availableProcessors())
            : 1;
    transport =
        Transport.createForBroker(security, threadCount, /* coalescesWakeUps= */ !isRaftPort);
    handlers.onRequest(Handshake.TYPE, this::acceptHandshake);
  }

  Listener listen(String host, int port) {
    return transport.listen(host, port, handlers);
  }

  MessageHandlers getHandlers() {
    return handlers;
  }

  Runnable addDisconnectListener(IntConsumer listener) {
    disconnectListeners.add(listener);
    return () -> disconnectListeners.remove(listener);
  }

  @Nullable PeerSession findInboundSession(Connection connection) {
    return inboundSessions.get(connection);
  }

  @Nullable PeerEndpoint findEndpoint(int brokerId) {
    return endpoints.get(brokerId);
  }

  /** Closes the connections of the nodes that do not support {@code newVersion}. */
  synchronized void updateVersion(ClusterVersion newVersion) {
    version = newVersion;
    inboundVersions.forEach(
        (connection, supported) -> {
          if (newVersion.findViolation("the peer", supported).isPresent()) {
            connection.close();
          }
        });
  }

  /** Closes the connections of an earlier identity or address, and opens the missing ones. */
  synchronized void updatePeers(PeerIdentity newIdentity, List<BrokerAddress> brokers) {
    if (isClosed) {
      return;
    }
    if (!newIdentity.equals(identity)) {
      identity = newIdentity;
      inboundSessions.keySet().forEach(Connection::close);
    }
    List<PeerEndpoint.Target> targets =
        brokers.stream()
            .filter(broker -> broker.id() != identity.getBrokerId())
            .map(peer -> new PeerEndpoint.Target(identity, peer, isRaftPort))
            .toList();
    for (PeerEndpoint endpoint : List.copyOf(endpoints.values())) {
      if (!targets.contains(endpoint.getTarget())) {
        endpoints.remove(endpoint.getTarget().broker().id());
        endpoint.close();
      }
    }
    for (PeerEndpoint.Target target : targets) {
      endpoints.computeIfAbsent(
          target.broker().id(),
          id ->
              new PeerEndpoint(
                  transport, target, peerPorts.applyAsInt(target.broker()), () -> version));
    }
  }

  @Override
  public void close() {
    synchronized (this) {
      updatePeers(identity, List.of());
      isClosed = true;
    }
    transport.close();
  }

  private void removeInboundSession(Connection connection, int brokerId) {
    inboundSessions.remove(connection);
    if (inboundSessions.values().stream()
        .noneMatch(open -> open.remote().getBrokerId() == brokerId)) {
      disconnectListeners.forEach(listener -> listener.accept(brokerId));
    }
  }

  private synchronized CompletableFuture<byte[]> acceptHandshake(
      Connection connection, byte[] payload) {
    Handshake offer = Handshake.decode(payload);
    try {
      Handshake response = Handshake.createOffer(identity, version).acceptOffer(offer);
      if (inboundVersions.put(connection, offer.getVersions()) == null) {
        connection.onClose(() -> inboundVersions.remove(connection));
      }
      if (!offer.identity().equals(PeerIdentity.NON_BROKER)) {
        inboundSessions.putIfAbsent(
            connection, new PeerSession(connection, identity, offer.identity()));
        connection.onClose(() -> removeInboundSession(connection, offer.identity().getBrokerId()));
      }
      return completedFuture(response.encode());
    } catch (RemoteException e) {
      return failedFuture(e);
    }
  }
}
