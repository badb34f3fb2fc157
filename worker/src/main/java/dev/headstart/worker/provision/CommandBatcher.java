package dev.headstart.worker.provision;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one {@link OperatorCommand} on batches of instance ids. A throttled call is retried with
 * exponential backoff until it succeeds or its future is cancelled. Any other failure is tried
 * three times, the last time with each id alone, so that one bad instance does not fail its batch.
 * Thread-safe; callers queue at most two requests per instance.
 */
final class CommandBatcher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CommandBatcher.class);
  private static final int MAX_FAILURES = 3;
  private static final long LINGER_MS = 20;
  private static final long MIN_BACKOFF_MS = 200;
  private static final long MAX_BACKOFF_MS = 4_000;

  private static final class Request {
    final String instanceId;
    final CompletableFuture<Void> completion = new CompletableFuture<>();
    int failureCount;

    Request(String instanceId) {
      this.instanceId = instanceId;
    }

    boolean isLastAttempt() {
      return failureCount == MAX_FAILURES - 1;
    }
  }

  private final OperatorCommand command;
  private final int batchSize;
  private final ExecutorService threads;
  private final Deque<Request> queue = new ArrayDeque<>();
  private final Map<String, CompletableFuture<Void>> runningCallsById = new HashMap<>();
  private long nextCallNs = System.nanoTime();
  private long backoffMs = MIN_BACKOFF_MS;

  CommandBatcher(OperatorCommand command, int batchSize, int maxConcurrentCalls) {
    this.command = command;
    this.batchSize = batchSize;
    threads =
        Executors.newFixedThreadPool(
            maxConcurrentCalls, new DefaultThreadFactory(command.verb(), true));
    for (int index = 0; index < maxConcurrentCalls; index++) {
      threads.execute(this::runBatches);
    }
  }

  synchronized CompletableFuture<Void> submitInstance(String instanceId) {
    queue.removeIf(request -> request.completion.isDone());
    if (queue.isEmpty()) {
      delayCalls(LINGER_MS);
    }
    Request request = new Request(instanceId);
    queue.add(request);
    notifyAll();
    return request.completion;
  }

  /** Returns a future of the end of the call that is running for {@code instanceId}, if any. */
  synchronized Optional<CompletableFuture<Void>> findRunningCall(String instanceId) {
    return Optional.ofNullable(runningCallsById.get(instanceId));
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private void runBatches() {
    try {
      while (true) {
        CompletableFuture<Void> call = new CompletableFuture<>();
        List<Request> batch = takeBatch(call);
        IOException failure = null;
        try {
          command.run(batch.stream().map(request -> request.instanceId).distinct().toList());
        } catch (IOException e) {
          LOG.warn("A call for {} instances failed: {}", batch.size(), e.getMessage());
          failure = e;
        }
        for (Request request : finishBatch(batch, failure)) {
          if (failure == null) {
            request.completion.complete(null);
          } else {
            request.completion.completeExceptionally(failure);
          }
        }
        call.complete(null);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized List<Request> takeBatch(CompletableFuture<Void> call)
      throws InterruptedException {
    while (true) {
      queue.removeIf(request -> request.completion.isDone());
      if (queue.isEmpty()) {
        wait();
      } else if (nextCallNs - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, nextCallNs - System.nanoTime());
      } else {
        break;
      }
    }
    List<Request> batch = new ArrayList<>(List.of(queue.remove()));
    while (batch.size() < batchSize
        && !queue.isEmpty()
        && !batch.get(0).isLastAttempt()
        && !queue.element().isLastAttempt()) {
      batch.add(queue.remove());
    }
    batch.forEach(request -> runningCallsById.put(request.instanceId, call));
    return batch;
  }

  /** Queues the requests that get another attempt, and returns the others. */
  private synchronized List<Request> finishBatch(
      List<Request> batch, @Nullable IOException failure) {
    batch.forEach(request -> runningCallsById.remove(request.instanceId));
    if (failure == null) {
      backoffMs = MIN_BACKOFF_MS;
      return batch;
    }
    List<Request> failed = new ArrayList<>();
    for (Request request : batch) {
      boolean retry =
          failure instanceof OperatorCommand.ThrottledException
              || ++request.failureCount < MAX_FAILURES;
      (retry ? queue : failed).add(request);
    }
    if (failed.isEmpty()) {
      delayCalls(ThreadLocalRandom.current().nextLong(backoffMs / 2, backoffMs));
      backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
    }
    notifyAll();
    return failed;
  }

  private synchronized void delayCalls(long delayMs) {
    long candidateNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMs);
    if (candidateNs - nextCallNs > 0) {
      nextCallNs = candidateNs;
    }
  }
}
