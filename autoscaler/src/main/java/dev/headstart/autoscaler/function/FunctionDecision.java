package dev.headstart.autoscaler.function;

import dev.headstart.autoscaler.admission.CapacityOutlook;
import dev.headstart.autoscaler.pool.PoolTarget;
import dev.headstart.core.control.FunctionStatus;
import java.util.List;

/**
 * The function tier's part of one decision.
 *
 * @param machineTarget the pools' target without the capacity that functions hold
 * @param arrivals instances that are starting, in ascending order of delay
 * @param complete whether the instances on which the planner relies are ready
 */
public record FunctionDecision(
    FunctionDirective directive,
    PoolTarget machineTarget,
    List<CapacityOutlook.Arrival> arrivals,
    FunctionStatus status,
    boolean complete) {}
