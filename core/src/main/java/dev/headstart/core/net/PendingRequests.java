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
import org.jspecify.annotations.Nullable;

/**
 * The requests that one {@link Connection} has sent, until they end. One timer serves all of them,
 * because scheduling one for each would wake the timer's thread. Thread-safe.
 */
final class PendingRequests {
  private record Request(
      MessageType type, Duration timeout, long deadlineNs, CompletableFuture<byte[]> response) {}

  private final Connection connection;
  private final ScheduledExecutorService timer;
  private final Map<Integer, Request> requestsById = new ConcurrentHashMap<>();
  private final AtomicInteger lastRequestId = new AtomicInteger();
  private @Nullable Future<?> timeoutTask;
  private long timeoutTaskDueNs;

  PendingRequests(Connection connection, ScheduledExecutorService timer) {
    this.connection = connection;
    this.timer = timer;
  }

  /** Implements {@link Connection#request}. {@code frameWriter} receives the request id. */
  CompletableFuture<byte[]> sendRequest(
      MessageType type, Duration timeout, IntConsumer frameWriter) {
    int requestId = lastRequestId.incrementAndGet();
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    requestsById.put(requestId, new Request(type, timeout, deadlineNs, response));
    var unused = response.whenComplete((result, failure) -> requestsById.remove(requestId));
    try {
      scheduleTimeout(deadlineNs);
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
    Request request = requestsById.get(requestId);
    if (request == null) {
      return;
    }
    if (isFailure) {
      request.response().completeExceptionally(RemoteException.decodeFailure(payload));
    } else {
      request.response().complete(payload);
    }
  }

  /** Must be called after the connection has closed. */
  void failRequests() {
    requestsById.values().forEach(request -> failAsClosed(request.response()));
    cancelTimeout();
  }

  private synchronized void scheduleTimeout(long deadlineNs) {
    if (timeoutTask == null || deadlineNs - timeoutTaskDueNs < 0) {
      cancelTimeout();
      timeoutTask =
          timer.schedule(
              this::failExpiredRequests, deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
      timeoutTaskDueNs = deadlineNs;
    }
  }

  private synchronized void cancelTimeout() {
    if (timeoutTask != null) {
      timeoutTask.cancel(false);
      timeoutTask = null;
    }
  }

  private void failExpiredRequests() {
    cancelTimeout();
    long nowNs = System.nanoTime();
    for (Request request : requestsById.values()) {
      if (request.deadlineNs() - nowNs > 0) {
        scheduleTimeout(request.deadlineNs());
      } else {
        request
            .response()
            .completeExceptionally(
                new TimeoutException(
                    "%s to %s timed out after %s ms"
                        .formatted(
                            request.type().name(), connection, request.timeout().toMillis())));
      }
    }
  }

  private void failAsClosed(CompletableFuture<byte[]> response) {
    response.completeExceptionally(
        new IOException("the connection to " + connection + " is closed"));
  }
}
