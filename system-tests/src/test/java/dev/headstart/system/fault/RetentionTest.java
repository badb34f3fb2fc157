package dev.headstart.system.fault;

import dev.headstart.cli.local.NodeProcess;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.system.TestCluster;
import java.io.File;
import java.util.Arrays;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Writes for ten retention periods. No consumer reads, because a slow one would rightly get 410.
 */
@Tag("long")
class RetentionTest {
  private static final long RETENTION_MS = 2000;
  private static final long MIN_SENT_BYTES = 64 << 20;

  @Test
  void diskUseFallsFarBelowWhatWasSentAndTheClusterRestarts() throws Exception {
    HeadstartConfig config =
        BacklogTest.CONFIG
            .with("storage.retention", RETENTION_MS + "ms")
            .with("replication.snapshot_interval", "1s")
            .with("replication.snapshot_log_size", "128KiB");
    RunClock clock = new RunClock();
    try (TestCluster cluster = TestCluster.start("retention", config);
        BrokerPool brokers = new BrokerPool(cluster.getNodes().getUrls(), clock)) {
      RecordingBatchSender sender =
          new RecordingBatchSender(
              brokers, clock, RecorderOptions.createDefault(cluster.getNodes().getUrls()));
      long endMs = clock.getNowMs() + 10 * RETENTION_MS;
      long sentBytes = 0;
      for (int sequence = 1; sentBytes < MIN_SENT_BYTES || clock.getNowMs() < endMs; sequence++) {
        Batch batch = new Batch(new BatchContent(sequence, 4000, 0, "", ""), 0, 0);
        TestCluster.waitUntil(
            "batch " + sequence + " is admitted", () -> sender.sendBatch("retention", batch));
        sentBytes += batch.getContent().encodeBody().length;
      }

      long maxDiskBytes = sentBytes / 10;
      for (NodeProcess broker : cluster.getNodes().getBrokers()) {
        File dataDirectory = broker.getDataDirectory().toFile();
        TestCluster.waitUntil(
            broker.getName() + " stores less than " + maxDiskBytes + " bytes",
            () -> sumFileSizes(dataDirectory) < maxDiskBytes);
        System.out.println(sumFileSizes(dataDirectory) + " of " + sentBytes + " bytes remain");
      }
      cluster.getNodes().getBrokers().forEach(NodeProcess::kill);
      cluster.startStoppedNodes();
      TestCluster.waitUntil(
          "offset 0 gets 410",
          () ->
              brokers
                      .sendRequest(
                          0,
                          "GET",
                          "/v1/scores?shard=0&from=0:0&follow=false",
                          null,
                          TestCluster.TIMEOUT.toMillis())
                      .status()
                  == 410);
    }
  }

  /** Unlike {@code Files.walk}, this tolerates concurrent deletion. */
  private static long sumFileSizes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(RetentionTest::sumFileSizes).sum();
  }
}
