package dev.headstart.core.control;

/**
 * One worker in an {@link AgentReport}.
 *
 * @param scored whether the worker has completed a live or calibration task since its launch
 * @param unavailable whether the worker should send its status but is silent, or its provisioner
 *     call keeps failing or hangs. It may recover, so the controller does not count it, and
 *     terminates it only to replace it.
 */
public record WorkerReport(
    String workerId, WorkerState state, boolean scored, boolean unavailable) {}
