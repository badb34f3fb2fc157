package dev.headstart.broker.ingress;

/**
 * The control plane's hooks in front of the log. They are called concurrently from I/O threads and
 * must not block.
 */
public record IngressGate(BatchSampler sampler, BatchLimiter limiter, IngressRecorder recorder) {}
