package dev.headstart.autoscaler.admission;

import dev.headstart.autoscaler.signal.TrafficDigest;

/**
 * One gate's replica of a cluster-wide token bucket. Not thread-safe.
 *
 * <p>Every replica refills at the whole rate, and is debited with its own gate's batches at once
 * and with the peers' as they announce them. So no batch is refused below the rate, however
 * producers spread or move, and a dead broker holds no share. What the gates overshoot together is
 * a debt, so the long-term rate is exact. A batch of rank 1 needs a token; a lower rank may borrow
 * up to one more bucket, which keeps light flows admitted while heavy ones hold the level at 0.
 * {@link DebtLimit} has the exceptions.
 */
final class TokenBucket {
  /** The time in which every gate learns of a new rate. */
  private static final long RATE_CHANGE_MS = 1000;

  // Shares of the full bucket.
  private static final double LARGE_BATCH_SHARE = 0.5;
  private static final double RESERVED_FOR_SMALL_BATCHES_SHARE = 0.25;
  private static final double NEARLY_FULL_SHARE = 0.75;

  private final double allowanceSeconds;
  private final DebtLimit debtLimit;
  private double rate;
  private double tokenCount;

  /** Messages of large batches, which are paid for only with tokens above the reserve. */
  private double largeBatchDebt;

  private long refilledMs;
  private long rateSettledMs;

  /** The last time at which a batch of rank 0 could have been admitted. */
  private long openMs;

  /** {@code creditShare} is the number of full buckets that one flush may borrow. */
  TokenBucket(double rate, double allowanceSeconds, double creditShare, long nowMs) {
    debtLimit = new DebtLimit(creditShare, nowMs);
    this.rate = rate;
    this.allowanceSeconds = allowanceSeconds;
    tokenCount = getSize();
    refilledMs = nowMs;
    rateSettledMs = nowMs;
    openMs = nowMs;
  }

  double getRate() {
    return rate;
  }

  /** A higher rate brings its larger allowance at once, and a lower one cuts tokens and debt. */
  void setRate(double newRate) {
    if (newRate != rate) {
      tokenCount += Math.max(0, newRate - rate) * allowanceSeconds;
      rate = newRate;
      tokenCount = Math.max(-getSize(), Math.min(tokenCount, getSize()));
      rateSettledMs = refilledMs + RATE_CHANGE_MS;
    }
  }

  double getTokenCount(long nowMs) {
    refillTokens(nowMs);
    return tokenCount;
  }

  /** Returns 0 if a batch of {@code rank} may pass, otherwise the time until a retry may. */
  long getDelayMs(double rank, long nowMs) {
    double missingCount = -getTokenCount(nowMs) - debtLimit.getMaxDebtShare(rank) * getSize();
    return missingCount < 0 ? 0 : 1 + (long) (1000 * missingCount / rate);
  }

  void recordRefusal() {
    debtLimit.recordRefusal();
  }

  /** A negative {@code messageCount} is a refund. */
  void debitMessages(double messageCount, long nowMs) {
    tokenCount = getTokenCount(nowMs) - messageCount;
    recordLevel();
  }

  /**
   * A peer that admits although the bucket has long been closed to every rank has missed the
   * others' notices, or a lower rate. Such a debt could grow without limit, and is not kept.
   */
  void debitPeerMessages(double messageCount, long nowMs) {
    double previousCount = getTokenCount(nowMs);
    tokenCount -= messageCount;
    if (nowMs < rateSettledMs || nowMs - openMs >= TrafficDigest.INTERVAL_MS) {
      tokenCount = Math.max(tokenCount, Math.min(previousCount, -getSize()));
    }
    recordLevel();
  }

  boolean isLargeBatch(int messageCount) {
    return messageCount > LARGE_BATCH_SHARE * getSize();
  }

  /** Returns the time until the spare tokens cover the batch, or the bucket is nearly full. */
  long getLargeBatchDelayMs(double messageCount, long nowMs) {
    refillTokens(nowMs);
    double missingCount =
        largeBatchDebt
            + Math.min(
                messageCount - getSpareTokenCount(), NEARLY_FULL_SHARE * getSize() - tokenCount);
    return (long) Math.ceil(1000 * Math.max(0, missingCount) / rate);
  }

  /** A negative {@code messageCount} is a refund, which the next refill moves to the bucket. */
  void debitLargeBatchMessages(double messageCount, long nowMs) {
    refillTokens(nowMs);
    largeBatchDebt += messageCount;
  }

  private void recordLevel() {
    debtLimit.recordLevel(getSize() > 0 ? tokenCount / getSize() : 0, refilledMs);
  }

  private double getSize() {
    return rate * allowanceSeconds;
  }

  private double getSpareTokenCount() {
    return Math.max(0, tokenCount - RESERVED_FOR_SMALL_BATCHES_SHARE * getSize());
  }

  private void refillTokens(long nowMs) {
    tokenCount += rate * Math.max(0, nowMs - refilledMs) / 1000;
    refilledMs = Math.max(refilledMs, nowMs);
    double repaidCount = Math.min(largeBatchDebt, getSpareTokenCount());
    largeBatchDebt -= repaidCount;
    tokenCount -= repaidCount;
    recordLevel();
    tokenCount = Math.min(getSize(), tokenCount);
    if (tokenCount > -debtLimit.getMaxDebtShare(0) * getSize()) {
      openMs = refilledMs;
    }
  }
}
