package dev.headstart.core.control;

import java.util.Objects;

/**
 * The committed intent for one worker.
 *
 * @param workerId unique in the cluster and never reused; matches {@code [a-z0-9-]+}
 * @param target the pool in which the worker is required
 * @param launchPosition the control log entry that launched the worker
 * @param tier the warm tier of its latest suspension; an empty or unknown name means the first tier
 */
public record WorkerIntent(
    String workerId, WorkerTarget target, LogPosition launchPosition, String tier) {
  public WorkerIntent {
    tier = Objects.requireNonNullElse(tier, ""); // Format version 1.
  }
}
