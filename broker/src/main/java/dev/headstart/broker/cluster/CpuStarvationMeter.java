package dev.headstart.broker.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.headstart.core.task.LoopGuard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Measures the share of the last second in which this process was denied the CPU. A quota or a
 * suspension makes a timer late. A hypervisor takes slices that are too short for that, but Linux
 * counts them as steal time. See journal/starved-leaders.md. Thread-safe.
 */
final class CpuStarvationMeter implements AutoCloseable {
  static final long TICK_MS = 25;
  private static final long WINDOW_MS = 1000;

  /** One long pause, such as a collection, says nothing about the next second. */
  private static final long MAX_LOST_MS_PER_TICK = 100;

  private static final long STEAL_INTERVAL_MS = 250;
  private static final Path CPU_STATISTICS = Path.of("/proc/stat");
  private static final int STEAL_COLUMN = 8;

  /** The machine's cumulative CPU times, in any unit. */
  record CpuTimes(long steal, long total) {
    static final CpuTimes UNKNOWN = new CpuTimes(0, 0);
  }

  private record Tick(long timeMs, long totalLostMs, CpuTimes cpuTimes) {}

  private final Supplier<CpuTimes> cpuTimes;
  private final Deque<Tick> ticks = new ArrayDeque<>();
  private long stealReadMs;
  private volatile int percent;
  private volatile boolean isClosed;

  CpuStarvationMeter(Supplier<CpuTimes> cpuTimes, long nowMs) {
    this.cpuTimes = cpuTimes;
    stealReadMs = nowMs;
    ticks.add(new Tick(nowMs, 0, cpuTimes.get()));
  }

  static CpuStarvationMeter start() {
    CpuStarvationMeter meter =
        new CpuStarvationMeter(CpuStarvationMeter::readCpuTimes, getTimeMs());
    LoopGuard.createThread("cpu-starvation", meter::runLoop, () -> meter.isClosed).start();
    return meter;
  }

  int getPercent() {
    return percent;
  }

  /** Must be called on one thread, {@link #TICK_MS} after the previous call has returned. */
  void recordTick(long nowMs) {
    Tick previous = ticks.getLast();
    long lostMs = Math.max(0, Math.min(MAX_LOST_MS_PER_TICK, nowMs - previous.timeMs() - TICK_MS));
    boolean isStealDue = nowMs - stealReadMs >= STEAL_INTERVAL_MS;
    stealReadMs = isStealDue ? nowMs : stealReadMs;
    Tick last =
        new Tick(
            nowMs,
            previous.totalLostMs() + lostMs,
            isStealDue ? cpuTimes.get() : previous.cpuTimes());
    ticks.add(last);
    while (nowMs - ticks.getFirst().timeMs() > WINDOW_MS) {
      ticks.removeFirst();
    }
    Tick first = ticks.getFirst();
    long stealPercent =
        nowMs - first.timeMs() < WINDOW_MS / 2
            ? 0
            : 100
                * (last.cpuTimes().steal() - first.cpuTimes().steal())
                / Math.max(1, last.cpuTimes().total() - first.cpuTimes().total());
    percent =
        (int)
            Math.min(
                100,
                Math.max(
                    stealPercent, 100 * (last.totalLostMs() - first.totalLostMs()) / WINDOW_MS));
  }

  @Override
  public void close() {
    isClosed = true;
  }

  static CpuTimes parseCpuTimes(String firstLine) {
    long[] times =
        Arrays.stream(firstLine.split(" +"))
            .skip(1)
            .limit(STEAL_COLUMN)
            .mapToLong(Long::parseLong)
            .toArray();
    return times.length < STEAL_COLUMN
        ? CpuTimes.UNKNOWN
        : new CpuTimes(times[STEAL_COLUMN - 1], Arrays.stream(times).sum());
  }

  private void runLoop() {
    while (!isClosed) {
      LockSupport.parkNanos(MILLISECONDS.toNanos(TICK_MS));
      recordTick(getTimeMs());
    }
  }

  private static CpuTimes readCpuTimes() {
    try (Stream<String> lines = Files.lines(CPU_STATISTICS)) {
      return lines.findFirst().map(CpuStarvationMeter::parseCpuTimes).orElse(CpuTimes.UNKNOWN);
    } catch (IOException | UncheckedIOException e) {
      return CpuTimes.UNKNOWN; // Only Linux has this file.
    }
  }

  private static long getTimeMs() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }
}
