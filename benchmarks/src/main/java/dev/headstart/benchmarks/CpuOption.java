package dev.headstart.benchmarks;

import dev.headstart.cli.local.NodeProcess;
import dev.headstart.core.InvalidInputException;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** Confines each broker to its own cores, to imitate small machines. Requires Linux. */
public final class CpuOption {
  private static final long POLL_INTERVAL_MS = 50;
  private static final int MAX_ATTEMPT_COUNT = 5;

  @Option(
      names = "--cpus",
      paramLabel = "LIST",
      arity = "2..*",
      description =
          "Pins each broker, and then all other processes, such as 0-3 4-7 8-11 12-19. Also set"
              + " HEADSTART_JAVA_OPTS=-XX:ActiveProcessorCount=N.")
  List<String> cpuLists = new ArrayList<>();

  public boolean isSet() {
    return !cpuLists.isEmpty();
  }

  /** Pins this process, its descendants, and until it is closed, every restarted broker. */
  public Closeable pinProcesses(List<NodeProcess> brokers)
      throws IOException, InterruptedException {
    if (!isSet()) {
      return () -> {};
    }
    if (cpuLists.size() != brokers.size() + 1) {
      throw new InvalidInputException(
          "--cpus needs " + (brokers.size() + 1) + " lists, found " + cpuLists.size());
    }
    ProcessHandle self = ProcessHandle.current();
    for (ProcessHandle process : Stream.concat(Stream.of(self), self.descendants()).toList()) {
      pinProcess(process, cpuLists.get(brokers.size()));
    }
    Set<Long> pinnedPids = new HashSet<>();
    pinNewBrokers(brokers, pinnedPids);
    ExecutorService executor = Executors.newSingleThreadExecutor();
    Future<?> polling =
        executor.submit(
            () -> {
              while (true) {
                Thread.sleep(POLL_INTERVAL_MS);
                pinNewBrokers(brokers, pinnedPids);
              }
            });
    return () -> {
      try {
        if (!polling.cancel(true)) {
          polling.get();
        }
      } catch (ExecutionException | InterruptedException e) {
        throw new IOException("a restarted broker was not pinned", e);
      } finally {
        executor.shutdownNow();
      }
    };
  }

  private void pinNewBrokers(List<NodeProcess> brokers, Set<Long> pinnedPids)
      throws IOException, InterruptedException {
    for (int index = 0; index < brokers.size(); index++) {
      ProcessHandle process = brokers.get(index).getProcess().toHandle();
      if (pinnedPids.add(process.pid())) {
        pinProcess(process, cpuLists.get(index));
      }
    }
  }

  private static void pinProcess(ProcessHandle process, String cpuList)
      throws IOException, InterruptedException {
    ProcessBuilder taskset =
        new ProcessBuilder("taskset", "-apc", cpuList, Long.toString(process.pid()))
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    // One call fails if a thread exits while it runs.
    for (int attempt = 1; process.isAlive() && taskset.start().waitFor() != 0; attempt++) {
      if (attempt == MAX_ATTEMPT_COUNT) {
        throw new IOException(String.join(" ", taskset.command()) + " failed");
      }
    }
  }
}
