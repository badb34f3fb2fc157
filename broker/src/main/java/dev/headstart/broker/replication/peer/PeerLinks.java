package dev.headstart.broker.replication.peer;

import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.net.Connection;
import dev.headstart.core.net.MessageType;
import dev.headstart.core.net.Transport;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/** The links to all other brokers, by broker id. Thread-safe. */
public final class PeerLinks implements AutoCloseable {
  private final Transport transport;
  private final ToIntFunction<BrokerAddress> raftPorts;
  private final Map<Integer, PeerLink> links = new ConcurrentHashMap<>();

  /** {@code raftPorts} gives the port to dial for each broker. */
  public PeerLinks(Transport transport, ToIntFunction<BrokerAddress> raftPorts) {
    this.raftPorts = raftPorts;
    this.transport = transport;
  }

  /** Opens and closes links until there is exactly one to each of {@code addresses}. */
  public synchronized void setAddresses(List<BrokerAddress> addresses) {
    for (PeerLink link : List.copyOf(links.values())) {
      if (!addresses.contains(link.getAddress())) {
        links.remove(link.getAddress().id());
        link.close();
      }
    }
    for (BrokerAddress address : addresses) {
      links.computeIfAbsent(
          address.id(), id -> new PeerLink(transport, address, raftPorts.applyAsInt(address)));
    }
  }

  public Optional<PeerLink> findLink(int brokerId) {
    return Optional.ofNullable(links.get(brokerId));
  }

  /** Sends a request on the connection that {@code selector} picks from the broker's link. */
  public CompletableFuture<byte[]> request(
      int brokerId,
      Function<PeerLink, Connection> selector,
      MessageType type,
      byte[] payload,
      Duration timeout) {
    PeerLink link = links.get(brokerId);
    return link == null
        ? CompletableFuture.failedFuture(
            new IOException("broker " + brokerId + " has no known address"))
        : selector.apply(link).request(type, payload, timeout);
  }

  /** Sends a one-way message on the priority connection. */
  public void sendJson(int brokerId, MessageType type, Object message) {
    findLink(brokerId).ifPresent(link -> link.getPriorityConnection().sendJson(type, message));
  }

  /** Blocks until {@code response}, which must have its own timeout, completes. */
  public static byte[] awaitResponse(CompletableFuture<byte[]> response) throws IOException {
    try {
      return response.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for another broker");
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public void close() {
    setAddresses(List.of());
  }
}
