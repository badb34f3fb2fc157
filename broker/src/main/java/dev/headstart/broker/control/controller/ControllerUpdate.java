package dev.headstart.broker.control.controller;

import dev.headstart.autoscaler.admission.CapacityOutlook;
import dev.headstart.autoscaler.forecast.Phase;
import dev.headstart.broker.dispatch.FunctionAllowance;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.TenantSettings;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.CostStatus;
import dev.headstart.core.control.FleetStatus;
import dev.headstart.core.control.LoadStatus;
import dev.headstart.core.control.MatchStatus;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the controller sends to every broker after each decision: the inputs of admission, and the
 * controller's part of {@link ClusterStatus}.
 */
public record ControllerUpdate(
    ClusterStatus.Controller controller,
    AutoscalerConfig.Policy policy,
    Phase phase,
    double ceiling,
    CapacityOutlook outlook,
    ClusterStatus.Workers workers,
    LoadStatus load,
    FleetStatus fleet,
    CostStatus cost,
    List<MatchStatus> matches,
    List<ClusterStatus.Event> events,
    List<ClusterStatus.SignalRecord> signals,
    @Nullable TenantSettings tenants,
    Map<Integer, FunctionAllowance> functionAllowances,
    TenantOverview tenantOverview) {}
