package dev.headstart.system.fault;

import java.util.concurrent.TimeUnit;

/** Monotonic time since the start of a run, which a step of the wall clock does not affect. */
final class RunClock {
  private final long startNs = System.nanoTime();

  long getNowMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
  }

  void sleepUntil(long timeMs) throws InterruptedException {
    for (long nowMs = getNowMs(); nowMs < timeMs; nowMs = getNowMs()) {
      Thread.sleep(timeMs - nowMs);
    }
  }
}
