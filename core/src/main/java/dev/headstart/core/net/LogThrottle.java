package dev.headstart.core.net;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Permits one log line per key and minute, for failures that every retry repeats. Thread-safe. */
public final class LogThrottle {
  static final long INTERVAL_NS = TimeUnit.MINUTES.toNanos(1);
  static final int MAX_KEYS = 32;

  private final Map<String, Long> logTimesNs = new HashMap<>();

  /** Returns whether to log. At most {@link #MAX_KEYS} lines are permitted in one interval. */
  public synchronized boolean tryAcquire(String key, long nowNs) {
    logTimesNs.values().removeIf(timeNs -> nowNs - timeNs >= INTERVAL_NS);
    return logTimesNs.size() < MAX_KEYS && logTimesNs.putIfAbsent(key, nowNs) == null;
  }
}
