package dev.headstart.system.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.client.HeadstartClient;
import dev.headstart.client.ScoreConsumer;
import dev.headstart.client.ScoredMessage;
import dev.headstart.client.Subscription;
import dev.headstart.core.record.BlockFrameEncoder;
import dev.headstart.system.TestCluster;
import dev.headstart.workload.replay.ReplayResult;
import dev.headstart.workload.replay.ReplaySettings;
import dev.headstart.workload.replay.Replayer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class CompressedStreamTest {
  @Test
  void storedBlocksAndCompressedJsonGiveTheSameRecords(@TempDir Path directory) throws Exception {
    Path trace =
        Files.writeString(
            directory.resolve("trace.jsonl"),
            "{\"time_ms\":0,\"match\":\"m1\",\"text\":\"goal\",\"weight\":3000}");
    try (TestCluster cluster = TestCluster.start("compression", TestCluster.createPacedConfig())) {
      ReplayResult result =
          Replayer.replayTrace(
              cluster.getProbe().getClientConfig().withCompression(true),
              new ReplaySettings(trace, 1, 4, null, 0, TestCluster.TIMEOUT, null),
              progress -> {});
      assertThat(result.failures()).isEmpty();
      assertThat(result.report().audit().acknowledged()).isPositive();
      assertThat(result.report().audit().countViolations()).isZero();
      Subscription all = Subscription.startFrom("earliest").withFollow(false);
      assertThat(readMessages(cluster, all))
          .hasSize((int) result.report().audit().acknowledged())
          .isEqualTo(readMessages(cluster, all.withMatch("m1")));
      assertThat(negotiateType(cluster, "")).isEqualTo(BlockFrameEncoder.MEDIA_TYPE);
      assertThat(negotiateType(cluster, "&match=m1")).startsWith("application/x-ndjson");
    }
  }

  private static List<ScoredMessage> readMessages(TestCluster cluster, Subscription subscription)
      throws IOException {
    List<ScoredMessage> messages = new ArrayList<>();
    try (HeadstartClient client =
            HeadstartClient.connect(cluster.getProbe().getClientConfig().withCompression(true));
        ScoreConsumer consumer = client.openConsumer(subscription)) {
      while (!consumer.isFinished()) {
        messages.addAll(consumer.pollMessages());
      }
    }
    return messages;
  }

  private static String negotiateType(TestCluster cluster, String filter) throws IOException {
    URI url = cluster.getUrl(0).resolve("/v1/scores?from=latest&follow=false" + filter);
    HttpURLConnection connection = (HttpURLConnection) url.toURL().openConnection();
    connection.setRequestProperty("Accept", BlockFrameEncoder.MEDIA_TYPE);
    connection.getInputStream().close();
    return connection.getContentType();
  }
}
