package dev.headstart.benchmarks.kafka;

import dev.headstart.scorer.Scorer;
import dev.headstart.scorer.Scorers;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import kafka.Kafka;
import kafka.tools.StorageTool;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.streams.CloseOptions;
import org.apache.kafka.streams.KafkaStreams;

/**
 * A Kafka broker or Kafka Streams process. Its arguments are {@link #BROKER_ROLE} or a {@link
 * JobStage}, and a properties file. It exits when its standard input closes, so it does not outlive
 * the benchmark.
 */
public final class KafkaNodeMain {
  static final String BROKER_ROLE = "BROKER";
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);
  private static final String CLUSTER_ID = new Uuid(1, 1).toString();

  private KafkaNodeMain() {}

  public static void main(String[] arguments) throws IOException {
    if (arguments[0].equals(BROKER_ROLE)) {
      startBroker(arguments[1]);
      waitForEndOfInput();
    } else {
      KafkaStreams streams = createStreams(JobStage.valueOf(arguments[0]), arguments[1]);
      streams.start();
      waitForEndOfInput();
      streams.close(
          CloseOptions.groupMembershipOperation(CloseOptions.GroupMembershipOperation.LEAVE_GROUP)
              .withTimeout(CLOSE_TIMEOUT));
    }
    Runtime.getRuntime().halt(0);
  }

  private static void waitForEndOfInput() throws IOException {
    System.in.transferTo(OutputStream.nullOutputStream());
  }

  private static void startBroker(String propertiesFile) throws IOException {
    int status =
        StorageTool.execute(
            new String[] {
              "format", "--cluster-id", CLUSTER_ID, "--ignore-formatted", "--config", propertiesFile
            },
            System.out);
    if (status != 0) {
      throw new IOException("formatting the storage of " + propertiesFile + " returned " + status);
    }
    new Thread(() -> Kafka.main(new String[] {propertiesFile}), "broker").start();
  }

  private static KafkaStreams createStreams(JobStage stage, String propertiesFile)
      throws IOException {
    Scorer scorer = Scorers.load("paced", Map.of());
    // Loads the scorer's and the codec's classes before this process can own a partition.
    JobRecord sample = new JobRecord("", "", "", "", scorer.score(List.of("goal"))[0], 0, 0);
    JobRecord.SERDE
        .deserializer()
        .deserialize("", JobRecord.SERDE.serializer().serialize("", sample));
    return new KafkaStreams(stage.buildTopology(scorer), Utils.loadProps(propertiesFile));
  }
}
