package dev.headstart.broker.control;

import dev.headstart.autoscaler.RuntimeSettings;
import dev.headstart.core.control.ScalingDecision;
import java.util.List;

/** The part of the replicated control state that HTTP routes show. */
record ControlView(RuntimeSettings settings, List<ScalingDecision> decisions) {}
