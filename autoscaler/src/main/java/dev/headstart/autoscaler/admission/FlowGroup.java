package dev.headstart.autoscaler.admission;

import dev.headstart.autoscaler.signal.MovingAverage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Ranks flows that share a limit: the tenants, or one tenant's matches. Not thread-safe.
 *
 * <p>A flow's usage is what all gates have admitted of it recently. A steady flow, which offers at
 * most twice its long-term rate, is entitled to that much; any other usage is excess. The rank is a
 * flow's excess relative to the largest. Limits refuse high ranks first, which lowers their usage
 * until it equals that of the other refused flows. That is max-min fairness without computing any
 * share. Plain max-min fairness would cut a steady match to one in 51 in a flood over 50 others.
 */
final class FlowGroup {
  /** The time constant with which usage decays. */
  private static final double USAGE_WINDOW_MS = 2000;

  private static final double BASELINE_WINDOW_MS = 120_000;
  private static final double MIN_STEADY_AGE_MS = 10_000;
  private static final double BURST_RATIO = 2;

  /** Entitlements cover at most this share of the group's usage, so new flows get the rest. */
  private static final double MAX_ENTITLED_SHARE = 0.9;

  /** Keeps steady flows ahead of a flood whose flows differ widely in size. */
  private static final double MIN_EXCESS_RANK = 0.1;

  /** The replicas of a limit differ slightly, and the lowest would otherwise refuse everything. */
  private static final double MAX_STARVED_GATE_DISCOUNT = 0.25;

  private static final double MIN_TRACKED_COUNT = 0.01;
  private static final int MAX_FLOW_COUNT = 4096;

  /** Offered and refused messages. */
  private static final class Counts {
    double offered;
    double refused;

    void addCounts(double offeredCount, double refusedCount) {
      offered += offeredCount;
      refused += refusedCount;
    }

    void scaleCounts(double factor) {
      offered *= factor;
      refused *= factor;
    }

    double getAdmittedShare() {
      return offered > refused ? 1 - refused / offered : 0;
    }
  }

  private static final class Flow {
    final Counts recent = new Counts();
    final Counts recentLocal = new Counts();
    final Counts unreported = new Counts();
    final MovingAverage baselineCount = new MovingAverage(BASELINE_WINDOW_MS);
    double intervalOfferedCount;

    /** What a steady flow is entitled to if the group's usage allows it, and otherwise 0. */
    double claimedCount;

    double entitledCount;

    double getUsage() {
      return Math.max(0, recent.offered - recent.refused);
    }
  }

  /** Oldest first, so that a flood of new names displaces no flow from a report. */
  private final Map<String, Flow> flows = new LinkedHashMap<>();

  private double maxExcess;

  /** The interval's usage by flows that are not steady, which raises the entitlements at once. */
  private double unsteadyCount;

  int getFlowCount() {
    return flows.size();
  }

  double getOfferedCount(String name) {
    Flow flow = flows.get(name);
    return flow == null ? 0 : flow.recent.offered;
  }

  /** Returns the most that a flow other than {@code name} has recently offered. */
  double findMaxOtherOfferedCount(String name) {
    return flows.keySet().stream()
        .filter(other -> !other.equals(name))
        .mapToDouble(this::getOfferedCount)
        .max()
        .orElse(0);
  }

  /** Returns the rank of {@code messageCount} more messages of the flow {@code name}. */
  double computeRank(String name, double messageCount) {
    Flow flow = flows.get(name);
    double excess = messageCount + (flow == null ? 0 : getExcess(flow));
    if (excess <= 0) {
      return 0;
    }
    double rank = MIN_EXCESS_RANK + (1 - MIN_EXCESS_RANK) * excess / Math.max(excess, maxExcess);
    if (flow != null && flow.recentLocal.refused > 0 && flow.recent.getAdmittedShare() > 0) {
      double ratio = flow.recentLocal.getAdmittedShare() / flow.recent.getAdmittedShare();
      rank *= 1 - MAX_STARVED_GATE_DISCOUNT * Math.max(0, 1 - ratio);
    }
    return rank;
  }

  void addLocalCounts(String name, double offeredCount, double refusedCount) {
    Flow flow = addCounts(name, offeredCount, refusedCount);
    if (flow != null) {
      flow.recentLocal.addCounts(offeredCount, refusedCount);
      flow.unreported.addCounts(offeredCount, refusedCount);
    } else {
      maxExcess = Math.max(maxExcess, offeredCount - refusedCount);
    }
  }

