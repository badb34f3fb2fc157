package dev.headstart.autoscaler.admission;

import dev.headstart.autoscaler.signal.TrafficDigest;
import dev.headstart.autoscaler.signal.TrafficSampler;
import dev.headstart.core.config.AdmissionConfig;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Admits or refuses the batches offered to one broker. Thread-safe.
 *
 * <p>The gates exchange reports directly, so the cluster-wide ceiling holds without a controller.
 * Below the ceiling a batch is refused only if the backlog ahead of it exceeds what the fleet,
 * resuming workers included, can score within the deadline.
 */
public final class AdmissionGate {
  // The remainder of the deadline is for batching, replication and delivery.
  private static final double MAX_WAIT_OF_DEADLINE = 0.8;
  private static final double EXTENDED_WAIT_MULTIPLIER = 1.1;
  // Under a lasting overload the queue stays full, and delivery is slowest at the ceiling.
  private static final double OVERLOAD_WAIT_MULTIPLIER = 0.75;
  private static final double OVERLOAD_OF_CEILING = 1.1;
  private static final long MIN_RETRY_AFTER_MS = 100;
  private static final long MAX_RETRY_AFTER_MS = 5000;
  private static final long CAPACITY_RETRY_AFTER_MS = 500;

  private final String brokerId;
  private final AdmissionConfig config;
  private final ClusterDemand demand = new ClusterDemand();
  private final CeilingLimiter limiter;
  private final CapacityModel capacity;
  private ClusterDemand.@Nullable Allocation capacityAllocation;
  private Map<String, Double> offeredCounts = new HashMap<>();
  private double admittedCount;
  private double ceilingRefusedCount;
  private double capacityRefusedCount;
  private long intervalStartMs;
  private double backlogCount;
  private double peerAdmittedRate;
  private long overloadMs;

  /**
   * Creates a gate that assumes {@code workerRate} messages per second until it gets an outlook.
   */
  public AdmissionGate(String brokerId, AdmissionConfig config, double workerRate, long nowMs) {
    this.brokerId = brokerId;
    this.config = config;
    limiter = new CeilingLimiter(config, nowMs);
    capacity = new CapacityModel(workerRate);
    intervalStartMs = nowMs;
  }

  /** Returns the longest predicted time from admission to score at which a batch is admitted. */
  public static long getMaxWaitMs(AdmissionConfig config) {
    return Math.round(config.deadline().toMillis() * MAX_WAIT_OF_DEADLINE);
  }

  /** Admits a whole batch, given its message count per match, or returns the refusal. */
  public synchronized Optional<Refusal> admit(
      Map<String, ? extends Number> countsByMatch, long nowMs) {
    double messageCount = 0;
    for (Map.Entry<String, ? extends Number> entry : countsByMatch.entrySet()) {
      boolean tracked =
          offeredCounts.size() < TrafficSampler.MAX_MATCH_COUNT
              || offeredCounts.containsKey(entry.getKey());
      offeredCounts.merge(
          tracked ? entry.getKey() : TrafficSampler.OVERFLOW_MATCH,
          entry.getValue().doubleValue(),
          Double::sum);
      messageCount += entry.getValue().doubleValue();
    }
    long delayMs = limiter.getDelayMs(countsByMatch, nowMs);
    if (delayMs > 0) {
      return refuseBatch(Refusal.Reason.CEILING, messageCount, delayMs);
    }
    if (config.refuseOverCapacity() && exceedsCapacity(countsByMatch, messageCount, nowMs)) {
      // A fleet that covers the ceiling is backlogged only by traffic above the ceiling.
      boolean overCeiling =
          capacity.getCapacity() >= limiter.getCeiling()
              && demand.getOfferedRate() > limiter.getCeiling();
      return refuseBatch(
          overCeiling ? Refusal.Reason.CEILING : Refusal.Reason.CAPACITY,
          messageCount,
          CAPACITY_RETRY_AFTER_MS);
    }
    limiter.debitLocalBatch(countsByMatch, messageCount);
    admittedCount += messageCount;
    return Optional.empty();
  }

