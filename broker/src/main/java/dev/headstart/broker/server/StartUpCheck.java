package dev.headstart.broker.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Keeps a started broker from being ready until it could take over another's work. Workers and
 * agents reconnect within about a second, but not together. Thread-safe.
 */
final class StartUpCheck implements BooleanSupplier {
  /** A node that has not connected by then has a network fault, which may never end. */
  static final long TIMEOUT_NS = SECONDS.toNanos(10);

  private final BooleanSupplier reachesAllNodes;
  private final LongSupplier clockNs;
  private final long startNs;
  private volatile boolean isFinished;

  StartUpCheck(BooleanSupplier reachesAllNodes, LongSupplier clockNs) {
    this.reachesAllNodes = reachesAllNodes;
    this.clockNs = clockNs;
    startNs = clockNs.getAsLong();
  }

  /** Stays true once it has been, because the counts of nodes differ whenever the fleet changes. */
  @Override
  public boolean getAsBoolean() {
    if (!isFinished
        && (clockNs.getAsLong() - startNs >= TIMEOUT_NS || reachesAllNodes.getAsBoolean())) {
      isFinished = true;
    }
    return isFinished;
  }
}
