package dev.headstart.broker.control;

import dev.headstart.autoscaler.RuntimeSettings;
import dev.headstart.broker.shard.RetentionOverride;
import dev.headstart.broker.shard.SettingVersion;
import dev.headstart.core.control.ScalingDecision;
import java.util.List;

/**
 * Part of the control state, including every entry that was committed before it was requested.
 *
 * @param nextVersion higher than that of every earlier view
 * @param requestCount how many requests have taken effect
 */
record ControlView(
    RuntimeSettings settings,
    RetentionOverride retention,
    List<ScalingDecision> decisions,
    SettingVersion nextVersion,
    long requestCount) {}
