package dev.headstart.system.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.system.TestCluster;
import dev.headstart.workload.replay.ReplayResult;
import dev.headstart.workload.replay.ReplaySettings;
import dev.headstart.workload.replay.Replayer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompressedStreamTest {
  @Test
  void deliversEveryMessageThroughCompressedStripes(@TempDir Path directory) throws Exception {
    Path trace =
        Files.writeString(
            directory.resolve("trace.jsonl"),
            "{\"time_ms\":0,\"match\":\"m1\",\"text\":\"goal\",\"weight\":3000}");
    try (TestCluster cluster = TestCluster.start("compression", TestCluster.createPacedConfig())) {
      ReplayResult result =
          Replayer.replayTrace(
              cluster.getProbe().getClientConfig().withCompression(true),
              new ReplaySettings(trace, 1, 4, 2, null, 0, TestCluster.TIMEOUT, null),
              progress -> {});
      assertThat(result.failures()).isEmpty();
      assertThat(result.report().audit().acknowledged()).isPositive();
      assertThat(result.report().audit().countViolations()).isZero();
    }
  }
}
