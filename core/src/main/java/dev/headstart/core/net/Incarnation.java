package dev.headstart.core.net;

import java.util.Comparator;

/**
 * One process's claim to a broker id. The highest claim in {@link #ORDER} supersedes the others.
 *
 * @param generation one more than the highest that the process knew when it claimed the id
 * @param nonce random, so that two processes never make the same claim
 */
public record Incarnation(int brokerId, long generation, long nonce) {
  public static final Comparator<Incarnation> ORDER =
      Comparator.comparingLong(Incarnation::generation).thenComparingLong(Incarnation::nonce);

  public static Incarnation createUnclaimed(int brokerId) {
    return new Incarnation(brokerId, 0, 0);
  }

  public boolean isClaimed() {
    return generation > 0;
  }
}
