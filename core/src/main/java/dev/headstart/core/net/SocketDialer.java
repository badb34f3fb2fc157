package dev.headstart.core.net;

import dev.headstart.core.config.SecurityConfig;
import io.netty.handler.ssl.JdkSslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import jdk.net.ExtendedSocketOptions;

/**
 * A {@link Dialer} with one blocking socket and one reader thread per broker. A worker exchanges
 * too few messages to keep Netty's code compiled and in the processor's cache, so this costs it far
 * less CPU time and memory (journal/worker-footprint.md).
 */
public final class SocketDialer implements Dialer {
  private static final int HANDSHAKE_TIMEOUT_MS = 10_000;

  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Map<Thread, CompletableFuture<Boolean>> stopSignals = new ConcurrentHashMap<>();
  private final Optional<SSLSocketFactory> tls;

  public SocketDialer(SecurityConfig security) {
    tls =
        security
            .getCredentials()
            .map(
                files ->
                    ((JdkSslContext)
                            InternalTls.createClientContext(
                                files, files.getAgentCertificate(), files.getAgentKey()))
                        .context()
                        .getSocketFactory());
  }

  @Override
  public Runnable maintainConnection(
      String host,
      int port,
      MessageHandlers handlers,
      Function<Connection, CompletableFuture<?>> handshake) {
    CompletableFuture<Boolean> stopped = new CompletableFuture<>();
    Thread reader =
        new Thread(
            () -> runConnections(host, port, handlers, handshake, stopped),
            "reader-" + host + ":" + port);
    stopSignals.put(reader, stopped);
    reader.start();
    return () -> stopped.complete(true);
  }

  @Override
  public ScheduledExecutorService getTimer() {
    return timer;
  }

  @Override
  public void close() {
    stopSignals.values().forEach(stopped -> stopped.complete(true));
    timer.shutdownNow();
  }

  private void runConnections(
      String host,
      int port,
      MessageHandlers handlers,
      Function<Connection, CompletableFuture<?>> handshake,
      CompletableFuture<Boolean> stopped) {
    AtomicReference<Socket> current = new AtomicReference<>(new Socket(Proxy.NO_PROXY));
    var unused =
        stopped.thenRun(() -> SocketConnection.closeSocket(Objects.requireNonNull(current.get())));
    long retryDelayMs = Reconnector.MIN_RETRY_DELAY_MS;
    while (!stopped.isDone()) {
      AtomicBoolean wasEstablished = new AtomicBoolean();
      try (Socket socket = Objects.requireNonNull(current.get())) {
        new SocketConnection(socket, connectSocket(socket, host, port), timer)
            .readFrames(
                handlers,
                connection -> {
                  var unusedResult =
                      handshake
                          .apply(connection)
                          .whenComplete(
                              (result, failure) -> {
                                if (failure == null) {
                                  wasEstablished.set(true);
                                } else {
                                  connection.close();
                                }
                              });
                });
      } catch (IOException | RuntimeException e) {
        retryDelayMs =
            wasEstablished.get()
                ? Reconnector.MIN_RETRY_DELAY_MS
                : Math.min(2 * retryDelayMs, Reconnector.MAX_RETRY_DELAY_MS);
      }
      LockSupport.parkNanos(
          TimeUnit.MILLISECONDS.toNanos(
              ThreadLocalRandom.current().nextLong(retryDelayMs / 2, retryDelayMs)));
      current.set(new Socket(Proxy.NO_PROXY));
    }
    stopSignals.remove(Thread.currentThread());
  }

  /** Connects {@code socket}, and returns it or the TLS socket on top of it. */
  private Socket connectSocket(Socket socket, String host, int port) throws IOException {
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, Transport.KEEP_ALIVE_SECONDS);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, Transport.KEEP_ALIVE_SECONDS);
    socket.connect(new InetSocketAddress(host, port), Transport.CONNECT_TIMEOUT_MS);
    if (tls.isEmpty()) {
      return socket;
    }
    SSLSocket secured = (SSLSocket) tls.get().createSocket(socket, host, port, true);
    SSLParameters parameters = secured.getSSLParameters();
    parameters.setProtocols(new String[] {"TLSv1.3"});
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    secured.setSSLParameters(parameters);
    secured.setSoTimeout(HANDSHAKE_TIMEOUT_MS);
    secured.startHandshake();
    secured.setSoTimeout(0);
    return secured;
  }
}
