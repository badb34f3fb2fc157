package dev.headstart.core.net;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Reconnecting connections to one address, used in rotation. One TCP connection carries at most its
 * congestion window per round trip, which between busy machines is a fraction of their link.
 * Requests on different connections can arrive out of order. Thread-safe.
 */
public final class ConnectionPool implements AutoCloseable {
  private final List<ReconnectingConnection> connections;
  private final AtomicInteger selectionCount = new AtomicInteger();

  public ConnectionPool(Transport transport, String host, int port, int connectionCount) {
    connections =
        Stream.generate(
                () -> ReconnectingConnection.open(transport, host, port, new MessageHandlers()))
            .limit(connectionCount)
            .toList();
  }

  /** Returns the next open connection, or a closed one if none is open. */
  public Connection selectConnection() {
    int firstIndex = selectionCount.getAndIncrement();
    for (int offset = 0; offset < connections.size(); offset++) {
      Connection connection =
          connections.get(Math.floorMod(firstIndex + offset, connections.size()));
      if (connection.isOpen()) {
        return connection;
      }
    }
    return connections.get(0);
  }

  /** Replaces every underlying connection. */
  public void reconnect() {
    connections.forEach(ReconnectingConnection::reconnect);
  }

  @Override
  public void close() {
    connections.forEach(ReconnectingConnection::close);
  }
}
