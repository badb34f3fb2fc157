package dev.headstart.cli.common;

import dev.headstart.core.io.ResourceStack;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;

/** Keeps a node running until its process is asked to stop. */
public final class NodeLifecycle {
  /** Set by a supervisor that holds the node's standard input open for as long as it lives. */
  public static final String SUPERVISED_PROPERTY = "headstart.supervised";

  private static final long SHUTDOWN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private NodeLifecycle() {}

  /** Blocks until SIGTERM, SIGINT or the supervisor's death; {@code node} is closed on exit. */
  public static void runUntilStopped(AutoCloseable node) throws IOException, InterruptedException {
    closeOnExit(node);
    if (Boolean.getBoolean(SUPERVISED_PROPERTY)) {
      System.in.transferTo(OutputStream.nullOutputStream());
    } else {
      new CountDownLatch(1).await();
    }
  }

  /**
   * Exits with status 1 when {@code failure} completes, so that a supervisor restarts the node. The
   * threads start now, because the failure may be a lack of memory or threads.
   */
  public static void exitOnFailure(CompletionStage<Throwable> failure) {
    CompletableFuture<Throwable> cause = failure.toCompletableFuture();
    startDaemon(
        "exit",
        () -> {
          LoggerFactory.getLogger(NodeLifecycle.class)
              .error("Exiting after an internal error", cause.join());
          System.exit(1);
        });
    // The log or the shutdown hook can block.
    startDaemon(
        "halt",
        () -> {
          var unused = cause.join();
          LockSupport.parkNanos(SHUTDOWN_TIMEOUT_NS);
          Runtime.getRuntime().halt(1);
        });
  }

  public static void closeOnExit(AutoCloseable resource) {
    ResourceStack resources = new ResourceStack();
    resources.add(resource);
    Runtime.getRuntime().addShutdownHook(new Thread(resources::close, "shutdown"));
  }

  private static void startDaemon(String name, Runnable task) {
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    thread.start();
  }
}
