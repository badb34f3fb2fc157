package dev.headstart.worker.agent;

import dev.headstart.core.control.AgentCommand;
import dev.headstart.core.control.AgentMessages;
import dev.headstart.core.task.EventThread;
import dev.headstart.worker.process.BrokerLinks;

/** The agent's side of the control protocol. */
public final class AgentHandlers {
  private AgentHandlers() {}

  /** Passes each command to {@code core} on {@code events}, and reports on each new connection. */
  public static void registerHandlers(BrokerLinks brokers, EventThread events, AgentCore core) {
    brokers
        .getHandlers()
        .onJsonMessage(
            AgentMessages.AGENT_COMMAND,
            AgentCommand.class,
            (connection, command) ->
                events.submit(
                    nowMs ->
                        core.onCommand(
                            command,
                            report -> connection.sendJson(AgentMessages.AGENT_REPORT, report),
                            nowMs)));
    brokers.addConnectListener(
        connection ->
            events.submit(
                nowMs -> connection.sendJson(AgentMessages.AGENT_REPORT, core.createReport())));
  }
}
