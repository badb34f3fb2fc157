package dev.headstart.autoscaler.admission;

import dev.headstart.core.config.AdmissionConfig;
import dev.headstart.core.config.Tenant;
import dev.headstart.core.config.Tenants;
import dev.headstart.core.control.Refusal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The cluster's ceiling and the tenants' ceilings, which are called quotas. Not thread-safe. */
final class RateLimits {
  /** Half, so that a flood of 20 s stays within 105% of a quota. It still covers a failover. */
  private static final double QUOTA_SHARE_OF_ALLOWANCE = 0.5;

  /** With the bucket itself, a flush may hold 5 s of a quota by default. */
  private static final double QUOTA_CREDIT_SHARE = 4;

  private static final long MIN_RETRY_AFTER_MS = 100;
  private static final long MAX_RETRY_AFTER_MS = 5000;

  /** A bucket, and what this gate has charged to it. */
  private static final class Limit {
    final TokenBucket bucket;
    long chargedCount;
    long announcedCount;

    Limit(TokenBucket bucket) {
      this.bucket = bucket;
    }

    void chargeMessages(long messageCount, long nowMs) {
      bucket.debitMessages((double) messageCount, nowMs);
      chargedCount += messageCount;
    }

    /** Together, the gates leave at most a quarter of the tokens unannounced. */
    boolean needsNotice(int gateCount, long nowMs) {
      return chargedCount != announcedCount
          && Math.abs(chargedCount - announcedCount)
              > Math.max(
                  AdmissionGate.NOTICE_SECONDS * bucket.getRate(),
                  bucket.getTokenCount(nowMs) / (4 * gateCount));
    }
  }

  private final double allowanceSeconds;
  private final Limit ceiling;
  private final Map<String, Limit> quotas = new HashMap<>();
  private long largeBatchCount;

  RateLimits(AdmissionConfig config, long nowMs) {
    allowanceSeconds = config.burstAllowance().toMillis() / 1000.0;
    ceiling = new Limit(new TokenBucket(config.ceiling().perSecond(), allowanceSeconds, 0, nowMs));
  }

  TokenBucket getCeiling() {
    return ceiling.bucket;
  }

  void setTenants(Tenants tenants, long nowMs) {
    quotas.keySet().removeIf(name -> tenants.findByName(name).filter(Tenant::hasCeiling).isEmpty());
    for (Tenant tenant : tenants.listTenants()) {
      if (tenant.hasCeiling()) {
        double rate = tenant.ceilingPerSecond();
        double seconds = QUOTA_SHARE_OF_ALLOWANCE * allowanceSeconds;
        quotas
            .computeIfAbsent(
                tenant.name(),
                unused -> new Limit(new TokenBucket(rate, seconds, QUOTA_CREDIT_SHARE, nowMs)))
            .bucket
            .setRate(rate);
      }
    }
  }

  Optional<Refusal> checkQuotas(List<RankedBatch.Part> parts, long nowMs) {
    long delayMs = 0;
    for (RankedBatch.Part part : parts) {
      Limit quota = quotas.get(part.tenant());
      long partDelayMs = quota == null ? 0 : quota.bucket.getDelayMs(part.matchRank(), nowMs);
      if (quota != null && partDelayMs > 0) {
        quota.bucket.recordRefusal();
        delayMs = Math.max(delayMs, partDelayMs);
      }
    }
    return createRefusal(Refusal.Reason.QUOTA, delayMs);
  }

  Optional<Refusal> checkCeiling(RankedBatch batch, long nowMs) {
    return createRefusal(Refusal.Reason.CEILING, ceiling.bucket.getDelayMs(batch.rank(), nowMs));
  }

  Optional<Refusal> checkCeilingForLargeBatch(RankedBatch batch, long nowMs) {
    return createRefusal(
        Refusal.Reason.CEILING,
        ceiling.bucket.getLargeBatchDelayMs((double) batch.messageCount(), nowMs));
  }

  /**
   * Returns whether the ceiling's tokens cover a batch that is large only for the window, and then
   * charges it ahead of the debt of earlier large batches. Its parts restore that debt.
   */
  boolean tryChargeAheadOfDebt(RankedBatch batch, long nowMs) {
    int messageCount = Math.toIntExact(batch.messageCount());
    if (ceiling.bucket.isLargeBatch(messageCount) || ceiling.bucket.getTokenCount(nowMs) <= 0) {
      return false;
    }
    ceiling.chargeMessages(messageCount, nowMs);
    chargePart(-messageCount, nowMs);
    return true;
  }

  /** Charges an ordinary batch, or refunds it if {@code sign} is -1. */
  void chargeBatch(RankedBatch batch, int sign, long nowMs) {
    ceiling.chargeMessages(sign * batch.messageCount(), nowMs);
    chargeQuotas(batch, sign, nowMs);
  }

  void chargeQuotas(RankedBatch batch, int sign, long nowMs) {
    for (RankedBatch.Part part : batch.parts()) {
      Limit quota = quotas.get(part.tenant());
      if (quota != null) {
        quota.chargeMessages(sign * part.messageCount(), nowMs);
      }
    }
  }

  /** Charges a part of a large batch to the ceiling. A negative count is a refund. */
  void chargePart(int messageCount, long nowMs) {
    ceiling.bucket.debitLargeBatchMessages(messageCount, nowMs);
    largeBatchCount += messageCount;
  }

  void debitPeerMessages(GateTable.Change change, long nowMs) {
    ceiling.bucket.debitPeerMessages(change.ceilingCount(), nowMs);
    ceiling.bucket.debitLargeBatchMessages(change.largeBatchCount(), nowMs);
    change
        .quotaCounts()
        .forEach(
            (tenant, count) -> {
              Limit quota = quotas.get(tenant);
              if (quota != null) {
                quota.bucket.debitPeerMessages(count, nowMs);
              }
            });
  }

  boolean needsNotice(int gateCount, long nowMs) {
    return ceiling.needsNotice(gateCount, nowMs)
        || quotas.values().stream().anyMatch(quota -> quota.needsNotice(gateCount, nowMs));
  }

  long announceCeilingCount() {
    ceiling.announcedCount = ceiling.chargedCount;
    return ceiling.chargedCount;
  }

  long getLargeBatchCount() {
    return largeBatchCount;
  }

  Map<String, Long> announceQuotaCounts(boolean includesUnchanged) {
    Map<String, Long> counts = new HashMap<>();
    quotas.forEach(
        (tenant, quota) -> {
          if (includesUnchanged || quota.chargedCount != quota.announcedCount) {
            counts.put(tenant, quota.chargedCount);
            quota.announcedCount = quota.chargedCount;
          }
        });
    return counts;
  }

  private static Optional<Refusal> createRefusal(Refusal.Reason reason, long delayMs) {
    return delayMs == 0
        ? Optional.empty()
        : Optional.of(
            new Refusal(
                reason, Math.max(MIN_RETRY_AFTER_MS, Math.min(delayMs, MAX_RETRY_AFTER_MS))));
  }
}
