package dev.headstart.autoscaler.admission;

import dev.headstart.core.config.Tenants;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Ranks batches by their tenant first, and then by their match within it. Not thread-safe. */
final class FairRanking {
  /** How much of a tenant's rank depends on the match, while several tenants have traffic. */
  private static final double MATCH_WEIGHT = 1.0 / 3;

  /** A tenant with more refusals is overloaded, and its rates must not become its baselines. */
  private static final double MAX_LEARNING_REFUSED_SHARE = 0.01;

  private static final int MAX_REPORTED_MATCH_COUNT = 1024;

  private final FlowGroup tenantFlows = new FlowGroup();
  private final Map<String, FlowGroup> matchFlowsByTenant = new HashMap<>();
  private Tenants tenants = Tenants.NONE;

  void setTenants(Tenants tenants) {
    this.tenants = tenants;
  }

  /** A batch is atomic, so its rank is the mean over its messages. */
  RankedBatch rankBatch(Map<String, ? extends Number> countsByMatch) {
    List<RankedBatch.Part> parts = new ArrayList<>(1);
    if (tenants.isEmpty() || countsByMatch.size() == 1) {
      String match = countsByMatch.isEmpty() ? "" : countsByMatch.keySet().iterator().next();
      parts.add(rankPart(tenants.getOwner(match).name(), countsByMatch));
    } else {
      Map<String, Map<String, Number>> countsByTenant = new TreeMap<>();
      countsByMatch.forEach(
          (match, count) ->
              countsByTenant
                  .computeIfAbsent(tenants.getOwner(match).name(), unused -> new HashMap<>())
                  .put(match, count));
      countsByTenant.forEach((tenant, counts) -> parts.add(rankPart(tenant, counts)));
    }
    long messageCount = 0;
    double rankSum = 0;
    for (RankedBatch.Part part : parts) {
      double tenantRank = tenantFlows.computeRank(part.tenant(), (double) part.messageCount());
      boolean isAlone =
          tenantFlows.getFlowCount() <= 1 && getMatchFlows(part.tenant()).getFlowCount() > 0;
      messageCount += part.messageCount();
      rankSum +=
          part.messageCount()
              * (isAlone
                  ? part.matchRank()
                  : tenantRank * (1 - MATCH_WEIGHT + MATCH_WEIGHT * part.matchRank()));
    }
    return new RankedBatch(messageCount, rankSum / Math.max(1, messageCount), parts);
  }

  /** Returns whether a tenant other than {@code tenant} has recent traffic. */
  boolean hasOtherTenant(String tenant) {
    return tenantFlows.findMaxOtherOfferedCount(tenant) > 0;
  }

  /** Returns whether another tenant has recently offered more than {@code tenant}. */
  boolean hasHeavierTenant(String tenant) {
    return tenantFlows.findMaxOtherOfferedCount(tenant) > tenantFlows.getOfferedCount(tenant);
  }

  /** Counts a batch as offered, as refused, or as both. */
  void countBatch(RankedBatch batch, boolean isOffered, boolean isRefused) {
    int offeredWeight = isOffered ? 1 : 0;
    int refusedWeight = isRefused ? 1 : 0;
    for (RankedBatch.Part part : batch.parts()) {
      double partCount = (double) part.messageCount();
      tenantFlows.addLocalCounts(
          part.tenant(), offeredWeight * partCount, refusedWeight * partCount);
      FlowGroup matchFlows = getMatchFlows(part.tenant());
      for (Map.Entry<String, ? extends Number> entry : part.countsByMatch().entrySet()) {
        double count = entry.getValue().doubleValue();
        matchFlows.addLocalCounts(entry.getKey(), offeredWeight * count, refusedWeight * count);
      }
    }
  }

  /** Adds {@code share} of the counts in a peer's report. */
  void addPeerReport(AdmissionReport report, double share) {
    report
        .tenants()
        .offered()
        .forEach((name, count) -> addPeerCounts(tenantFlows, name, report.tenants(), share));
    report
        .matches()
        .offered()
        .forEach(
            (name, count) ->
                addPeerCounts(
                    getMatchFlows(tenants.getOwner(name).name()), name, report.matches(), share));
  }

  AdmissionReport.FlowCounts drainTenantCounts() {
    AdmissionReport.FlowCounts counts = createCounts();
    tenantFlows.drainLocalCounts(counts, Integer.MAX_VALUE);
    return counts;
  }

  AdmissionReport.FlowCounts drainMatchCounts() {
    AdmissionReport.FlowCounts counts = createCounts();
    matchFlowsByTenant
        .values()
        .forEach(flows -> flows.drainLocalCounts(counts, MAX_REPORTED_MATCH_COUNT));
    return counts;
  }

  void finishInterval(long durationMs) {
    matchFlowsByTenant.forEach(
        (tenant, flows) -> {
          boolean isLearning = isLearning(tenant);
          flows.finishInterval(durationMs, match -> isLearning);
        });
    matchFlowsByTenant.values().removeIf(flows -> flows.getFlowCount() == 0);
    tenantFlows.finishInterval(durationMs, this::isLearning);
  }

  private RankedBatch.Part rankPart(String tenant, Map<String, ? extends Number> countsByMatch) {
    FlowGroup matchFlows = getMatchFlows(tenant);
    long messageCount = 0;
    double rankSum = 0;
    for (Map.Entry<String, ? extends Number> entry : countsByMatch.entrySet()) {
      long count = entry.getValue().longValue();
      messageCount += count;
      rankSum += count * matchFlows.computeRank(entry.getKey(), (double) count);
    }
    return new RankedBatch.Part(
        tenant, countsByMatch, messageCount, rankSum / Math.max(1, messageCount));
  }

  private boolean isLearning(String tenant) {
    return !tenantFlows.isRefused(tenant, MAX_LEARNING_REFUSED_SHARE);
  }

  private FlowGroup getMatchFlows(String tenant) {
    return matchFlowsByTenant.computeIfAbsent(tenant, unused -> new FlowGroup());
  }

  private static void addPeerCounts(
      FlowGroup flows, String name, AdmissionReport.FlowCounts counts, double share) {
    flows.addPeerCounts(
        name,
        share * counts.offered().getOrDefault(name, 0L),
        share * counts.refused().getOrDefault(name, 0L));
  }

  private static AdmissionReport.FlowCounts createCounts() {
    return new AdmissionReport.FlowCounts(new HashMap<>(), new HashMap<>());
  }
}
