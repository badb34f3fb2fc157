package dev.headstart.autoscaler.admission;

/**
 * Decides how far each rank may take a {@link TokenBucket} into debt. All token amounts are shares
 * of the full bucket. Not thread-safe.
 *
 * <p>Rank 1 needs a token, and rank 0 may owe one bucket. There are two exceptions:
 *
 * <ul>
 *   <li>A producer that flushes every few seconds gets a credit. A larger bucket would give a flood
 *       the same tokens on top of its rate, whereas a flood repays a credit with refusals.
 *   <li>Light ranks do not wait for the repayment of a sudden debt. That is a credit, or what the
 *       gates have admitted at the same instant.
 * </ul>
 */
final class DebtLimit {
  /** The credit ends this long after the bucket was last half full. */
  private static final long MAX_FLUSH_MS = 500;

  /** The time in which the notices of one instant arrive. */
  private static final long OVERSHOOT_MS = 100;

  /** Heavy ranks are admitted with up to this debt, and light ones need no exemption for it. */
  private static final double ORDINARY_DEBT_SHARE = 0.5;

  private static final double HALF_FULL_SHARE = 0.5;
  private static final double MAX_EXEMPT_SHARE = 8;

  // The exemption falls from all of the sudden debt to none between these ranks.
  private static final double MAX_EXEMPT_RANK = 0.2;
  private static final double MIN_LIABLE_RANK = 0.5;

  private final double creditShare;
  private long halfFullMs;
  private long ordinaryDebtMs;
  private long updatedMs;
  private double exemptShare;

  /** The tokens that must overflow before the next credit. A flood lets none overflow. */
  private double requiredOverflowShare;

  DebtLimit(double creditShare, long nowMs) {
    this.creditShare = creditShare;
    halfFullMs = nowMs;
    ordinaryDebtMs = nowMs;
    updatedMs = nowMs;
  }

  /** Takes the level after a refill, which exceeds 1 by the tokens that have overflowed. */
  void recordLevel(double levelShare, long nowMs) {
    updatedMs = nowMs;
    requiredOverflowShare -= Math.max(0, levelShare - 1);
    if (levelShare >= HALF_FULL_SHARE && requiredOverflowShare <= 0) {
      halfFullMs = nowMs;
    }
    if (levelShare >= -ORDINARY_DEBT_SHARE) {
      ordinaryDebtMs = nowMs;
    }
    boolean isSudden = hasCredit() || nowMs - ordinaryDebtMs < OVERSHOOT_MS;
    exemptShare =
        Math.max(
            0,
            Math.min(-levelShare - ORDINARY_DEBT_SHARE, isSudden ? MAX_EXEMPT_SHARE : exemptShare));
  }

  void recordRefusal() {
    requiredOverflowShare = HALF_FULL_SHARE;
  }

  /** Returns the debt at which {@code rank} is refused. */
  double getMaxDebtShare(double rank) {
    double weight = Math.min(1, (MIN_LIABLE_RANK - rank) / (MIN_LIABLE_RANK - MAX_EXEMPT_RANK));
    return 1 - rank + Math.max(hasCredit() ? creditShare : 0, weight * exemptShare);
  }

  private boolean hasCredit() {
    return creditShare > 0 && updatedMs - halfFullMs < MAX_FLUSH_MS;
  }
}
