package dev.headstart.core.control;

/**
 * One worker in an {@link AgentReport}.
 *
 * @param scored whether the worker has completed a live or calibration task since its launch
 * @param unavailable whether the worker is hot but silent, or its provisioner call keeps failing.
 *     It may recover, so the controller neither counts nor terminates it for this alone.
 */
public record WorkerReport(
    String workerId, WorkerState state, boolean scored, boolean unavailable) {}
