package dev.headstart.core.control;

/**
 * One worker in an {@link AgentReport}.
 *
 * @param scored whether the worker has completed a live or calibration task since its launch
 */
public record WorkerReport(String workerId, WorkerState state, boolean scored) {}
