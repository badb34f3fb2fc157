package dev.headstart.core.net;

import dev.headstart.core.config.SecurityConfig;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;

/** A {@link Dialer} on Netty, whose sends never block however large they are. */
public final class TransportDialer implements Dialer {
  private final Transport transport;

  public TransportDialer(SecurityConfig security) {
    transport = Transport.createForAgent(security);
  }

  @Override
  public Runnable maintainConnection(
      String host,
      int port,
      MessageHandlers handlers,
      Function<Connection, CompletableFuture<?>> handshake) {
    return Reconnector.start(transport, host, port, handlers, handshake)::close;
  }

  @Override
  public ScheduledExecutorService getTimer() {
    return transport.getEventLoops();
  }

  @Override
  public void close() {
    transport.close();
  }
}
