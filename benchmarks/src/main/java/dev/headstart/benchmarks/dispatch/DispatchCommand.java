package dev.headstart.benchmarks.dispatch;

import dev.headstart.benchmarks.ScratchDirectory;
import dev.headstart.benchmarks.TextsOption;
import dev.headstart.cli.common.ConfigOptions;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Rate;
import dev.headstart.core.control.WorkerState;
import dev.headstart.core.control.WorkerTarget;
import dev.headstart.system.worker.FaultyScorerProvider;
import dev.headstart.system.worker.WorkerTestbed;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures dispatchers, an agent and its worker processes, without ingress or the log. */
@Command(
    name = "dispatch",
    showDefaultValues = true,
    description =
        "Runs three dispatchers and real workers (paced, unless --set worker.scorer says otherwise). With a rate above capacity, the last figure is the worker's share of its core in the scorer.")
public final class DispatchCommand implements Callable<Integer> {
  enum Fault {
    NONE,
    KILL,
    FREEZE,
    SLOW,
    THROW,
    NAN,
    HANG,
    EXIT
  }

  @Mixin ConfigOptions configOptions = new ConfigOptions();
  @Mixin TextsOption textsOption = new TextsOption();

  @Option(names = "--workers", description = "The worker count.")
  int workerCount = 44;

  @Option(names = "--rate", description = "The offered rate.")
  Rate rate = new Rate(40_000);

  @Option(names = "--duration", description = "The length of the warm-up, and of the measurement.")
  Duration duration = Duration.ofSeconds(20);

  @Option(
      names = "--fault",
      description =
          "Applied after the warm-up: kill or freeze 10%% of the workers (at least one), or one message that makes the scorer slow, throw, nan, hang or exit.")
  Fault fault = Fault.NONE;

  @Override
  public Integer call() throws IOException, InterruptedException {
    boolean scorerFault = !Set.of(Fault.NONE, Fault.KILL, Fault.FREEZE).contains(fault);
    HeadstartConfig config =
        configOptions.loadConfig(
            HeadstartConfig.DEFAULTS
                .with("worker.scorer", scorerFault ? "faulty" : "paced")
                .with("agent.slots", Integer.toString(workerCount)));
    try (ScratchDirectory directory = ScratchDirectory.create();
        WorkerTestbed testbed = new WorkerTestbed(directory.path(), config)) {
      List<String> texts = TextsOption.readTexts(textsOption.prepareFile(directory.path()));
      measureLifeCycle(testbed);
      try (DispatchLoad load = new DispatchLoad(testbed.getNodes(), texts, rate)) {
        measureLoad(testbed, load);
      }
    }
    return ExitCode.OK;
  }

  private void measureLifeCycle(WorkerTestbed testbed) {
    long launchNs = System.nanoTime();
    testbed.sendCommand(1, 0, workerCount, WorkerTarget.WARM);
    testbed.waitForWorkers(workerCount, WorkerState.WARM);
    UsageSample warm = UsageSample.collect(testbed, testbed.getWorkerProcesses());
    System.out.printf(
        Locale.ROOT,
        "launch: %d workers warm after %.1f s, %.2f CPU s each%n",
        workerCount,
        (warm.timeNs() - launchNs) / 1e9,
        warm.workerCpuNs() / 1e9 / workerCount);

    long resumeNs = System.nanoTime();
    testbed.sendCommand(2, 0, workerCount, WorkerTarget.HOT);
    WorkerTestbed.waitUntil("the agent replies", () -> testbed.getReport().epoch() == 2);
    long replyNs = System.nanoTime();
    testbed.waitForWorkers(workerCount, WorkerState.HOT);
    System.out.printf(
        Locale.ROOT,
        "resume: command answered after %.0f ms, all hot after %.0f ms%n",
        (replyNs - resumeNs) / 1e6,
        (System.nanoTime() - resumeNs) / 1e6);
  }

