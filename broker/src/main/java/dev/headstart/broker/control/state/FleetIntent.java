package dev.headstart.broker.control.state;

import dev.headstart.core.control.LogPosition;
import dev.headstart.core.control.WorkerIds;
import dev.headstart.core.control.WorkerIntent;
import dev.headstart.core.control.WorkerTarget;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The fleet that the controller has committed to, with lifetime counts. Immutable.
 *
 * @param workers by worker id, in launch order
 */
public record FleetIntent(
    Map<String, WorkerAssignment> workers, long coldStarts, long resumes, long failedWorkers) {
  static final FleetIntent EMPTY = new FleetIntent(Map.of(), 0, 0, 0);

  /** Applies {@code change}. A new worker's id derives from {@code position}, so it is unique. */
  FleetIntent applyChange(FleetChange change, LogPosition position) {
    if (change.equals(FleetChange.NONE)) {
      return this;
    }
    Map<String, WorkerAssignment> next = new LinkedHashMap<>(workers);
    for (int index = 0; index < change.launchAgentIds().size(); index++) {
      String workerId = WorkerIds.formatId(position, index, change.idSuffix());
      next.put(
          workerId,
          new WorkerAssignment(
              change.launchAgentIds().get(index),
              new WorkerIntent(workerId, WorkerTarget.HOT, position, "")));
    }
    for (String workerId : change.resumeIds()) {
      next.computeIfPresent(
          workerId, (id, worker) -> worker.withTarget(WorkerTarget.HOT, worker.intent().tier()));
    }
    for (String workerId : change.suspendIds()) {
      String tier = change.tiersById().getOrDefault(workerId, "");
      next.computeIfPresent(workerId, (id, worker) -> worker.withTarget(WorkerTarget.WARM, tier));
    }
    change.terminateIds().forEach(next::remove);
    change.failedIds().forEach(next::remove);
    return new FleetIntent(
        Collections.unmodifiableMap(next),
        coldStarts + change.launchAgentIds().size(),
        resumes + change.resumeIds().size(),
        failedWorkers + change.failedIds().size());
  }
}
