package dev.headstart.worker.provision;

import dev.headstart.worker.process.WorkerStatus;

/** Receives what a {@link WorkerDriver} observes, on any thread. */
public interface WorkerListener {
  void onProcessStart(String workerId, long pid);

  void onStatus(String workerId, WorkerStatus status);

  void onExit(String workerId, int exitCode);
}
