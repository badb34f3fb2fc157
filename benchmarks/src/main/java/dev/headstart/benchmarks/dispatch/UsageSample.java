package dev.headstart.benchmarks.dispatch;

import dev.headstart.broker.dispatch.WorkerStatistics;
import dev.headstart.system.worker.WorkerTestbed;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Cumulative counters of a testbed at one time. The process figures come from Linux's /proc. */
record UsageSample(
    long timeNs,
    long scoredMessages,
    long busyMicros,
    long workerCpuNs,
    long scoringThreadCpuNs,
    long agentCpuNs,
    long schedulerCpuNs,
    long transportCpuNs) {
  static UsageSample collect(WorkerTestbed testbed, List<ProcessHandle> workers) {
    List<WorkerStatistics> statistics =
        testbed.getNodes().stream()
            .flatMap(node -> node.getDispatcher().getStatistics().workers().stream())
            .toList();
    return new UsageSample(
        System.nanoTime(),
        statistics.stream().mapToLong(WorkerStatistics::scoredMessages).sum(),
        statistics.stream().mapToLong(WorkerStatistics::busyMicros).sum(),
        workers.stream().mapToLong(UsageSample::readProcessCpuNs).sum(),
        workers.stream().mapToLong(UsageSample::readMainThreadCpuNs).sum(),
        readProcessCpuNs(testbed.getAgent().getProcess().toHandle()),
        readOwnThreadCpuNs("dispatcher"),
        readOwnThreadCpuNs("transport"));
  }

  double computeWorkerCores(UsageSample earlier) {
    return (double) (workerCpuNs - earlier.workerCpuNs) / (timeNs - earlier.timeNs);
  }

  /** Returns the number after {@code field} in a /proc file, or 0 if the process has ended. */
  static long readProcField(ProcessHandle process, String fileName, String field) {
    Matcher matcher =
        Pattern.compile("(?m)^" + field + "\\s*(\\d+)").matcher(readProcFile(process, fileName));
    return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
  }

  private static long readProcessCpuNs(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }

  private static long readMainThreadCpuNs(ProcessHandle process) {
    String[] threadIds = new File("/proc/" + process.pid() + "/task").list();
    return threadIds == null
        ? 0
        : Arrays.stream(threadIds)
            .filter(id -> readProcFile(process, "task/" + id + "/comm").equals("java\n"))
            .mapToLong(id -> readProcField(process, "task/" + id + "/schedstat", ""))
            .sum();
  }

  private static long readOwnThreadCpuNs(String namePrefix) {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith(namePrefix))
        .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId()))
        .sum();
  }

  private static String readProcFile(ProcessHandle process, String fileName) {
    try {
      return Files.readString(Path.of("/proc/" + process.pid(), fileName));
    } catch (IOException e) {
      return "";
    }
  }
}
