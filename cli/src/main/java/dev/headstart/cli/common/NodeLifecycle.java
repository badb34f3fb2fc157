package dev.headstart.cli.common;

import dev.headstart.core.io.ResourceStack;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.CountDownLatch;

/** Keeps a node running until its process is asked to stop. */
public final class NodeLifecycle {
  /** Set by a supervisor that holds the node's standard input open for as long as it lives. */
  public static final String SUPERVISED_PROPERTY = "headstart.supervised";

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

  public static void closeOnExit(AutoCloseable resource) {
    ResourceStack resources = new ResourceStack();
    resources.add(resource);
    Runtime.getRuntime().addShutdownHook(new Thread(resources::close, "shutdown"));
  }
}
