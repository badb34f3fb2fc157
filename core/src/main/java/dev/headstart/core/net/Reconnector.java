package dev.headstart.core.net;

import dev.headstart.core.Failures;
import java.net.UnknownHostException;
import java.nio.channels.UnresolvedAddressException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Keeps one connection to an address open until it is closed. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // Each attempt's callback handles its failure.
public final class Reconnector implements AutoCloseable {
  private static final long MIN_RETRY_DELAY_MS = 50;
  private static final long MAX_RETRY_DELAY_MS = 1000;
  private static final LogThrottle THROTTLE = new LogThrottle();

  /** Shorter outages are normal while nodes start or restart. */
  private static final long MIN_LOGGED_OUTAGE_SECONDS = 10;

  private final Dialer dialer;
  private final String host;
  private final int port;
  private final MessageHandlers handlers;
  private final Function<Connection, CompletableFuture<?>> handshake;
  private volatile @Nullable Connection current;
  private volatile boolean isClosed;
  private volatile long outageStartNs = System.nanoTime();

  private Reconnector(
      Dialer dialer,
      String host,
      int port,
      MessageHandlers handlers,
      Function<Connection, CompletableFuture<?>> handshake) {
    this.dialer = dialer;
    this.host = host;
    this.port = port;
    this.handlers = handlers;
    this.handshake = handshake;
  }

  /**
   * Starts connecting. {@code handshake} receives each new connection. If its future fails, the
   * connection is closed and the next attempt waits longer.
   */
  public static Reconnector start(
      Dialer dialer,
      String host,
      int port,
      MessageHandlers handlers,
      Function<Connection, CompletableFuture<?>> handshake) {
    Reconnector reconnector = new Reconnector(dialer, host, port, handlers, handshake);
    reconnector.attemptConnection(MIN_RETRY_DELAY_MS);
    return reconnector;
  }

  /** Replaces the connection, for a caller that has found it silent. */
  public void reconnect() {
    Connection connection = current;
    if (connection != null) {
      connection.close();
    }
  }

  @Override
  public void close() {
    isClosed = true;
    reconnect();
  }

  private void attemptConnection(long retryDelayMs) {
    dialer
        .connect(host, port, handlers)
        .whenComplete(
            (connection, failure) -> {
              if (failure == null) {
                startHandshake(connection, retryDelayMs);
              } else {
                logFailure(failure, "");
                scheduleAttempt(retryDelayMs);
              }
            });
  }

  private void startHandshake(Connection connection, long retryDelayMs) {
    current = connection;
    if (isClosed) {
      connection.close();
      return;
    }
    handshake
        .apply(connection)
        .whenComplete(
            (result, failure) -> {
              if (failure == null) {
                connection.onClose(
                    () -> {
                      outageStartNs = System.nanoTime();
                      scheduleAttempt(MIN_RETRY_DELAY_MS);
                    });
              } else {
                // A peer with other TLS settings closes the connection without a response.
                logFailure(
                    failure,
                    connection.isOpen()
                        ? ""
                        : "; check security.credentials_directory on both nodes");
                connection.close();
                scheduleAttempt(retryDelayMs);
              }
            });
  }

  private void logFailure(Throwable failure, String hint) {
    Throwable cause = Failures.unwrapFailure(failure);
    long nowNs = System.nanoTime();
    long outageSeconds = TimeUnit.NANOSECONDS.toSeconds(nowNs - outageStartNs);
    if ((outageSeconds >= MIN_LOGGED_OUTAGE_SECONDS || cause instanceof RemoteException)
        && !isClosed
        && THROTTLE.tryAcquire(host + ":" + port, nowNs)) {
      String reason =
          cause instanceof UnresolvedAddressException || cause instanceof UnknownHostException
              ? "the host name does not resolve"
              : Failures.describeFailure(cause);
      // A static logger would make every worker initialize the logging library at its start.
      LoggerFactory.getLogger(Reconnector.class)
          .warn("No connection to {}:{} for {} s: {}{}", host, port, outageSeconds, reason, hint);
    }
  }

  private void scheduleAttempt(long delayMs) {
    if (isClosed) {
      return;
    }
    try {
      dialer
          .getTimer()
          .schedule(
              () -> attemptConnection(Math.min(2 * delayMs, MAX_RETRY_DELAY_MS)),
              ThreadLocalRandom.current().nextLong(delayMs / 2, delayMs),
              TimeUnit.MILLISECONDS);
    } catch (RejectedExecutionException dialerClosed) {
      isClosed = true;
    }
  }
}
