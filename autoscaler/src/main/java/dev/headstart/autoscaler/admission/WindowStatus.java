package dev.headstart.autoscaler.admission;

/**
 * The cluster's admission window as one gate sees it.
 *
 * @param size the messages that may be unscored
 * @param unscoredCount the estimate of those that are
 * @param capacity the messages per second behind {@code size}, without arriving workers
 * @param waitingCount the messages in this gate's queue
 */
public record WindowStatus(
    double size, double unscoredCount, double capacity, double waitingCount) {}
