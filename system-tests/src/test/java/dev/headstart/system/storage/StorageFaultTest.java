package dev.headstart.system.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.cli.local.NodeProcess;
import dev.headstart.client.ClientConfig;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Message;
import dev.headstart.client.Producer;
import dev.headstart.client.ScoreConsumer;
import dev.headstart.client.ScoredMessage;
import dev.headstart.client.Subscription;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Output that was read once never changes, whatever happens to the brokers' segment files. */
@Tag("long")
class StorageFaultTest {
  private static final int BROKER_COUNT = 3;
  private static final int ROUND_SIZE = 2000;
  private static final HeadstartConfig CONFIG =
      TestCluster.createPacedConfig()
          .with("storage.cache_size", "1KiB")
          .with("storage.segment_size", "4KiB")
          .with("replication.snapshot_interval", "2s");

  private TestCluster cluster;
  private int sentCount;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = TestCluster.start("storage", CONFIG);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  @Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void outputSurvivesTornTailsOnAllBrokersAndThenDamageOnEveryReplica() throws Exception {
    sendRound();
    List<ScoredMessage> firstOutput = awaitOutput(0);
    sendRound();
    cluster.getNodes().getBrokers().forEach(NodeProcess::kill);
    for (int broker = 0; broker < BROKER_COUNT; broker++) {
      for (int shard = 0; shard < CONFIG.cluster().shards(); shard++) {
        for (Path file : listSegmentFiles(broker, shard)) {
          Files.write(file, new byte[] {1, 2, 3, 4, 5}, StandardOpenOption.APPEND);
        }
      }
    }
    cluster.startStoppedNodes();
    sendRound();
    List<ScoredMessage> output = awaitOutput(1);
    assertThat(output.stream().filter(record -> Integer.parseInt(record.id()) < ROUND_SIZE))
        .isEqualTo(firstOutput);
    assertThat(output.stream().mapToInt(record -> Integer.parseInt(record.id())).sorted().toArray())
        .isEqualTo(IntStream.range(0, sentCount).toArray());
    assertOutputOnAllBrokers(output);

    Map<Path, byte[]> intactContents = damageEveryReplica();
    for (Map.Entry<Path, byte[]> intact : intactContents.entrySet()) {
      Path file = intact.getKey();
      TestCluster.waitUntil(
          file + " is repaired without a reader",
          () ->
              Files.exists(file)
                  && Arrays.equals(
                      Arrays.copyOf(Files.readAllBytes(file), intact.getValue().length),
                      intact.getValue()));
    }
    assertOutputOnAllBrokers(output);
  }

  /** Deletes, truncates or alters one file of each replica; a different file on each broker. */
  private Map<Path, byte[]> damageEveryReplica() throws IOException {
    Map<Path, byte[]> intactContents = new HashMap<>();
    for (int broker = 0; broker < BROKER_COUNT; broker++) {
      for (int shard = 0; shard < CONFIG.cluster().shards(); shard++) {
        Path file = listSegmentFiles(broker, shard).get(broker);
        byte[] content = Files.readAllBytes(file);
        intactContents.put(file, content.clone());
        content[content.length / 2] ^= 1;
        switch ((broker + shard) % 3) {
          case 0 -> Files.delete(file);
          case 1 -> Files.write(file, Arrays.copyOf(content, content.length / 2));
          default -> Files.write(file, content, StandardOpenOption.WRITE);
        }
      }
    }
    return intactContents;
  }

  private void sendRound() throws IOException {
    try (HeadstartClient client = cluster.connectClient();
        Producer producer = client.createProducer()) {
      for (int i = 0; i < ROUND_SIZE; i++, sentCount++) {
        var unused =
            producer.sendMessage(
                new Message(
                    "m1",
                    "p" + i % 40,
                    "great goal " + sentCount,
                    String.valueOf(sentCount),
                    null));
      }
    }
  }

  private void assertOutputOnAllBrokers(List<ScoredMessage> expected) throws Exception {
    for (int broker = 0; broker < BROKER_COUNT; broker++) {
      assertThat(awaitOutput(broker)).isEqualTo(expected);
    }
  }

  private List<ScoredMessage> awaitOutput(int broker) throws Exception {
    ClientConfig config =
        cluster.getProbe().getClientConfig().withBrokers(List.of(cluster.getUrl(broker)), false);
    List<ScoredMessage> output = new ArrayList<>();
    try (HeadstartClient client = HeadstartClient.connect(config);
        ScoreConsumer consumer = client.openConsumer(Subscription.startFrom("earliest"))) {
      while (output.size() < sentCount) {
        output.addAll(consumer.pollMessages());
      }
    }
    output.sort(
        Comparator.comparingInt(ScoredMessage::shard).thenComparingLong(ScoredMessage::offset));
    return output;
  }

  private List<Path> listSegmentFiles(int broker, int shard) throws IOException {
    Path directory =
        cluster.getBroker(broker).getDataDirectory().resolve("replicas/shard-" + shard + "/state");
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }
}
