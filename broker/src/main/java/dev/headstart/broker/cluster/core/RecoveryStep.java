package dev.headstart.broker.cluster.core;

import dev.headstart.broker.cluster.topology.Recovery;
import dev.headstart.replication.GroupId;
import java.util.List;
import java.util.Map;

/**
 * The planned recovery of one group.
 *
 * @param runIds by broker id, the runs of the replicas that take part. A replica that has restarted
 *     since the plan ignores the step.
 * @param missingIds the replicas whose logs are unknown; if there are none, only the term rises
 */
public record RecoveryStep(
    GroupId group, Recovery recovery, Map<Integer, Long> runIds, List<Integer> missingIds) {}
