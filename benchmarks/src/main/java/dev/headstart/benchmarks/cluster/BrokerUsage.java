package dev.headstart.benchmarks.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Samples the CPU time that the operating system charges to the broker processes, each second. */
public final class BrokerUsage implements AutoCloseable {
  static final int PEAK_WINDOW_SECONDS = 5;

  record Sample(long timeNs, long cpuNs) {}

  private final Supplier<List<Process>> brokers;

  /** Keeps the time of a process that has been replaced. */
  private final Map<Long, Long> cpuNsByPid = new HashMap<>();

  private final List<Sample> samples = new CopyOnWriteArrayList<>();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  public BrokerUsage(Supplier<List<Process>> brokers) {
    this.brokers = brokers;
    var unused = timer.scheduleWithFixedDelay(this::addSample, 0, 1, TimeUnit.SECONDS);
  }

  List<Sample> getSamples() {
    return List.copyOf(samples);
  }

  /** Returns the cores of all brokers in the busiest {@code windowSeconds}. */
  public double getPeakCores(int windowSeconds) {
    return computePeakCores(getSamples(), windowSeconds);
  }

  /** Returns the mean cores in use during the busiest run of {@code intervalCount} intervals. */
  static double computePeakCores(List<Sample> samples, int intervalCount) {
    double peakCores = 0;
    for (int end = intervalCount; end < samples.size(); end++) {
      Sample first = samples.get(end - intervalCount);
      Sample last = samples.get(end);
      peakCores =
          Math.max(
              peakCores,
              (double) (last.cpuNs() - first.cpuNs()) / (last.timeNs() - first.timeNs()));
    }
    return peakCores;
  }

  /** Returns the largest resident set that any broker has had. Requires Linux. */
  double readPeakMemoryGib() throws IOException {
    long peakKib = 0;
    for (Process broker : brokers.get()) {
      for (String line : Files.readAllLines(Path.of("/proc/" + broker.pid() + "/status"))) {
        if (line.startsWith("VmHWM:")) {
          peakKib = Math.max(peakKib, Long.parseLong(line.replaceAll("\\D", "")));
        }
      }
    }
    return peakKib / (double) (1 << 20);
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  private void addSample() {
    for (Process process : brokers.get()) {
      process
          .info()
          .totalCpuDuration()
          .ifPresent(time -> cpuNsByPid.put(process.pid(), time.toNanos()));
    }
    long cpuNs = cpuNsByPid.values().stream().mapToLong(Long::longValue).sum();
    samples.add(new Sample(System.nanoTime(), cpuNs));
  }
}
