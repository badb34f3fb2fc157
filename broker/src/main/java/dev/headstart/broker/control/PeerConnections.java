package dev.headstart.broker.control;

import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.net.MessageHandlers;
import dev.headstart.core.net.MessageType;
import dev.headstart.core.net.PeerTable;
import dev.headstart.core.net.ReconnectingConnection;
import dev.headstart.core.net.Transport;
import dev.headstart.replication.peer.ClusterScope;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;

/**
 * One connection to every broker, this one included. They carry no message data, so a warning never
 * queues behind a backlog. Thread-safe.
 */
final class PeerConnections implements AutoCloseable {
  /** After a partition TCP backs off for many seconds, so a silent peer is dialled again. */
  private static final long SILENCE_TIMEOUT_MS = 3000;

  private record Peer(ReconnectingConnection connection, AtomicLong lastActivityMs) {}

  private final ClusterScope cluster;
  private final PeerTable<Peer> peers;

  PeerConnections(Transport transport, ClusterScope cluster) {
    this.cluster = cluster;
    peers =
        new PeerTable<>(broker -> openPeer(transport, broker), peer -> peer.connection().close());
  }

  /** Follows changes of membership, and replaces the connections to silent peers. */
  void updatePeers(List<BrokerAddress> brokers, long nowMs) {
    peers.updateBrokers(brokers);
    peers.forEachPeer(
        (brokerId, peer) -> {
          if (nowMs - peer.lastActivityMs().get() > SILENCE_TIMEOUT_MS) {
            peer.lastActivityMs().set(nowMs);
            peer.connection().reconnect();
          }
        });
  }

  /** Sends to each broker that is reading. The acknowledgement shows that the link works. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failure shows as silence.
  void broadcastMessage(MessageType type, IntFunction<byte[]> payloadByBrokerId) {
    peers.forEachPeer(
        (brokerId, peer) -> {
          if (peer.connection().isWritable()) {
            peer.connection()
                .request(
                    type,
                    cluster.addClusterId(payloadByBrokerId.apply(brokerId)),
                    Duration.ofMillis(SILENCE_TIMEOUT_MS))
                .thenRun(() -> peer.lastActivityMs().set(IntervalTimer.getNowMs()));
          }
        });
  }

  CompletableFuture<byte[]> sendRequest(
      int brokerId, MessageType type, byte[] payload, Duration timeout) {
    return peers
        .findPeer(brokerId)
        .map(peer -> peer.connection().request(type, cluster.addClusterId(payload), timeout))
        .orElseGet(
            () ->
                CompletableFuture.failedFuture(
                    new IOException("no connection to broker " + brokerId)));
  }

  @Override
  public void close() {
    peers.close();
  }

  private static Peer openPeer(Transport transport, BrokerAddress broker) {
    return new Peer(
        ReconnectingConnection.open(
            transport, broker.host(), broker.getInternalPort(), new MessageHandlers()),
        new AtomicLong(IntervalTimer.getNowMs()));
  }
}
