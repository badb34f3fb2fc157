package dev.headstart.replication.peer;

import dev.headstart.core.Json;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.net.Connection;
import dev.headstart.core.net.MessageType;
import dev.headstart.core.net.PeerTable;
import dev.headstart.core.net.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/** The links to all other brokers, by broker id. Thread-safe. */
public final class PeerLinks implements AutoCloseable {
  private final PeerTable<PeerLink> links;
  private final ClusterScope cluster;
  private final IncarnationFence fence;

  /** {@code raftPorts} gives the port to dial for each broker. */
  public PeerLinks(
      Transport transport,
      ToIntFunction<BrokerAddress> raftPorts,
      ClusterScope cluster,
      IncarnationFence fence) {
    this.cluster = cluster;
    this.fence = fence;
    links =
        new PeerTable<>(
            address -> new PeerLink(transport, address, raftPorts.applyAsInt(address)),
            PeerLink::close);
  }

  public ClusterScope getCluster() {
    return cluster;
  }

  public IncarnationFence getFence() {
    return fence;
  }

  /** Opens and closes links until there is exactly one to each of {@code addresses}. */
  public void setAddresses(List<BrokerAddress> addresses) {
    links.updateBrokers(addresses);
  }

  public Optional<PeerLink> findLink(int brokerId) {
    return links.findPeer(brokerId);
  }

  /**
   * Sends a request to the broker's {@link ClusterHandlers}, on the connection that {@code
   * selector} picks.
   */
  public CompletableFuture<byte[]> request(
      int brokerId,
      Function<PeerLink, Connection> selector,
      MessageType type,
      byte[] payload,
      Duration timeout) {
    return requestWithoutPrefix(brokerId, selector, type, cluster.addClusterId(payload), timeout);
  }

  /** Sends a {@code payload} that contains the cluster id, which its handler checks. */
  public CompletableFuture<byte[]> requestWithoutPrefix(
      int brokerId,
      Function<PeerLink, Connection> selector,
      MessageType type,
      byte[] payload,
      Duration timeout) {
    PeerLink link = findLink(brokerId).orElse(null);
    return link == null
        ? CompletableFuture.failedFuture(
            new IOException("broker " + brokerId + " has no known address"))
        : selector.apply(link).request(type, payload, timeout);
  }

  /** Sends a one-way message on the priority connection. */
  public void sendJson(int brokerId, MessageType type, Object message) {
    findLink(brokerId)
        .ifPresent(
            link ->
                link.getPriorityConnection()
                    .send(type, cluster.addClusterId(Json.encode(message))));
  }

  @Override
  public void close() {
    links.close();
  }
}
