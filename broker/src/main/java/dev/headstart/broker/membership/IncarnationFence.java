package dev.headstart.broker.membership;

import dev.headstart.core.net.Incarnation;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * Lets this process exchange Raft messages only with the latest known {@link Incarnation} of each
 * broker id, and only while it is the latest of its own. A replaced process can resume at any time,
 * and two voters with one id could form two disjoint majorities. Thread-safe.
 */
public final class IncarnationFence {
  private final int brokerId;
  private final Supplier<List<Incarnation>> latestIncarnations;
  private volatile Incarnation own;

  /** {@code latestIncarnations} has at most one entry per broker id, which never decreases. */
  public IncarnationFence(int brokerId, Supplier<List<Incarnation>> latestIncarnations) {
    this.brokerId = brokerId;
    this.latestIncarnations = latestIncarnations;
    own = Incarnation.createUnclaimed(brokerId);
  }

  public Incarnation getOwn() {
    return own;
  }

  public Incarnation getLatest(int id) {
    for (Incarnation incarnation : latestIncarnations.get()) {
      if (incarnation.brokerId() == id) {
        return incarnation;
      }
    }
    return Incarnation.createUnclaimed(id);
  }

  public boolean isLatest(Incarnation incarnation) {
    return incarnation.equals(getLatest(incarnation.brokerId()));
  }

  /** Returns false if this process already has a claim. Otherwise the caller publishes it. */
  public synchronized boolean claimBrokerId() {
    if (own.isClaimed()) {
      return false;
    }
    own =
        new Incarnation(
            brokerId,
            getLatest(brokerId).generation() + 1,
            UUID.randomUUID().getLeastSignificantBits());
    return true;
  }

  public synchronized boolean isSuperseded() {
    return own.isClaimed() && Incarnation.ORDER.compare(getLatest(brokerId), own) > 0;
  }

  /** No replica may be running: the next claim needs new rejoin guards. */
  public synchronized void releaseClaim() {
    own = Incarnation.createUnclaimed(brokerId);
  }
}
