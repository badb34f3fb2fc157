package dev.headstart.core.net;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/** The requests that one {@link Connection} has sent, until they end. Thread-safe. */
final class PendingRequests {
  private final Connection connection;
  private final ScheduledExecutorService timer;
  private final Map<Integer, CompletableFuture<byte[]>> responsesById = new ConcurrentHashMap<>();
  private final AtomicInteger lastRequestId = new AtomicInteger();

  PendingRequests(Connection connection, ScheduledExecutorService timer) {
    this.connection = connection;
    this.timer = timer;
  }

  /** Implements {@link Connection#request}. {@code frameWriter} receives the request id. */
  CompletableFuture<byte[]> sendRequest(
      MessageType type, Duration timeout, IntConsumer frameWriter) {
    int requestId = lastRequestId.incrementAndGet();
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    responsesById.put(requestId, response);
    try {
      Future<?> timeoutTask =
          timer.schedule(
              () -> failAsTimedOut(response, type, timeout),
              timeout.toNanos(),
              TimeUnit.NANOSECONDS);
      var unused =
          response.whenComplete(
              (result, failure) -> {
                responsesById.remove(requestId);
                timeoutTask.cancel(false);
              });
      frameWriter.accept(requestId);
    } catch (RejectedExecutionException e) {
      failAsClosed(response);
    }
    if (!connection.isOpen()) {
      failAsClosed(response);
    }
    return response;
  }

  /** Ignores the response to a request that has timed out. */
  void completeRequest(int requestId, boolean isFailure, byte[] payload) {
    CompletableFuture<byte[]> response = responsesById.get(requestId);
    if (response == null) {
      return;
    }
    if (isFailure) {
      response.completeExceptionally(RemoteException.decodeFailure(payload));
    } else {
      response.complete(payload);
    }
  }

  /** Must be called after the connection has closed. */
  void failRequests() {
    responsesById.values().forEach(this::failAsClosed);
  }

  private void failAsTimedOut(
      CompletableFuture<byte[]> response, MessageType type, Duration timeout) {
    response.completeExceptionally(
        new TimeoutException(
            "%s to %s timed out after %s ms"
                .formatted(type.name(), connection, timeout.toMillis())));
  }

  private void failAsClosed(CompletableFuture<byte[]> response) {
    response.completeExceptionally(
        new IOException("the connection to " + connection + " is closed"));
  }
}
