package dev.headstart.core.task;

/** Whether a worker's scorer returns scores. A worker gets tasks only while it is READY. */
public enum ScorerState {
  READY,
  /** It fails on control texts, or its current task takes far too long. */
  UNAVAILABLE,
  /** Its current call has exceeded {@code worker.scorer_timeout}. */
  TIMED_OUT
}
