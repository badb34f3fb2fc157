package dev.headstart.workload.replay;

import dev.headstart.client.ClientConfig;
import dev.headstart.client.HeadstartClient;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.workload.audit.Auditor;

/** What the threads of one replay share. */
record ReplayContext(
    ReplaySettings settings,
    ClientConfig config,
    HeadstartClient client,
    ClusterStatus initialStatus,
    int durationS,
    TraceClock clock,
    Auditor auditor,
    MeasurementRecorder recorder) {}
