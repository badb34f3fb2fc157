package dev.headstart.workload.replay;

import dev.headstart.client.ClientConfig;
import dev.headstart.client.HeadstartClient;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.workload.audit.Auditor;
import org.jspecify.annotations.Nullable;

/**
 * What the threads of one replay share.
 *
 * @param sharedShard null unless the replay has more parts than the cluster has shards
 */
record ReplayContext(
    ReplaySettings settings,
    ClientConfig config,
    HeadstartClient client,
    ClusterStatus initialStatus,
    int durationS,
    TraceClock clock,
    Auditor auditor,
    @Nullable SharedShard sharedShard,
    MeasurementRecorder recorder) {}
