package dev.headstart.core.control;

import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Creates and destroys the workers of one agent. The agent calls it only for commands that passed
 * its fence. It accepts these verbs only, never a command line.
 *
 * <p>No method blocks. A future completes, on any thread, when the operation has taken effect, and
 * completes exceptionally when the operation has failed for good. Cancelling it ends any retries.
 * Every verb is idempotent.
 */
public interface Provisioner extends AutoCloseable {
  /** Starts a worker. {@code workerId} is unique in the cluster and is never reused. */
  CompletableFuture<Void> launch(String workerId);

  /** Suspends a drained worker into {@code tier}. */
  CompletableFuture<Void> suspend(String workerId, TierSettings tier);

  /** Resumes a worker from {@code tier}, which may restart its process. */
  CompletableFuture<Void> resume(String workerId, TierSettings tier);

  /** Destroys a worker in any state. Succeeds if the worker does not exist. */
  CompletableFuture<Void> terminate(String workerId);

  /** Returns the ids of the workers that exist, suspended ones included. */
  CompletableFuture<Set<String>> list();

  /** Terminates every worker. Unlike the verbs, this method may block. */
  @Override
  void close();
}
