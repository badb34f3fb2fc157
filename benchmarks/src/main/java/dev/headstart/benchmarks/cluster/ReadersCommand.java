package dev.headstart.benchmarks.cluster;

import dev.headstart.cli.local.ClusterProbe;
import dev.headstart.client.HeadstartClient;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.Rate;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.concurrent.Callable;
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
      readers.startReaders(fullReaderCount, filteredReaderCount);
      return cluster.replayTrace(1).printVerdict(readers.formatFigures());
    }
  }
}
