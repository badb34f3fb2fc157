package dev.headstart.core.net;

import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;

/** Keeps an agent's or a worker's connections to brokers open. Thread-safe. */
public interface Dialer extends AutoCloseable {
  /**
   * Connects, and reconnects after every loss until the returned action runs. {@code onConnect}
   * receives each new connection.
   */
  Runnable maintainConnection(
      String host, int port, MessageHandlers handlers, Consumer<Connection> onConnect);

  /** Returns an executor with one thread, for short tasks. */
  ScheduledExecutorService getTimer();

  @Override
  void close();
}
