package dev.headstart.broker.control.state;

import dev.headstart.core.control.WorkerIntent;
import dev.headstart.core.control.WorkerTarget;

/** The committed intent for one worker, and the agent that runs it. */
public record WorkerAssignment(String agentId, WorkerIntent intent) {
  WorkerAssignment withTarget(WorkerTarget target, String tier) {
    return new WorkerAssignment(
        agentId, new WorkerIntent(intent.workerId(), target, intent.launchPosition(), tier));
  }
}
