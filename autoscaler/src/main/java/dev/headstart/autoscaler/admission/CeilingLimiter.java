package dev.headstart.autoscaler.admission;

import dev.headstart.core.config.AdmissionConfig;
import java.util.Map;
import java.util.Set;

/**
 * One broker's replica of the cluster-wide token bucket. Not thread-safe.
 *
 * <p>Every replica refills at the whole ceiling, and is debited with its own admissions at once and
 * with its peers' as they report them. So no batch is refused below the ceiling, however producers
 * spread or move, and a dead broker holds no quota. While the bucket is empty, a second bucket
 * paces the broker at its allocation; without it the brokers would overshoot together between
 * reports.
 */
final class CeilingLimiter {
  // Pacing slightly below the allocation repays the debt of the shared bucket.
  private static final double PACING_SHARE = 0.98;
  private static final double PACING_DEPTH_SECONDS = 0.25;
  private static final double RECOVERED_SECONDS = 0.5;

  /**
   * Peers can overshoot without limit, after the ceiling was lowered or while they miss each
   * other's reports. Their debt makes this broker refuse every batch for at most this long
   * afterwards.
   */
  private static final double MAX_EXCESS_DEBT_SECONDS = 0.5;

  /** The share of the ceiling that spared matches get from the second allowance until steady. */
  private static final double NEW_MATCH_SHARE = 0.1;

  // Shares of the full bucket.
  private static final double LARGE_BATCH_SHARE = 0.5;
  private static final double RESERVED_FOR_SMALL_BATCHES_SHARE = 0.25;
  private static final double NEARLY_FULL_SHARE = 0.75;

  private final double allowanceSeconds;
  private double ceiling;
  private double tokenCount;
  private double pacingTokenCount;
  private double newMatchTokenCount;
  private int brokerCount = 1;

  /** Messages of large batches, which are paid for only with tokens above the reserve. */
  private double largeBatchDebt;

  private boolean limiting;
  private long refilledMs;
  private ClusterDemand.Allocation allocation;

  CeilingLimiter(AdmissionConfig config, long nowMs) {
    allowanceSeconds = config.burstAllowance().toMillis() / 1000.0;
    ceiling = config.ceiling().perSecond();
    tokenCount = ceiling * allowanceSeconds;
    refilledMs = nowMs;
    allocation = new ClusterDemand.Allocation(Set.of(), Set.of(), Set.of(), 0, ceiling, 0);
  }

  double getCeiling() {
    return ceiling;
  }

  /** A debt never grows with the ceiling: its messages were admitted once. */
  void setCeiling(double newCeiling) {
    tokenCount = Math.max(tokenCount * newCeiling / ceiling, Math.min(0, tokenCount));
    ceiling = newCeiling;
  }

  /** Begins a report interval. */
  void updateAllocation(ClusterDemand demand, long nowMs) {
    refillTokens(nowMs);
    allocation = demand.allocateLimit(ceiling);
    brokerCount = demand.getBrokerCount();
    if (tokenCount > ceiling * Math.min(RECOVERED_SECONDS, allowanceSeconds / 2)
        || (tokenCount > 0 && demand.getOfferedRate() < ceiling)) {
      limiting = false;
    }
  }

  /** Returns 0 if the batch is within the ceiling, otherwise the time until a retry may be. */
  long getDelayMs(Map<String, ? extends Number> countsByMatch, long nowMs) {
    refillTokens(nowMs);
    if (!limiting && tokenCount <= 0) {
      limiting = true;
      pacingTokenCount = 0;
    }
    if (!limiting) {
      return 0;
    }
    double excessDebt = -tokenCount - ceiling * allowanceSeconds;
    // New matches are spared on trust, so they get only a small part of the second allowance.
    // A match that sends rarely is new each time.
    if (allocation.isSteadyBatch(countsByMatch)
        || (newMatchTokenCount > 0 && allocation.sparesBatch(countsByMatch))) {
      excessDebt -= ceiling * allowanceSeconds;
    } else if (!allocation.sparesBatch(countsByMatch) && excessDebt <= 0 && pacingTokenCount <= 0) {
      return 1
          + (long) (-1000 * pacingTokenCount / Math.max(allocation.localRate(), ceiling / 100));
    }
    return excessDebt <= 0 ? 0 : 1 + (long) (1000 * excessDebt / ceiling);
  }

  void debitLocalBatch(Map<String, ? extends Number> countsByMatch, double messageCount) {
    if (-tokenCount > ceiling * allowanceSeconds && !allocation.isSteadyBatch(countsByMatch)) {
      newMatchTokenCount -= messageCount;
    }
    tokenCount -= messageCount;
    if (limiting && !allocation.sparesBatch(countsByMatch)) {
      pacingTokenCount -= messageCount;
    }
  }

  boolean isLargeBatch(int messageCount) {
    return messageCount > LARGE_BATCH_SHARE * ceiling * allowanceSeconds;
  }

  /** Returns the time until the spare tokens cover the batch, or the bucket is nearly full. */
  long getLargeBatchDelayMs(int messageCount, long nowMs) {
    refillTokens(nowMs);
    double missingCount =
        largeBatchDebt
            + Math.min(
                messageCount - getSpareTokenCount(),
                NEARLY_FULL_SHARE * ceiling * allowanceSeconds - tokenCount);
    return (long) Math.ceil(1000 * Math.max(0, missingCount) / ceiling);
  }

  void debitLargeBatchMessages(double messageCount, long nowMs) {
    refillTokens(nowMs);
    largeBatchDebt += messageCount;
  }

  /** The next refill moves the part that was already repaid back to the bucket. */
  void refundLargeBatchMessages(double messageCount) {
    largeBatchDebt -= messageCount;
  }

  void debitPeerMessages(double messageCount, long nowMs) {
    refillTokens(nowMs);
    double floorCount = -ceiling * (2 * allowanceSeconds + MAX_EXCESS_DEBT_SECONDS);
    tokenCount = Math.max(tokenCount - messageCount, Math.min(tokenCount, floorCount));
  }

  private double getSpareTokenCount() {
    return Math.max(0, tokenCount - RESERVED_FOR_SMALL_BATCHES_SHARE * ceiling * allowanceSeconds);
  }

  private void refillTokens(long nowMs) {
    double seconds = Math.max(0, nowMs - refilledMs) / 1000.0;
    refilledMs = Math.max(refilledMs, nowMs);
    tokenCount += ceiling * seconds;
    double repaidCount = Math.min(largeBatchDebt, getSpareTokenCount());
    largeBatchDebt -= repaidCount;
    tokenCount = Math.min(ceiling * allowanceSeconds, tokenCount - repaidCount);
    double newMatchRate = NEW_MATCH_SHARE * ceiling / brokerCount;
    newMatchTokenCount =
        Math.min(newMatchRate * allowanceSeconds, newMatchTokenCount + newMatchRate * seconds);
    double pacingRate = allocation.localRate() * (tokenCount < 0 ? PACING_SHARE : 1);
    pacingTokenCount =
        Math.min(pacingRate * PACING_DEPTH_SECONDS, pacingTokenCount + pacingRate * seconds);
  }
}
