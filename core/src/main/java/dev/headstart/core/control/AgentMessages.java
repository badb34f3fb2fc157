package dev.headstart.core.control;

import dev.headstart.core.net.MessageType;

/** The JSON messages between agents and brokers. */
public final class AgentMessages {
  /** Carries an {@link AgentReport}. */
  public static final MessageType AGENT_REPORT = MessageType.fromAnyNode(400, "agent_report");

  /** Carries an {@link AgentCommand}. */
  public static final MessageType AGENT_COMMAND = MessageType.fromBroker(401, "agent_command");

  /**
   * Answers a report whose agent id another running agent has, with that one's {@link LogPosition}.
   */
  public static final MessageType AGENT_REFUSAL = MessageType.fromBroker(402, "agent_refusal");

  /** Carries a {@link DrainRequest}. The agent answers a request with an {@link AgentReport}. */
  public static final MessageType AGENT_DRAIN = MessageType.fromBroker(403, "agent_drain");

  private AgentMessages() {}
}
