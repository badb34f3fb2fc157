package dev.headstart.worker.provision;

import dev.headstart.core.control.Provisioner;
import dev.headstart.worker.process.WorkerDirective;

/** A {@link Provisioner} that also carries the agent's directives to its workers. */
public interface WorkerDriver extends Provisioner {
  /** Sends {@code directive} without blocking. It may be lost. */
  void sendDirective(String workerId, WorkerDirective directive);
}
