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
  private long lastEffectiveCallMs = Long.MIN_VALUE;
  private long lastMajoritySilenceMs;

  /** Records that a worker has become hot through a call that returned at {@code returnedMs}. */
  void recordEffectiveCall(long returnedMs) {
    lastEffectiveCallMs = Math.max(lastEffectiveCallMs, returnedMs);
  }

  void clearLaunchFailures() {
    failures = LaunchFailures.NONE;
  }

  void recordLaunchFailure(String error, long nowMs) {
    failures = new LaunchFailures(getLaunchFailures(nowMs).count() + 1, error);
    lastFailureMs = nowMs;
  }

  LaunchFailures getLaunchFailures(long nowMs) {
    return nowMs - lastFailureMs < FAILURE_RETENTION_MS ? failures : LaunchFailures.NONE;
  }

  long getLastEffectiveCallMs() {
    return lastEffectiveCallMs;
  }

  void recordMajoritySilence(long nowMs) {
    lastMajoritySilenceMs = nowMs;
  }

  /** Returns the last time at which most running workers were silent. */
  long getLastMajoritySilenceMs() {
    return lastMajoritySilenceMs;
  }
}
