package dev.headstart.cli.backup;

import dev.headstart.broker.backup.BackupCut;
import dev.headstart.broker.control.SavedSettings;
import dev.headstart.cli.backup.BackupDirectory.GroupFile;
import dev.headstart.cli.client.ClientOptions;
import dev.headstart.cli.common.CountFormatter;
import dev.headstart.client.ClientConfig;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.RequestRejectedException;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.version.VersionRange;
import dev.headstart.replication.GroupId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Fills a running, empty cluster from a backup. */
@Command(
    name = "restore",
    description =
        "Fills a running, empty cluster of any size from a backup, whose shard count it adopts. Repeat it after an interruption.")
public final class RestoreCommand implements Callable<Integer> {
  record VerifiedBackup(BackupCut cut, List<GroupFile> files) {}

  @Mixin ClientOptions clientOptions = new ClientOptions();

  @Parameters(paramLabel = "DIRECTORY", description = "The directory of `headstart backup`.")
  Path path = Path.of("");

  @Option(
      names = "--verify-only",
      description = "Checks that the backup is complete and intact, without a cluster.")
  boolean verifiesOnly;

  @Override
  public Integer call() throws IOException {
    BackupDirectory directory = new BackupDirectory(path);
    ClientConfig config = clientOptions.createConfig();
    VerifiedBackup verified = verifyLatestBackup(directory, readManifest(directory));
    BackupCut cut = verified.cut();
    List<GroupFile> files = verified.files();
    SavedSettings settings = readSettings(directory, cut);
    String description =
        "the backup of %s, with %s and %s"
            .formatted(
                Instant.ofEpochMilli(cut.timeMs()),
                CountFormatter.formatCount(cut.shardCount(), "shard"),
                TransferProgress.formatBytes(TransferProgress.sumBytes(files)));
    if (verifiesOnly) {
      System.out.println("Verified " + description + ".");
      return 0;
    }
    try (HeadstartClient client = ClientOptions.connectClient(config)) {
      new RestoreUpload(client, directory, cut).restoreBackup(settings, files);
    } catch (RequestRejectedException e) {
      throw ClientOptions.createInputError(e);
    } catch (IOException e) {
      throw new IOException(
          "the restore is incomplete; repeat it once every broker runs: " + e.getMessage(), e);
    }
    System.out.println("Restored " + description + ".");
    return 0;
  }

  private BackupCut readManifest(BackupDirectory directory) throws IOException {
    if (!Files.isDirectory(path)) {
      throw new InvalidInputException(path + " is not a directory");
    }
    try {
      return directory
          .readManifest()
          .orElseThrow(
              () ->
                  new InvalidInputException(
                      path + " holds no complete backup: the file 'manifest' is missing"));
    } catch (CorruptDataException e) {
      throw new InvalidInputException("the backup is damaged: " + e.getMessage(), e);
    }
  }

  /** A concurrent {@code backup} may replace {@code cut}, and then deletes some of its files. */
  static VerifiedBackup verifyLatestBackup(BackupDirectory directory, BackupCut cut)
      throws IOException {
    try {
      return new VerifiedBackup(cut, verifyBackup(directory, cut));
    } catch (InvalidInputException | NoSuchFileException e) {
      BackupCut latest = directory.readManifest().orElse(cut);
      if (latest.id().equals(cut.id())) {
        throw e;
      }
      return verifyLatestBackup(directory, latest);
    }
  }

  /** Reads every file of the backup, and returns them. */
  private static List<GroupFile> verifyBackup(BackupDirectory directory, BackupCut cut)
      throws IOException {
    List<GroupFile> manifests = BackupDirectory.listSnapshotManifests(cut);
    for (GroupFile manifest : manifests) {
      requireIntact(directory, manifest);
    }
    List<GroupFile> files = new ArrayList<>(directory.listStateFiles(cut));
    try (TransferProgress progress = new TransferProgress("Verifying", files)) {
      ParallelTasks.runTasks(
          files,
          RestoreUpload.THREAD_COUNT,
          entry -> {
            requireIntact(directory, entry);
            progress.addBytes(entry.file().lengthBytes());
          });
    }
    files.addAll(manifests);
    return files;
  }

  private static void requireIntact(BackupDirectory directory, GroupFile entry) throws IOException {
    if (!directory.isIntact(entry)) {
      Path file = directory.getPath(entry);
      throw new InvalidInputException(
          Files.exists(file)
              ? "the backup is damaged: " + file + " is unreadable or fails its checksum"
              : "the backup is incomplete: " + file + " is missing");
    }
  }

  private static SavedSettings readSettings(BackupDirectory directory, BackupCut cut)
      throws IOException {
    if (cut.protocolVersion() > VersionRange.getSupported().max()) {
      throw new InvalidInputException("the backup is from a later release than this command");
    }
    return SavedSettings.fromSnapshot(
        directory.readSnapshot(
            cut.groups().stream()
                .filter(group -> group.name().equals(GroupId.CONTROL.toString()))
                .findAny()
                .orElseThrow()));
  }
}
