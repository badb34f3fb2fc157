package dev.headstart.worker.agent;

import dev.headstart.core.config.AgentConfig;
import java.time.Duration;

/**
 * The fixed inputs of an {@link AgentCore}.
 *
 * @param incarnation a random number that identifies this run of the agent
 * @param statusTimeout a hot worker that sends no status for this long is terminated
 */
public record AgentSettings(
    String agentId, long incarnation, AgentConfig config, Duration statusTimeout) {}
