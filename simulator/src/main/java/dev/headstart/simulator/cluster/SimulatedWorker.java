package dev.headstart.simulator.cluster;

import dev.headstart.autoscaler.pool.PoolWorker;
import dev.headstart.core.config.WarmTier;

/** One worker's true state. Baselines may read it; the production policy sees only its view. */
public final class SimulatedWorker {
  final long launchMs;
  PoolWorker view;
  double rate;
  int tierIndex;

  /** When the current start, resume or suspension completes. */
  long transitionEndMs;

  /** The end of the minimum billing time. */
  long prepaidUntilMs;

  /** Incremented at each state change, which cancels a scheduled transition. */
  long transitionCount;

  boolean resumeHangs;

  SimulatedWorker(PoolWorker view, double rate, long launchMs) {
    this.view = view;
    this.rate = rate;
    this.launchMs = launchMs;
  }

  public String getId() {
    return view.id();
  }

  /** Returns whether {@code tier} would accept this worker and lower its price without delay. */
  public boolean isWorthSuspending(WarmTier tier, long nowMs) {
    return nowMs >= launchMs + tier.minAge().toMillis()
        && nowMs + tier.suspend().toMillis() >= prepaidUntilMs;
  }
}
