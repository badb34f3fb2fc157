package dev.headstart.core.config;

/**
 * The rule by which tenants share a limit: a tenant may take more only while it holds less than
 * remains free. So one tenant gets up to half of the limit, a second at least half of the rest, and
 * so on. Equal fixed parts would give each of 50 tenants 2%, even while the others are idle.
 */
public final class FairShare {
  private FairShare() {}

  /** {@code totalAmount} includes {@code tenantAmount}. */
  public static boolean isExhausted(long tenantAmount, long totalAmount, long limit) {
    return tenantAmount >= limit - totalAmount;
  }
}