  void addPeerCounts(String name, double offeredCount, double refusedCount) {
    var unused = addCounts(name, offeredCount, refusedCount);
  }

  /** Returns whether more than {@code share} of the flow's recent messages were refused. */
  boolean isRefused(String name, double share) {
    Flow flow = flows.get(name);
    return flow != null && flow.recent.refused > share * flow.recent.offered;
  }

  /** Moves this gate's counts of up to {@code maxFlowCount} flows into {@code counts}. */
  void drainLocalCounts(AdmissionReport.FlowCounts counts, int maxFlowCount) {
    int remainingCount = maxFlowCount;
    for (Map.Entry<String, Flow> entry : flows.entrySet()) {
      Counts unreported = entry.getValue().unreported;
      if (unreported.offered + unreported.refused > 0 && remainingCount-- > 0) {
        counts.offered().put(entry.getKey(), (long) unreported.offered);
        if (unreported.refused > 0) {
          counts.refused().put(entry.getKey(), (long) unreported.refused);
        }
      }
      unreported.scaleCounts(0);
    }
  }

  /** Ends an interval. Only the flows that {@code isLearning} accepts update their baselines. */
  void finishInterval(long durationMs, Predicate<String> isLearning) {
    double decay = Math.exp(-durationMs / USAGE_WINDOW_MS);
    double usage = 0;
    List<Flow> steadyFlows = new ArrayList<>();
    flows.values().removeIf(flow -> flow.recent.offered < MIN_TRACKED_COUNT);
    for (Map.Entry<String, Flow> entry : flows.entrySet()) {
      Flow flow = entry.getValue();
      if (isLearning.test(entry.getKey())) {
        flow.baselineCount.addValue(
            flow.intervalOfferedCount * USAGE_WINDOW_MS / durationMs, (double) durationMs);
      }
      flow.intervalOfferedCount = 0;
      flow.recent.scaleCounts(decay);
      flow.recentLocal.scaleCounts(decay);
      usage += flow.getUsage();
      double steadyCount = BURST_RATIO * flow.baselineCount.getMean();
      flow.claimedCount = 0;
      flow.entitledCount = 0;
      if (flow.baselineCount.getWeight() >= MIN_STEADY_AGE_MS
          && flow.recent.offered <= steadyCount) {
        // A flow that has ended must not keep an entitlement from the others.
        flow.claimedCount = Math.min(steadyCount, 2 * BURST_RATIO * flow.recent.offered);
        steadyFlows.add(flow);
      }
    }
    unsteadyCount = 0;
    limitEntitlements(steadyFlows, MAX_ENTITLED_SHARE * usage);
    maxExcess = flows.values().stream().mapToDouble(this::getExcess).max().orElse(0);
  }

  private double getExcess(Flow flow) {
    return flow.getUsage()
        - Math.min(flow.claimedCount, flow.entitledCount + MAX_ENTITLED_SHARE * unsteadyCount);
  }

  private @Nullable Flow addCounts(String name, double offeredCount, double refusedCount) {
    Flow flow = flows.get(name);
    if (flow == null) {
      if (flows.size() == MAX_FLOW_COUNT) {
        return null;
      }
      flow = new Flow();
      flows.put(name, flow);
    }
    flow.recent.addCounts(offeredCount, refusedCount);
    flow.intervalOfferedCount += offeredCount;
    unsteadyCount += flow.claimedCount == 0 ? Math.max(0, offeredCount - refusedCount) : 0;
    maxExcess = Math.max(maxExcess, getExcess(flow));
    return flow;
  }

  /** Cuts the largest entitlements until all add up to at most {@code totalCount}. */
  private static void limitEntitlements(List<Flow> steadyFlows, double totalCount) {
    steadyFlows.sort(Comparator.comparingDouble(flow -> flow.claimedCount));
    double remainingCount = totalCount;
    for (int index = 0; index < steadyFlows.size(); index++) {
      Flow flow = steadyFlows.get(index);
      flow.entitledCount =
          Math.min(flow.claimedCount, remainingCount / (steadyFlows.size() - index));
      remainingCount -= flow.entitledCount;
    }
  }
}
