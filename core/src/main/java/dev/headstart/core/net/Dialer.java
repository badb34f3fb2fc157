package dev.headstart.core.net;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;

/** Opens connections to brokers. Closing it also closes them. Thread-safe. */
public interface Dialer extends AutoCloseable {
  /** Opens a connection whose incoming messages go to {@code handlers}. Does not block. */
  CompletableFuture<Connection> connect(String host, int port, MessageHandlers handlers);

  /** Returns an executor for short tasks. In an agent or a worker it has one thread. */
  ScheduledExecutorService getTimer();

  @Override
  void close();
}
