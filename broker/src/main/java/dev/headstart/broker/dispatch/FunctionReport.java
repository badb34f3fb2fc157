package dev.headstart.broker.dispatch;

import dev.headstart.autoscaler.function.CallTotals;
import java.util.List;

/**
 * One broker's function calls since its previous report.
 *
 * @param instanceIds the instances that have answered
 * @param startingCount outstanding calls that take too long for an instance that was running
 * @param demand the concurrency that the broker's tasks could use now
 */
public record FunctionReport(
    int brokerId, List<Integer> instanceIds, int startingCount, double demand, CallTotals calls) {}
