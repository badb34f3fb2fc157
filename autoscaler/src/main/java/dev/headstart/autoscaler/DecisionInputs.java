package dev.headstart.autoscaler;

/**
 * The quantities behind a decision. Rates and capacities are in messages per second.
 *
 * @param forecastRate the highest rate expected within one resume delay, without the hedge
 * @param hotCapacity capacity of the hot workers and the ready function instances
 * @param pendingCapacity capacity that is starting or resuming
 * @param peakRate the highest total rate for which the hedge and the reserve are sized
 * @param workerRate learned mean rate of one worker
 * @param coldStartMs learned cold-start delay
 * @param resumeMs learned resume delay
 */
public record DecisionInputs(
    double offeredRate,
    double forecastRate,
    double backlogCount,
    double hotCapacity,
    double pendingCapacity,
    double warmCapacity,
    double targetHotCapacity,
    double targetTotalCapacity,
    double ceiling,
    double peakRate,
    double workerRate,
    long coldStartMs,
    long resumeMs) {}
