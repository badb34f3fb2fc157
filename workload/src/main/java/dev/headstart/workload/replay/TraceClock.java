package dev.headstart.workload.replay;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/** Monotonic time since the start of the trace; negative before it. */
public record TraceClock(long startNs) {
  public static TraceClock startAt(Instant startTime) {
    return new TraceClock(System.nanoTime() + Duration.between(Instant.now(), startTime).toNanos());
  }

  public long getTimeUs() {
    return (System.nanoTime() - startNs) / 1000;
  }

  public void sleepUntil(long timeUs) throws InterruptedException {
    TimeUnit.MICROSECONDS.sleep(timeUs - getTimeUs());
  }
}