  private void measureLoad(WorkerTestbed testbed, DispatchLoad load)
      throws IOException, InterruptedException {
    List<ProcessHandle> workers = testbed.getWorkerProcesses();
    UsageSample resumed = UsageSample.collect(testbed, workers);
    Thread.sleep(duration.toMillis());
    printLatencies("warm-up", load.drainLatencies());
    UsageSample start = UsageSample.collect(testbed, workers);
    System.out.printf(
        Locale.ROOT, "warm-up cores: workers %.2f%n", start.computeWorkerCores(resumed));
    injectFault(workers.subList(0, Math.max(1, workerCount / 10)), load);
    Thread.sleep(duration.toMillis());
    UsageSample end = UsageSample.collect(testbed, workers);
    System.out.printf(
        Locale.ROOT,
        "%d workers ended, %d tasks reissued%n",
        workers.stream().filter(worker -> !worker.isAlive()).count(),
        testbed.getNodes().stream()
            .mapToLong(node -> node.getDispatcher().getStatistics().reissuedTasks())
            .sum());
    printLatencies("measured", load.drainLatencies());
    if (fault == Fault.NONE) {
      printFootprint("worker", workers.get(0));
      printFootprint("agent", testbed.getAgent().getProcess().toHandle());
      printCosts(start, end);
    }
  }

  private void injectFault(List<ProcessHandle> faultyWorkers, DispatchLoad load)
      throws IOException {
    switch (fault) {
      case NONE -> {}
      case KILL -> faultyWorkers.forEach(ProcessHandle::destroyForcibly);
      case FREEZE -> {
        for (ProcessHandle worker : faultyWorkers) {
          WorkerTestbed.freezeProcess(worker);
        }
      }
      default -> load.offerText(FaultyScorerProvider.Fault.valueOf(fault.name()).getText());
    }
  }

  private void printCosts(UsageSample start, UsageSample end) {
    double elapsedNs = (double) (end.timeNs() - start.timeNs());
    double workerCores = end.computeWorkerCores(start);
    double otherThreadShare =
        (workerCores - (end.scoringThreadCpuNs() - start.scoringThreadCpuNs()) / elapsedNs)
            / workerCount;
    double busyShare = (end.busyMicros() - start.busyMicros()) * 1e3 / elapsedNs / workerCount;
    System.out.printf(
        Locale.ROOT,
        "cores: workers %.2f, agent %.3f, schedulers %.3f, dispatcher I/O %.3f%n",
        workerCores,
        (end.agentCpuNs() - start.agentCpuNs()) / elapsedNs,
        (end.schedulerCpuNs() - start.schedulerCpuNs()) / elapsedNs,
        (end.transportCpuNs() - start.transportCpuNs()) / elapsedNs);
    System.out.printf(
        Locale.ROOT,
        "%.0f messages/s%n",
        (end.scoredMessages() - start.scoredMessages()) * 1e9 / elapsedNs);
    // On a one-core machine the other threads run in the scorer's time, so they are subtracted.
    System.out.printf(
        Locale.ROOT,
        "%.1f%% of the time in the scorer, less %.1f%% of a core in other threads: %.1f%%%n",
        100 * busyShare,
        100 * otherThreadShare,
        100 * (busyShare - otherThreadShare));
  }

  private static void printFootprint(String label, ProcessHandle process) {
    System.out.printf(
        Locale.ROOT,
        "%s: %d MiB PSS, %d threads%n",
        label,
        UsageSample.readProcField(process, "smaps_rollup", "Pss:") / 1024,
        UsageSample.readProcField(process, "status", "Threads:"));
  }

  private static void printLatencies(String label, Histogram latenciesMs) {
    System.out.printf(
        Locale.ROOT,
        "%s latency: p50 %d ms, p99 %d ms, max %d ms, %.2f%% within 2 s%n",
        label,
        latenciesMs.getValueAtPercentile(50),
        latenciesMs.getValueAtPercentile(99),
        latenciesMs.getMaxValue(),
        latenciesMs.getPercentileAtOrBelowValue(2000));
  }
}
