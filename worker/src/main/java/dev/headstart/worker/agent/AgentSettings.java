package dev.headstart.worker.agent;

import dev.headstart.core.config.AgentConfig;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The fixed inputs of an {@link AgentCore}.
 *
 * @param machineId the machine of all workers; null if each is remote, on its own machine
 * @param zone the zone of the agent and all workers, if it is configured
 * @param incarnation a random number that identifies this run of the agent
 * @param defaultResume the expected resume delay in a cluster without {@code warm_pool.tiers}
 */
public record AgentSettings(
    String agentId,
    @Nullable String machineId,
    @Nullable String zone,
    long incarnation,
    AgentConfig config,
    Duration defaultResume) {}
