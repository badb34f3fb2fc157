package dev.headstart.worker.provision;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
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
 * Runs one call of an {@link InstanceProvider} on batches of instance ids, and retries each id
 * until it succeeds or its request is cancelled. Thread-safe; callers queue at most two requests
 * per instance.
 *
 * <p>A failure does not say whether one instance or the whole provider failed a batch. So the size
 * of retried batches halves after each failure, which isolates a bad instance, and doubles after
 * consecutive successes, which recovers quickly from an outage. The backoff grows only while single
 * ids fail. First attempts never wait for retries or share a batch with them.
 */
final class CommandBatcher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CommandBatcher.class);
  private static final long LINGER_NS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MIN_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long MAX_BACKOFF_NS = TimeUnit.SECONDS.toNanos(4);

  interface BatchCall {
    void run(List<String> instanceIds) throws IOException, InterruptedException;
  }

  /** One instance's part in the calls of a command. */
  final class Request {
    final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final String instanceId;
    private int failureCount;
    private volatile @Nullable CallFailure lastFailure;

    private Request(String instanceId) {
      this.instanceId = instanceId;
    }

    Optional<CallFailure> findFailure() {
      return Optional.ofNullable(completion.isDone() ? null : lastFailure);
    }

    boolean cancelIfQueued() {
      synchronized (CommandBatcher.this) {
        return (firstAttempts.remove(this) || retries.remove(this)) && completion.cancel(false);
      }
    }
  }

  private final BatchCall command;
  private final int batchSize;
  private final ExecutorService threads;
  private final List<Request> firstAttempts = new ArrayList<>();

  /** Sorted by failure count, so that an instance that always fails comes last. */
  private final List<Request> retries = new ArrayList<>();

  private final Map<String, CompletableFuture<Void>> runningCallsById = new HashMap<>();
  private long lingerEndNs;
  private long backoffEndNs;
  private long lastProgressNs;
  private int retryBatchSize = 1;
  private boolean lastCallSucceeded;

  CommandBatcher(BatchCall command, int batchSize, int maxConcurrentCalls) {
    this.command = command;
    this.batchSize = batchSize;
    threads =
        Executors.newFixedThreadPool(
            maxConcurrentCalls, new DefaultThreadFactory("provisioner", true));
    for (int index = 0; index < maxConcurrentCalls; index++) {
      threads.execute(this::runBatches);
    }
  }

  synchronized Request submitInstance(String instanceId) {
    firstAttempts.removeIf(request -> request.completion.isDone());
    if (firstAttempts.isEmpty()) {
      lingerEndNs = System.nanoTime() + LINGER_NS;
    }
    Request request = new Request(instanceId);
    firstAttempts.add(request);
    notifyAll();
    return request;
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
        try {
          command.run(batch.stream().map(request -> request.instanceId).distinct().toList());
          recordSuccess(batch);
          batch.forEach(request -> request.completion.complete(null));
        } catch (IOException e) {
          LOG.warn("A call for {} instances failed: {}", batch.size(), e.getMessage());
          scheduleRetry(
              batch,
              new CallFailure(String.valueOf(e.getMessage()), e instanceof ThrottledException));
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
      long lingerNs = computeDelayNs(firstAttempts, lingerEndNs);
      long backoffNs = computeDelayNs(retries, backoffEndNs);
      if (lingerNs <= 0) {
        return startBatch(firstAttempts, batchSize, call);
      }
      if (backoffNs <= 0) {
        return startBatch(retries, retryBatchSize, call);
      }
      TimeUnit.NANOSECONDS.timedWait(this, Math.min(lingerNs, backoffNs));
    }
  }

  /** Drops the cancelled requests of {@code queue}, and returns the time until it is due. */
  private static long computeDelayNs(List<Request> queue, long dueNs) {
    queue.removeIf(request -> request.completion.isDone());
    return queue.isEmpty() ? Long.MAX_VALUE : dueNs - System.nanoTime();
  }

  private List<Request> startBatch(List<Request> queue, int maxSize, CompletableFuture<Void> call) {
    List<Request> head = queue.subList(0, Math.min(maxSize, queue.size()));
    List<Request> batch = List.copyOf(head);
    head.clear();
    batch.forEach(request -> runningCallsById.put(request.instanceId, call));
    return batch;
  }

  private synchronized void recordSuccess(List<Request> batch) {
    batch.forEach(request -> runningCallsById.remove(request.instanceId));
    if (lastCallSucceeded) {
      retryBatchSize = Math.min(batchSize, 2 * retryBatchSize);
    }
    lastCallSucceeded = true;
    lastProgressNs = System.nanoTime();
    backoffEndNs = lastProgressNs;
    notifyAll();
  }

  private synchronized void scheduleRetry(List<Request> batch, CallFailure failure) {
    long nowNs = System.nanoTime();
    if (batch.size() > 1 || batch.get(0).failureCount == 0) {
      lastProgressNs = nowNs;
    }
    for (Request request : batch) {
      runningCallsById.remove(request.instanceId);
      request.failureCount++;
      request.lastFailure = failure;
    }
    retries.addAll(batch);
    retries.sort(Comparator.comparingInt(request -> request.failureCount));
    retryBatchSize = (batch.size() + 1) / 2;
    lastCallSucceeded = false;
    backoffEndNs = nowNs;
    if (batch.size() == 1 || failure.throttled()) {
      long backoffNs = Math.min(MAX_BACKOFF_NS, Math.max(MIN_BACKOFF_NS, nowNs - lastProgressNs));
      backoffEndNs += ThreadLocalRandom.current().nextLong(backoffNs / 2, backoffNs);
    }
    notifyAll();
  }
}