  /**
   * Ends a report interval. The caller sends the result to every other broker's gate.
   *
   * @param localBacklogCount unscored messages of the shards that this broker leads
   * @param connectedWorkerCount workers that accept tasks from this broker
   */
  public synchronized AdmissionReport createReport(
      double localBacklogCount, int connectedWorkerCount, long nowMs) {
    AdmissionReport report =
        new AdmissionReport(
            brokerId,
            Math.max(1, nowMs - intervalStartMs),
            offeredCounts,
            admittedCount,
            ceilingRefusedCount,
            capacityRefusedCount,
            localBacklogCount);
    offeredCounts = new HashMap<>();
    admittedCount = 0;
    ceilingRefusedCount = 0;
    capacityRefusedCount = 0;
    intervalStartMs = nowMs;
    demand.addLocalReport(report, nowMs);
    limiter.updateAllocation(demand, nowMs);
    capacity.setConnectedWorkerCount(connectedWorkerCount);
    capacityAllocation = demand.allocateLimit(capacity.getCapacity());
    backlogCount = localBacklogCount + demand.getPeerBacklogCount();
    peerAdmittedRate = demand.getPeerAdmittedRate();
    boolean overloaded = demand.getOfferedRate() > OVERLOAD_OF_CEILING * limiter.getCeiling();
    long stepMs = Math.min(report.durationMs(), TrafficDigest.INTERVAL_MS);
    overloadMs =
        Math.max(
            0,
            Math.min(
                overloadMs + (overloaded ? stepMs : -stepMs),
                2 * config.burstAllowance().toMillis()));
    return report;
  }

  /** Accounts for another broker's report. This broker's own report is ignored. */
  public synchronized void acceptPeerReport(AdmissionReport report, long nowMs) {
    if (!report.brokerId().equals(brokerId)) {
      double currentShare = demand.addPeerReport(report, nowMs);
      limiter.debitPeerMessages(currentShare * report.admittedCount(), nowMs);
    }
  }

  public synchronized void acceptOutlook(CapacityOutlook outlook, long nowMs) {
    capacity.setOutlook(outlook, nowMs);
  }

  /** Replaces the configured ceiling with {@code ceiling} messages per second. */
  public synchronized void setCeiling(double ceiling) {
    limiter.setCeiling(ceiling);
  }

  private boolean exceedsCapacity(
      Map<String, ? extends Number> countsByMatch, double messageCount, long nowMs) {
    if (capacityAllocation == null) {
      return false;
    }
    long maxWaitMs = getMaxWaitMs(config);
    // The end of a resume is known more exactly than the rate of a saturated fleet.
    long extendedEndMs = nowMs + Math.round(EXTENDED_WAIT_MULTIPLIER * maxWaitMs);
    if (overloadMs > config.burstAllowance().toMillis()) {
      maxWaitMs = Math.round(OVERLOAD_WAIT_MULTIPLIER * maxWaitMs);
    }
    long endMs = capacityAllocation.sparesBatch(countsByMatch) ? extendedEndMs : nowMs + maxWaitMs;
    double scoredCount = capacity.predictScoredCount(intervalStartMs, endMs, extendedEndMs);
    double queuedCount =
        backlogCount + admittedCount + peerAdmittedRate * (nowMs - intervalStartMs) / 1000;
    // A batch too large for the deadline is admitted on a short queue, or it could never be.
    return queuedCount + Math.min(messageCount, scoredCount / 2) >= scoredCount;
  }

  private Optional<Refusal> refuseBatch(Refusal.Reason reason, double messageCount, long delayMs) {
    if (reason == Refusal.Reason.CEILING) {
      ceilingRefusedCount += messageCount;
    } else {
      capacityRefusedCount += messageCount;
    }
    return Optional.of(
        new Refusal(reason, Math.max(MIN_RETRY_AFTER_MS, Math.min(delayMs, MAX_RETRY_AFTER_MS))));
  }
}
