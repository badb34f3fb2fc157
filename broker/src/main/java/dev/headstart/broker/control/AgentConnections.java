package dev.headstart.broker.control;

import dev.headstart.core.Json;
import dev.headstart.core.control.AgentCommand;
import dev.headstart.core.control.AgentMessages;
import dev.headstart.core.control.AgentReport;
import dev.headstart.core.control.DrainRequest;
import dev.headstart.core.net.Connection;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connection of each agent to this broker. Thread-safe. */
final class AgentConnections {
  private static final Logger LOG = LoggerFactory.getLogger(AgentConnections.class);
  static final int MAX_AGENTS = 10_000;
  private static final Duration DRAIN_REQUEST_TIMEOUT = Duration.ofSeconds(3);

  /** A process keeps its agent id against another one until it has been silent for this long. */
  private static final long OWNERSHIP_TIMEOUT_MS = 3000;

  /** Closing a silent connection makes its agent dial again, without waiting for TCP. */
  private static final long IDLE_TIMEOUT_MS = 20_000;

  /** A stale controller's commands are rejected once, but a current one repeats its command. */
  private static final long REJECTION_TIMEOUT_MS = 3000;

  /** The first and the latest of an agent's rejections since its fence last changed. */
  private record Rejections(long firstMs, long latestMs) {}

  private record Session(
      Connection connection, AgentReport report, long receivedMs, @Nullable Rejections rejections) {
    boolean isLive(long nowMs) {
      return connection.isOpen() && nowMs - receivedMs < OWNERSHIP_TIMEOUT_MS;
    }
  }

  private record Conflict(String agentId, long timeMs) {}

  private final Map<String, Session> sessions = new ConcurrentHashMap<>();
  private volatile @Nullable Conflict lastConflict;

  /** Returns false if the report must be ignored, because its sender cannot have the agent id. */
  synchronized boolean registerReport(Connection connection, AgentReport report, long nowMs) {
    Session current = sessions.get(report.agentId());
    if (current == null && sessions.size() >= MAX_AGENTS) {
      LOG.warn("Refusing agent {}: the limit is {} agents", report.agentId(), MAX_AGENTS);
      connection.close();
      return false;
    }
    if (current != null
        && current.report().incarnation() != report.incarnation()
        && current.isLive(nowMs)
        && !hasLaterFence(report, current.report())) {
      lastConflict = new Conflict(report.agentId(), nowMs);
      if (connection.isWritable()) {
        connection.sendJson(AgentMessages.AGENT_REFUSAL, current.report().position());
      }
      return false;
    }
    sessions.put(
        report.agentId(),
        new Session(connection, report, nowMs, updateRejections(current, report, nowMs)));
    return true;
  }

  private static @Nullable Rejections updateRejections(
      @Nullable Session previous, AgentReport report, long nowMs) {
    if (previous == null
        || previous.report().incarnation() != report.incarnation()
        || hasLaterFence(report, previous.report())) {
      return null;
    }
    Rejections rejections = previous.rejections();
    if (rejections != null && nowMs - rejections.latestMs() > REJECTION_TIMEOUT_MS) {
      rejections = null;
    }
    return report.rejectedCommands() > previous.report().rejectedCommands()
        ? new Rejections(rejections == null ? nowMs : rejections.firstMs(), nowMs)
        : rejections;
  }

  /** Of two agents with one id, every broker must choose the one that a controller used last. */
  private static boolean hasLaterFence(AgentReport report, AgentReport other) {
    return report.epoch() > other.epoch()
        || (report.epoch() == other.epoch() && report.position().isAfter(other.position()));
  }

  void sendCommand(String agentId, AgentCommand command) {
    Session session = sessions.get(agentId);
    if (session != null && session.connection().isWritable()) {
      session.connection().sendJson(AgentMessages.AGENT_COMMAND, command);
    }
  }

  /** Returns the agent's report after the request, or nothing if no such agent is reporting. */
  Optional<CompletableFuture<AgentReport>> sendDrainRequest(
      String agentId, DrainRequest request, long nowMs) {
    return Optional.ofNullable(sessions.get(agentId))
        .filter(session -> session.isLive(nowMs))
        .map(
            session ->
                session
                    .connection()
                    .request(AgentMessages.AGENT_DRAIN, Json.encode(request), DRAIN_REQUEST_TIMEOUT)
                    .thenApply(response -> Json.decode(response, AgentReport.class)));
  }

  void closeIdleConnections(long nowMs) {
    sessions.forEach(
        (agentId, session) -> {
          if (nowMs - session.receivedMs() > IDLE_TIMEOUT_MS && sessions.remove(agentId, session)) {
            session.connection().close();
          }
        });
  }

  /** Returns the number of agents that have reported to this broker in the last 3 s. */
  int countReachableAgents(long nowMs) {
    return (int) sessions.values().stream().filter(session -> session.isLive(nowMs)).count();
  }

  /** Returns the latest report of each agent that has reported to this broker in the last 3 s. */
  List<AgentReport> listReports(long nowMs) {
    return sessions.values().stream()
        .filter(session -> session.isLive(nowMs))
        .map(Session::report)
        .toList();
  }

  /** Returns an id that two running agents have recently claimed. */
  Optional<String> findDuplicateId(long nowMs) {
    return Optional.ofNullable(lastConflict)
        .filter(conflict -> nowMs - conflict.timeMs() < OWNERSHIP_TIMEOUT_MS)
        .map(Conflict::agentId);
  }

  /** Returns the id of a reporting agent that keeps rejecting commands, and accepts none. */
  Optional<String> findRejectingId(long nowMs) {
    return sessions.values().stream()
        .filter(session -> session.isLive(nowMs))
        .filter(
            session -> {
              Rejections rejections = session.rejections();
              return rejections != null
                  && rejections.latestMs() - rejections.firstMs() >= REJECTION_TIMEOUT_MS;
            })
        .map(session -> session.report().agentId())
        .sorted()
        .findFirst();
  }

  /** Returns the report of the agent with the highest fenced epoch. */
  Optional<AgentReport> findHighestFence() {
    return sessions.values().stream()
        .map(Session::report)
        .max(Comparator.comparingLong(AgentReport::epoch));
  }
}
