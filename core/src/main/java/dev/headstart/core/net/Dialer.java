package dev.headstart.core.net;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;

/** Keeps an agent's or a worker's connections to brokers open. Thread-safe. */
public interface Dialer extends AutoCloseable {
  /**
   * Connects, and reconnects after every loss until the returned action runs. {@code handshake}
   * receives each new connection. If its future fails, the connection is closed and the next
   * attempt waits longer.
   */
  Runnable maintainConnection(
      String host,
      int port,
      MessageHandlers handlers,
      Function<Connection, CompletableFuture<?>> handshake);

  /** Returns an executor with one thread, for short tasks. */
  ScheduledExecutorService getTimer();

  @Override
  void close();
}
