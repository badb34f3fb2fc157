package dev.headstart.system.fault;

import dev.headstart.cli.local.ClusterProbe;
import dev.headstart.cli.local.LocalCluster;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.config.HeadstartConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/** A backup of a recorded cluster, whose instant lies between {@code startMs} and {@code endMs}. */
record RecordedBackup(LoadRecorder source, Path directory, long startMs, long endMs) {
  /** Runs {@code headstart backup}, and keeps its files and output under {@code directory}. */
  static RecordedBackup takeBackup(LoadRecorder source, Path directory)
      throws IOException, InterruptedException {
    long startMs = source.getClock().getNowMs();
    AdminCommand.runCommand(
        source.getOptions(), directory, "backup", directory.resolve("backup").toString());
    return new RecordedBackup(source, directory, startMs, source.getClock().getNowMs());
  }

  /**
   * Restores the backup into three new brokers on loopback, and records that cluster. The source's
   * recording must have finished.
   */
  History recordRestore(HeadstartConfig config, Duration timeout)
      throws IOException, InterruptedException {
    LocalCluster cluster =
        new LocalCluster(
            LocalCluster.configureFreePorts(config, ClusterConfig.REPLICA_COUNT)
                .with("node.warm_up", "false")
                .with(
                    "node.data_directory",
                    directory.resolve("restored").toAbsolutePath().toString()));
    try {
      cluster.startStoppedNodes();
      new ClusterProbe(cluster).awaitReady(timeout, status -> {});
      RecorderOptions options = source.getOptions().withUrls(cluster.getUrls());
      AdminCommand.runCommand(
          options, directory, "restore", directory.resolve("backup").toString());
      try (LoadRecorder recorder = new LoadRecorder(options, this)) {
        return recorder.finishRecording(Long.MAX_VALUE, timeout);
      }
    } finally {
      cluster.closeAndDeleteData();
    }
  }

  /**
   * Returns the batches that the backup may hold, in sequence order. One that was acknowledged
   * keeps only the attempts that preceded the backup.
   */
  List<Batch> copyBatches() {
    return source.getSchedule().getBatchesBySequence().values().stream()
        .filter(batch -> batch.getCreatedMs() <= endMs)
        .sorted(Comparator.comparingInt(batch -> batch.getContent().sequence()))
        .map(batch -> batch.copyUntil(wasAcknowledged(batch) ? startMs : Long.MAX_VALUE))
        .toList();
  }

  /**
   * Sends each of {@code batches} again that was acknowledged during the backup, which must add
   * exactly its missing messages.
   */
  void completeBatches(List<Batch> batches, RecordingBatchSender sender)
      throws InterruptedException {
    for (Batch batch : batches) {
      if (wasAcknowledged(batch)
          && !batch.getOutcome().wasAcknowledged()
          && batch.getContent().format().route() != BatchFormat.Route.UNKEYED
          && sender.repeatBatch(batch) == 409) {
        // The backup has a later batch of this producer, so it must have all of this one.
        batch.replaceConflictWithAcknowledgement();
      }
    }
  }

  private boolean wasAcknowledged(Batch batch) {
    Batch original = source.getSchedule().getBatchesBySequence().get(batch.getContent().sequence());
    return original != null && original.getOutcome().wasAcknowledged();
  }
}
