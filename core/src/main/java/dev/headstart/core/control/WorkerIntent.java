package dev.headstart.core.control;

/**
 * The committed intent for one worker.
 *
 * @param workerId unique in the cluster and never reused; matches {@code [a-z0-9-]+}
 * @param target the pool in which the worker is required
 * @param launchPosition the control log entry that launched the worker
 */
public record WorkerIntent(String workerId, WorkerTarget target, LogPosition launchPosition) {}
