package dev.headstart.cli.backup;

import static java.util.Objects.requireNonNull;

import dev.headstart.broker.backup.BackupCut;
import dev.headstart.cli.client.ClientOptions;
import dev.headstart.cli.common.CountFormatter;
import dev.headstart.client.ClientConfig;
import dev.headstart.client.RequestRejectedException;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.io.CorruptDataException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Copies a running cluster to a directory. */
@Command(
    name = "backup",
    description =
        "Copies a running cluster to a directory. A repeat fetches only what is new, and keeps the previous backup until it is complete.")
public final class BackupCommand implements Callable<Integer> {
  /** A request that fails for this long ends its cut, because that broker may have lost it. */
  private static final Duration REQUEST_RETRY_TIMEOUT = Duration.ofSeconds(2);

  @Mixin ClientOptions clientOptions = new ClientOptions();

  @Parameters(paramLabel = "DIRECTORY", description = "A new directory, or an earlier backup.")
  Path path = Path.of("");

  @Option(
      names = "--replace",
      description = "Replaces the directory's backup although it is from another cluster.")
  boolean replacesOtherCluster;

  @Override
  public Integer call() throws Exception {
    BackupDirectory directory = new BackupDirectory(path);
    ClientConfig config = clientOptions.createConfig();
    // The first connection gets the usual timeout, which the short one for requests would limit.
    ClientOptions.connectClient(config).close();
    try (BrokerClients brokers = new BrokerClients(config.withRetryTimeout(REQUEST_RETRY_TIMEOUT));
        AutoCloseable lock = directory.lockForWriting()) {
      requireNonNull(lock);
      Optional<BackupCut> previous = readPreviousBackup(directory);
      BackupDownload.Result result =
          new BackupDownload(brokers, directory, config.retryTimeout())
              .takeBackup(cut -> previous.ifPresent(stored -> checkSameCluster(stored, cut)));
      System.out.printf(
          "Saved the backup of %s in %s: %s, %s, of which %s were fetched.%n",
          Instant.ofEpochMilli(result.cut().timeMs()),
          directory,
          CountFormatter.formatCount(result.cut().shardCount(), "shard"),
          TransferProgress.formatBytes(result.totalBytes()),
          TransferProgress.formatBytes(Math.min(result.totalBytes(), result.fetchedBytes())));
      return 0;
    } catch (RequestRejectedException e) {
      throw ClientOptions.createInputError(e);
    }
  }

  private static Optional<BackupCut> readPreviousBackup(BackupDirectory directory)
      throws IOException {
    try {
      return directory.readManifest();
    } catch (CorruptDataException e) {
      System.err.println("Replacing the previous backup, because " + e.getMessage());
      return Optional.empty();
    }
  }

  /** A scheduled backup of the new, empty cluster would otherwise destroy the lost one's. */
  private void checkSameCluster(BackupCut stored, BackupCut next) {
    if (!replacesOtherCluster
        && !stored.clusterId().equals(next.clusterId())
        && !stored.clusterId().equals(next.sourceClusterId())) {
      throw new InvalidInputException(
          "%s holds the backup of %s from another cluster, which this one was not restored from. Name another directory, or add --replace"
              .formatted(path, Instant.ofEpochMilli(stored.timeMs())));
    }
  }
}
