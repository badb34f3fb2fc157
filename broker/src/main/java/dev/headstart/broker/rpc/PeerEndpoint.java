package dev.headstart.broker.rpc;

import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.net.Connection;
import dev.headstart.core.net.Handshake;
import dev.headstart.core.net.MessageHandlers;
import dev.headstart.core.net.PeerIdentity;
import dev.headstart.core.net.Reconnector;
import dev.headstart.core.net.RemoteException;
import dev.headstart.core.net.TrafficClass;
import dev.headstart.core.net.Transport;
import dev.headstart.core.version.ClusterVersion;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The outbound connections to one port of one other broker. Thread-safe. */
final class PeerEndpoint implements AutoCloseable {
  private static final long SILENCE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(1900);

  /** Which broker is expected at which port, and the identity that this broker presents to it. */
  record Target(PeerIdentity local, BrokerAddress broker, boolean isRaftPort) {}

  /** The connections of one traffic class, used in rotation. */
  private record Pool(AtomicReferenceArray<PeerSession> sessions, AtomicInteger selectionCount) {}

  private final Target target;
  private final Supplier<ClusterVersion> version;
  private final Map<TrafficClass, Pool> pools = new EnumMap<>(TrafficClass.class);
  private final List<Reconnector> reconnectors = new ArrayList<>();
  private volatile long lastActivityNs = System.nanoTime();

  PeerEndpoint(Transport transport, Target target, int port, Supplier<ClusterVersion> version) {
    this.version = version;
    this.target = target;
    for (TrafficClass trafficClass : TrafficClass.values()) {
      if (trafficClass.usesRaftPort() == target.isRaftPort()) {
        pools.put(trafficClass, openPool(transport, port, trafficClass.getConnectionCount()));
      }
    }
  }

  Target getTarget() {
    return target;
  }

  /** Returns the next open session of {@code trafficClass}, or null if there is none. */
  @Nullable PeerSession selectSession(TrafficClass trafficClass) {
    Pool pool = Objects.requireNonNull(pools.get(trafficClass));
    int sessionCount = pool.sessions().length();
    int firstIndex = pool.selectionCount().getAndIncrement();
    for (int offset = 0; offset < sessionCount; offset++) {
      PeerSession session = pool.sessions().get(Math.floorMod(firstIndex + offset, sessionCount));
      // Raft bounds its own unanswered bytes. Other requests are refused while the queue is long.
      if (session != null
          && session.connection().isOpen()
          && (target.isRaftPort() || session.connection().isWritable())) {
        return session;
      }
    }
    return null;
  }

  void recordResponse() {
    lastActivityNs = System.nanoTime();
  }

  /**
   * Replaces every connection if none has had a response for about 2 s, because TCP backs off for
   * many seconds after a partition. One slow request on a responsive port replaces nothing.
   */
  void recordTimeout() {
    long nowNs = System.nanoTime();
    if (nowNs - lastActivityNs >= SILENCE_TIMEOUT_NS) {
      lastActivityNs = nowNs;
      reconnectors.forEach(Reconnector::reconnect);
    }
  }

  @Override
  public void close() {
    reconnectors.forEach(Reconnector::close);
  }

  private Pool openPool(Transport transport, int port, int connectionCount) {
    Pool pool = new Pool(new AtomicReferenceArray<>(connectionCount), new AtomicInteger());
    for (int index = 0; index < connectionCount; index++) {
      int sessionIndex = index;
      reconnectors.add(
          Reconnector.start(
              transport,
              target.broker().host(),
              port,
              new MessageHandlers(),
              connection ->
                  openSession(connection)
                      .thenAccept(session -> pool.sessions().set(sessionIndex, session))));
    }
    return pool;
  }

  private CompletableFuture<PeerSession> openSession(Connection connection) {
    return Handshake.createOffer(target.local(), version.get())
        .sendOffer(connection)
        .thenApply(
            response -> {
              int brokerId = response.identity().getBrokerId();
              if (brokerId != target.broker().id()) {
                throw new CompletionException(
                    new RemoteException(
                        "its broker id is %d, expected %d"
                            .formatted(brokerId, target.broker().id())));
              }
              recordResponse();
              return new PeerSession(connection, target.local(), response.identity());
            });
  }
}
