package dev.headstart.broker.control.controller;

import dev.headstart.broker.control.state.ControlState;

/**
 * The state of an acting controller during one epoch. At most one proposal is outstanding, so the
 * fleet behind each proposal includes every earlier one. Not thread-safe.
 */
final class ControllerTerm {
  private static final long COMMIT_TIMEOUT_MS = 1000;
  private static final long CHECKPOINT_INTERVAL_MS = 5000;

  final long epoch;
  final AgentCommander commander;
  private long proposedMs;
  private long firstAttemptMs;
  private boolean awaitingCommit;

  // The first proposal also moves the log position past any that a forced recovery has lost.
  private boolean checkpointRequested = true;

  ControllerTerm(long epoch, AgentCommander commander) {
    this.epoch = epoch;
    this.commander = commander;
  }

  boolean canPropose(long nowMs) {
    return commander.isReconciled(nowMs)
        && (!awaitingCommit || nowMs - proposedMs >= COMMIT_TIMEOUT_MS);
  }

  void requestCheckpoint() {
    checkpointRequested = true;
  }

  boolean isCheckpointDue(long nowMs) {
    return checkpointRequested || awaitingCommit || nowMs - proposedMs >= CHECKPOINT_INTERVAL_MS;
  }

  void recordProposal(long nowMs) {
    if (!awaitingCommit) {
      firstAttemptMs = nowMs;
    }
    proposedMs = nowMs;
    awaitingCommit = true;
    checkpointRequested = false;
  }

  void acceptCommit(ControlState state, long nowMs) {
    // After a retry it is unknown which attempt committed, so its checkpoint may be the older one.
    checkpointRequested |= firstAttemptMs != proposedMs;
    awaitingCommit = false;
    commander.acceptCommit(state, firstAttemptMs, nowMs);
  }
}
