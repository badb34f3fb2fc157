package dev.headstart.broker.control.controller;

import dev.headstart.broker.control.state.ControlEntry;
import dev.headstart.core.control.AgentCommand;

/** The effects of a {@link Controller}. No method blocks, and every message may be lost. */
public interface ControllerOutput {
  /** Appends to the control log. The controller learns the outcome from the replicated state. */
  void appendProposal(ControlEntry.Proposal proposal);

  void sendCommand(String agentId, AgentCommand command);

  /** Ends the agent's strict drain. The message may be lost. */
  void refuseDrain(String agentId, String reason);

  /** Sends {@code update} to every broker, this one included. */
  void publishUpdate(ControllerUpdate update);
}
