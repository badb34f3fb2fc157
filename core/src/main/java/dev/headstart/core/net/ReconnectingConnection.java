package dev.headstart.core.net;

import java.io.IOException;
import java.nio.channels.UnresolvedAddressException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Connection} to one address that reconnects until it is closed. While it is disconnected,
 * messages are dropped and requests fail at once.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each attempt's callback handles its failure.
public final class ReconnectingConnection implements Connection {
  static final long MIN_RETRY_DELAY_MS = 50;
  static final long MAX_RETRY_DELAY_MS = 1000;

  private static final Logger LOG = LoggerFactory.getLogger(ReconnectingConnection.class);
  private static final LogThrottle THROTTLE = new LogThrottle();

  /** Shorter outages are normal while nodes start or restart. */
  private static final long MIN_LOGGED_OUTAGE_SECONDS = 10;

  private final Transport transport;
  private final String host;
  private final int port;
  private final MessageHandlers handlers;
  private final Consumer<Connection> onConnect;
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
  private volatile @Nullable Connection current;
  private volatile long outageStartNs = System.nanoTime();

  private ReconnectingConnection(
      Transport transport,
      String host,
      int port,
      MessageHandlers handlers,
      Consumer<Connection> onConnect) {
    this.transport = transport;
    this.host = host;
    this.port = port;
    this.handlers = handlers;
    this.onConnect = onConnect;
  }

  /**
   * Starts connecting. {@code onConnect} receives each new underlying connection before any other
   * message is sent on it, and must send its greeting on that argument.
   */
  public static ReconnectingConnection open(
      Transport transport,
      String host,
      int port,
      MessageHandlers handlers,
      Consumer<Connection> onConnect) {
    ReconnectingConnection connection =
        new ReconnectingConnection(transport, host, port, handlers, onConnect);
    connection.attemptConnection(MIN_RETRY_DELAY_MS);
    return connection;
  }

  public static ReconnectingConnection open(
      Transport transport, String host, int port, MessageHandlers handlers) {
    return open(transport, host, port, handlers, connection -> {});
  }

  /** Replaces the underlying connection, for a caller that has found it silent. */
  public void reconnect() {
    Connection connection = current;
    if (connection != null) {
      connection.close();
    }
  }

  @Override
  public void send(MessageType type, byte[] payload) {
    Connection connection = current;
    if (connection != null) {
      connection.send(type, payload);
    }
  }

  @Override
  public CompletableFuture<byte[]> request(MessageType type, byte[] payload, Duration timeout) {
    Connection connection = current;
    return connection == null
        ? CompletableFuture.failedFuture(new IOException("not connected to " + this))
        : connection.request(type, payload, timeout);
  }

  @Override
  public boolean isOpen() {
    Connection connection = current;
    return connection != null && connection.isOpen();
  }

  @Override
  public boolean isWritable() {
    Connection connection = current;
    return connection != null && connection.isWritable();
  }

  /** Runs {@code action} after {@link #close}, not after each disconnection. */
  @Override
  public void onClose(Runnable action) {
    closed.thenRun(action);
  }

  @Override
  public void close() {
    closed.complete(true);
    reconnect();
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }

  private void attemptConnection(long retryDelayMs) {
    long startNs = System.nanoTime();
    transport
        .connect(host, port, handlers)
        .whenComplete(
            (connection, failure) -> {
              if (failure != null) {
                logOutage(describeFailure(Objects.requireNonNullElse(failure.getCause(), failure)));
                scheduleAttempt(startNs, retryDelayMs);
                return;
              }
              connection.onClose(
                  () -> {
                    recordDisconnection(startNs);
                    scheduleAttempt(startNs, retryDelayMs);
                  });
              onConnect.accept(connection);
              current = connection;
              if (closed.isDone()) {
                connection.close();
              }
            });
  }

  /** A connection that closes at once, as after a failed handshake, does not end an outage. */
  private void recordDisconnection(long startNs) {
    long nowNs = System.nanoTime();
    if (TimeUnit.NANOSECONDS.toMillis(nowNs - startNs) > MAX_RETRY_DELAY_MS) {
      outageStartNs = nowNs;
    }
    logOutage("each connection closes at once; check security.credentials_directory on both nodes");
  }

  private void logOutage(String cause) {
    long nowNs = System.nanoTime();
    long outageSeconds = TimeUnit.NANOSECONDS.toSeconds(nowNs - outageStartNs);
    if (outageSeconds >= MIN_LOGGED_OUTAGE_SECONDS
        && !closed.isDone()
        && THROTTLE.tryAcquire(toString(), nowNs)) {
      LOG.warn("No connection to {} for {} s: {}", this, outageSeconds, cause);
    }
  }

  private static String describeFailure(Throwable cause) {
    return cause instanceof UnresolvedAddressException
        ? "the host name does not resolve"
        : Objects.requireNonNullElse(cause.getMessage(), cause.toString());
  }

  /** Backs off only while attempts end quickly, as they do when the peer refuses them. */
  private void scheduleAttempt(long previousStartNs, long retryDelayMs) {
    if (closed.isDone() || transport.getEventLoops().isShuttingDown()) {
      return;
    }
    long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - previousStartNs);
    long delayMs = elapsedMs > MAX_RETRY_DELAY_MS ? MIN_RETRY_DELAY_MS : retryDelayMs;
    transport
        .getEventLoops()
        .schedule(
            () -> attemptConnection(Math.min(2 * delayMs, MAX_RETRY_DELAY_MS)),
            ThreadLocalRandom.current().nextLong(delayMs / 2, delayMs),
            TimeUnit.MILLISECONDS);
  }
}
