package dev.headstart.benchmarks.cluster;

import dev.headstart.cli.local.ClusterProbe;
import dev.headstart.cli.local.NodeProcess;
import dev.headstart.client.HeadstartClient;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.Rate;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Replays a plateau beside other readers. Exits with 1 if the contract is missed. */
@Command(
    name = "readers",
    description = "Replays the peak rate while other readers follow and catch up.")
public final class ReadersCommand implements Callable<Integer> {
  @Option(names = "--rate", paramLabel = "RATE", description = "The plateau (default: 600k/s).")
  Rate rate = new Rate(600_000);

  @Option(
      names = "--full",
      paramLabel = "N",
      description = "JSON Lines readers that follow every record (default: ${DEFAULT-VALUE}).")
  int fullReaderCount = 10;

  @Option(
      names = "--filtered",
      paramLabel = "N",
      description =
          "Readers that read one match from earliest, repeatedly (default: ${DEFAULT-VALUE}).")
  int filteredReaderCount = 100;

  @Option(names = "--zstd", description = "The readers of every record ask for zstd.")
  boolean usesZstd;

  @Option(
      names = "--following",
      paramLabel = "N",
      description =
          "Readers that each follow one of the smallest of 1,000 Zipf matches, which then replace the three (default: none).")
  int followingReaderCount = -1;

  @Option(
      names = "--cpus",
      paramLabel = "LIST",
      arity = "4",
      description =
          "Pins each of the three brokers, and then all other processes, such as 0-3 4-7 8-11 12-19.")
  List<String> cpuLists = new ArrayList<>();

  @Mixin ClusterOptions options = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
    if (options.tls) {
      throw new InvalidInputException("the readers benchmark does not support --tls");
    }
    try (BenchmarkCluster cluster = BenchmarkCluster.start(LimitCommand.createConfig(), options);
        HeadstartClient client =
            HeadstartClient.connect(new ClusterProbe(cluster.getNodes()).getClientConfig());
        ReaderLoad readers = new ReaderLoad(client, usesZstd)) {
      if (followingReaderCount < 0) {
        PlateauTrace.writeTrace(cluster.getTraceFile(), rate.perSecond(), options.seed);
      } else {
        PlateauTrace.writeZipfTrace(cluster.getTraceFile(), rate.perSecond(), options.seed);
        readers.startFollowers(followingReaderCount);
      }
      pinProcesses(cluster.getNodes().getBrokers());
      readers.startReaders(fullReaderCount, filteredReaderCount);
      return cluster.replayTrace(1).printVerdict(readers.formatFigures());
    }
  }

  private void pinProcesses(List<NodeProcess> brokers) throws IOException, InterruptedException {
    if (cpuLists.isEmpty()) {
      return;
    }
    List<Long> brokerPids = brokers.stream().map(broker -> broker.getProcess().pid()).toList();
    ProcessHandle self = ProcessHandle.current();
    for (ProcessHandle process : Stream.concat(Stream.of(self), self.descendants()).toList()) {
      int index = brokerPids.indexOf(process.pid());
      pinProcess(process.pid(), cpuLists.get(index < 0 ? brokers.size() : index));
    }
  }

  private static void pinProcess(long pid, String cpuList)
      throws IOException, InterruptedException {
    ProcessBuilder taskset =
        new ProcessBuilder("taskset", "-apc", cpuList, Long.toString(pid))
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    // One call fails if a thread exits while it runs.
    for (int attempt = 1; taskset.start().waitFor() != 0; attempt++) {
      if (attempt == 3) {
        throw new IOException(String.join(" ", taskset.command()) + " failed");
      }
    }
  }
}
