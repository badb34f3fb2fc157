package dev.headstart.replication.ratis;

import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The threads of one {@link RaftNode}. An uncaught exception fails the node: without its commit
 * thread, a Ratis leader would send heartbeats for ever and could not even step down.
 */
final class NodeThreadGroup extends ThreadGroup {
  /** Weak, because Java 17 never collects a thread group. */
  private final WeakReference<CompletableFuture<Throwable>> failure;

  NodeThreadGroup(String name, CompletableFuture<Throwable> failure) {
    super(name);
    this.failure = new WeakReference<>(failure);
  }

  @Override
  public void uncaughtException(Thread thread, Throwable cause) {
    Optional.ofNullable(failure.get()).ifPresent(future -> future.complete(cause));
    super.uncaughtException(thread, cause);
  }

  boolean hasElectionThread() {
    Thread[] threads = new Thread[2 * activeCount() + 1];
    return Arrays.stream(threads, 0, enumerate(threads))
        .anyMatch(thread -> thread.getName().matches(".*LeaderElection\\d+"));
  }
}
