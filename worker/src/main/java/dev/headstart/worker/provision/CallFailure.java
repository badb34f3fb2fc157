package dev.headstart.worker.provision;

/**
 * A failed attempt of a provisioner call that is being retried.
 *
 * @param throttled whether the command asked to be retried later
 */
public record CallFailure(String message, boolean throttled) {}
