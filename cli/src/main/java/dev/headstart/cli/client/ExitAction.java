package dev.headstart.cli.client;

import dev.headstart.cli.common.NodeLifecycle;
import org.jspecify.annotations.Nullable;

/** Runs an action once: when it is closed, or earlier on SIGINT or SIGTERM. Thread-safe. */
final class ExitAction implements AutoCloseable {
  private @Nullable Runnable action;

  ExitAction(Runnable action) {
    this.action = action;
    NodeLifecycle.closeOnExit(this);
  }

  synchronized void cancel() {
    action = null;
  }

  @Override
  public synchronized void close() {
    Runnable pending = action;
    cancel();
    if (pending != null) {
      pending.run();
    }
  }
}
