package dev.headstart.broker.shard.lane;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * The brokers that have recently been slow to store or serve frames for this one. New calls avoid
 * them for a while and then try again, which costs at most one hedge delay. Thread-safe.
 */
final class SlowBrokers {
  static final long PENALTY_NS = SECONDS.toNanos(5);

  private final Map<Integer, Long> slowAtNsById = new ConcurrentHashMap<>();
  private final LongSupplier clockNs;

  SlowBrokers(LongSupplier clockNs) {
    this.clockNs = clockNs;
  }

  void recordSlowCall(int brokerId) {
    slowAtNsById.put(brokerId, clockNs.getAsLong());
  }

  boolean isSlow(int brokerId) {
    Long slowAtNs = slowAtNsById.get(brokerId);
    return slowAtNs != null && clockNs.getAsLong() - slowAtNs < PENALTY_NS;
  }
}
