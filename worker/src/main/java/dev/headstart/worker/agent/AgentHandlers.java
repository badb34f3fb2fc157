package dev.headstart.worker.agent;

import dev.headstart.core.Json;
import dev.headstart.core.control.AgentCommand;
import dev.headstart.core.control.AgentMessages;
import dev.headstart.core.control.DrainRequest;
import dev.headstart.core.control.LogPosition;
import dev.headstart.core.net.Connection;
import dev.headstart.core.task.EventThread;
import dev.headstart.worker.process.BrokerLinks;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The agent's side of the control protocol. */
public final class AgentHandlers {
  private final AgentCore core;

  // Confined to the event thread. A command may still be queued when its cluster is replaced.
  private final Set<Connection> clusterConnections = new HashSet<>();
  private String clusterId = "";

  private AgentHandlers(AgentCore core) {
    this.core = core;
  }

  /** Passes each command to {@code core} on {@code events}, and reports on each new connection. */
  public static void registerHandlers(BrokerLinks brokers, EventThread events, AgentCore core) {
    AgentHandlers handlers = new AgentHandlers(core);
    brokers
        .getHandlers()
        .onJsonMessage(
            AgentMessages.AGENT_COMMAND,
            AgentCommand.class,
            (connection, command) ->
                events.submit(nowMs -> handlers.handleCommand(connection, command, nowMs)));
    brokers
        .getHandlers()
        .onJsonMessage(
            AgentMessages.AGENT_REFUSAL,
            LogPosition.class,
            (connection, position) ->
                events.submit(nowMs -> handlers.handleRefusal(connection, position, nowMs)));
    brokers
        .getHandlers()
        .onRequest(
            AgentMessages.AGENT_DRAIN,
            (connection, payload) -> {
              DrainRequest request = Json.decode(payload, DrainRequest.class);
              CompletableFuture<byte[]> reply = new CompletableFuture<>();
              events.submit(nowMs -> handlers.handleDrain(connection, request, reply, nowMs));
              return reply;
            });
    brokers.addConnectListener(
        connection -> {
          String connectedId = brokers.getClusterId();
          events.submit(nowMs -> handlers.addConnection(connection, connectedId, nowMs));
        });
  }

  private void addConnection(Connection connection, String connectedId, long nowMs) {
    clusterConnections.removeIf(known -> !known.isOpen() || !connectedId.equals(clusterId));
    clusterConnections.add(connection);
    clusterId = connectedId;
    core.followCluster(clusterId);
    connection.sendJson(AgentMessages.AGENT_REPORT, core.createReport(nowMs));
  }

  private void handleRefusal(Connection connection, LogPosition ownerPosition, long nowMs) {
    if (clusterConnections.contains(connection)) {
      core.onRefusal(ownerPosition, nowMs);
    }
  }

  private void handleDrain(
      Connection connection, DrainRequest request, CompletableFuture<byte[]> reply, long nowMs) {
    if (clusterConnections.contains(connection)) {
      core.onDrainRequest(request, nowMs);
      reply.complete(Json.encode(core.createReport(nowMs)));
    } else {
      reply.completeExceptionally(new IOException("the agent follows another cluster"));
    }
  }

  private void handleCommand(Connection connection, AgentCommand command, long nowMs) {
    if (clusterConnections.contains(connection)) {
      core.onCommand(
          command, report -> connection.sendJson(AgentMessages.AGENT_REPORT, report), nowMs);
    }
  }
}
