package dev.headstart.broker.control.controller;

import dev.headstart.core.control.AgentReport;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.LogPosition;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/** Times the delivery of one log position to a set of agents. Not thread-safe. */
final class CommandDelivery {
  private final LogPosition position;
  private final long startMs;
  private final Set<String> pendingAgentIds;
  private int acknowledgedCount;
  private long lastAcknowledgedMs;

  CommandDelivery(LogPosition position, Collection<String> agentIds, long startMs) {
    this.position = position;
    this.startMs = startMs;
    pendingAgentIds = new HashSet<>(agentIds);
    lastAcknowledgedMs = startMs;
  }

  void acceptReport(AgentReport report, long nowMs) {
    if (!position.isAfter(report.position()) && pendingAgentIds.remove(report.agentId())) {
      acknowledgedCount++;
      lastAcknowledgedMs = nowMs;
    }
  }

  /** Returns whether every agent has acknowledged, or {@code timeoutMs} has passed. */
  boolean isFinished(long timeoutMs, long nowMs) {
    return pendingAgentIds.isEmpty() || nowMs - startMs >= timeoutMs;
  }

  int getPendingCount() {
    return pendingAgentIds.size();
  }

  ClusterStatus.FanOut getResult() {
    return new ClusterStatus.FanOut(acknowledgedCount, lastAcknowledgedMs - startMs);
  }
}
