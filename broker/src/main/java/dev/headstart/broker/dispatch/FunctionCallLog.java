package dev.headstart.broker.dispatch;

import dev.headstart.autoscaler.function.CallTotals;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Collects the next {@link FunctionReport}. Thread-safe. */
final class FunctionCallLog {
  /** Bounds the set if reports stop, or if a function answers with ever new ids. */
  private static final int MAX_INSTANCE_COUNT = 20_000;

  private final Set<Integer> instanceIds = new HashSet<>();
  private CallTotals calls = CallTotals.ZERO;
  private int startingCount;
  private double demand;

  synchronized void recordInstance(int instanceId) {
    if (instanceIds.size() < MAX_INSTANCE_COUNT) {
      instanceIds.add(instanceId);
    }
  }

  synchronized void addCalls(CallTotals added) {
    calls = calls.plus(added);
  }

  synchronized void setLoad(int startingCount, double demand) {
    this.startingCount = startingCount;
    this.demand = demand;
  }

  synchronized FunctionReport takeReport(int brokerId) {
    FunctionReport report =
        new FunctionReport(brokerId, List.copyOf(instanceIds), startingCount, demand, calls);
    instanceIds.clear();
    calls = CallTotals.ZERO;
    return report;
  }
}
