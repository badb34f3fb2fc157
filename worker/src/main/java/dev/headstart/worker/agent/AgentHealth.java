package dev.headstart.worker.agent;

import dev.headstart.core.control.LaunchFailures;

/**
 * What all workers together show about the agent's provisioner and network. A fault that every
 * worker shares is no evidence against one of them. Not thread-safe.
 */
final class AgentHealth {
  /** Longer than the period in which launches that never boot fail. */
  static final long FAILURE_RETENTION_MS = 180_000;

  private LaunchFailures failures = LaunchFailures.NONE;
  private long lastFailureMs;
  private long lastActivationMs = Long.MIN_VALUE;
  private long lastMajoritySilenceMs;

  /** Records that a launched or resumed worker has become hot. */
  void recordActivation(long nowMs) {
    lastActivationMs = nowMs;
    failures = LaunchFailures.NONE;
  }

  void recordLaunchFailure(String error, long nowMs) {
    failures = new LaunchFailures(getLaunchFailures(nowMs).count() + 1, error);
    lastFailureMs = nowMs;
  }

  LaunchFailures getLaunchFailures(long nowMs) {
    return nowMs - lastFailureMs < FAILURE_RETENTION_MS ? failures : LaunchFailures.NONE;
  }

  boolean hasActivatedSince(long timeMs) {
    return lastActivationMs > timeMs;
  }

  void recordMajoritySilence(long nowMs) {
    lastMajoritySilenceMs = nowMs;
  }

  /** Returns the last time at which most hot workers were silent. */
  long getLastMajoritySilenceMs() {
    return lastMajoritySilenceMs;
  }
}
