package dev.headstart.broker.dispatch;

import dev.headstart.core.task.TaskRequest;

/** The scheduler's side of one worker connection. Neither method may block or call back. */
public interface WorkerLink {
  void sendTask(TaskRequest task);

  /** Drops an unresponsive worker, which reconnects if it is alive. */
  void close();
}
