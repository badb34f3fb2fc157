package dev.headstart.broker.control;

import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.net.MessageHandlers;
import dev.headstart.core.net.MessageType;
import dev.headstart.core.net.ReconnectingConnection;
import dev.headstart.core.net.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;

/**
 * One connection to every broker, this one included. They carry no message data, so a warning never
 * queues behind a backlog. Thread-safe.
 */
final class PeerConnections implements AutoCloseable {
  /** After a partition TCP backs off for many seconds, so a silent peer is dialled again. */
  private static final long SILENCE_TIMEOUT_MS = 3000;

  private record Peer(
      BrokerAddress address, ReconnectingConnection connection, AtomicLong lastActivityMs) {}

  private final Transport transport;
  private final Map<Integer, Peer> peers = new ConcurrentHashMap<>();
  private boolean closed;

  PeerConnections(Transport transport) {
    this.transport = transport;
  }

  /** Follows changes of membership, and replaces the connections to silent peers. */
  synchronized void updatePeers(List<BrokerAddress> brokers, long nowMs) {
    for (Peer peer : List.copyOf(peers.values())) {
      if (!brokers.contains(peer.address())) {
        peers.remove(peer.address().id());
        peer.connection().close();
      } else if (nowMs - peer.lastActivityMs().get() > SILENCE_TIMEOUT_MS) {
        peer.lastActivityMs().set(nowMs);
        peer.connection().reconnect();
      }
    }
    for (BrokerAddress broker : closed ? List.<BrokerAddress>of() : brokers) {
      peers.computeIfAbsent(
          broker.id(),
          id ->
              new Peer(
                  broker,
                  ReconnectingConnection.open(
                      transport, broker.host(), broker.getInternalPort(), new MessageHandlers()),
                  new AtomicLong(nowMs)));
    }
  }

  /** Sends to each broker that is reading. The acknowledgement shows that the link works. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failure shows as silence.
  void broadcastMessage(MessageType type, IntFunction<byte[]> payloadByBrokerId) {
    peers.forEach(
        (brokerId, peer) -> {
          if (peer.connection().isWritable()) {
            peer.connection()
                .request(
                    type, payloadByBrokerId.apply(brokerId), Duration.ofMillis(SILENCE_TIMEOUT_MS))
                .thenRun(() -> peer.lastActivityMs().set(IntervalTimer.getNowMs()));
          }
        });
  }

  CompletableFuture<byte[]> sendRequest(
      int brokerId, MessageType type, byte[] payload, Duration timeout) {
    Peer peer = peers.get(brokerId);
    return peer == null
        ? CompletableFuture.failedFuture(new IOException("no connection to broker " + brokerId))
        : peer.connection().request(type, payload, timeout);
  }

  @Override
  public synchronized void close() {
    closed = true;
    updatePeers(List.of(), 0);
  }
}
