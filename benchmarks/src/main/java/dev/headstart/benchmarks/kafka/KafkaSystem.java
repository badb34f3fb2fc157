package dev.headstart.benchmarks.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import dev.headstart.benchmarks.ScratchDirectory;
import dev.headstart.benchmarks.TextsOption;
import dev.headstart.benchmarks.cluster.ClusterOptions;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.io.ResourceStack;
import dev.headstart.workload.replay.ReplayResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Kafka Streams with one process, one stream thread and one partition per worker of the full fleet.
 */
final class KafkaSystem implements SystemUnderTest {
  /** The partitions, and the threads, of the scatter stage and of the gather stage. */
  private static final int ORDERING_PARTITION_COUNT = 3;

  private final ResourceStack resources = new ResourceStack();
  private final Path directory;
  private final JobStage scoringStage;
  private final boolean classicProtocol;
  private final KafkaProcesses processes;
  private final Admin admin;
  private final KafkaClients clients;
  private final List<String> texts;
  private @Nullable StreamsTuning tuning;
  private int launchedWorkerCount;

  /** Starts the brokers and creates the topics. The workers will run {@code scoringStage}. */
  KafkaSystem(
      JobStage scoringStage, int maxWorkerCount, ClusterOptions options, KafkaOptions kafkaOptions)
      throws IOException, InterruptedException {
    ((Logger) LoggerFactory.getLogger("org.apache.kafka")).setLevel(Level.ERROR);
    Runtime.getRuntime().addShutdownHook(new Thread(resources::close));
    this.scoringStage = scoringStage;
    classicProtocol =
        "classic"
            .equalsIgnoreCase(kafkaOptions.loadStreamsProperties().getProperty("group.protocol"));
    directory = resources.add(ScratchDirectory.create()).path();
    processes = resources.add(new KafkaProcesses(kafkaOptions, directory, options.outputDirectory));
    processes.launchBrokers();
    // The round trip replaces unpaired surrogates, as Headstart's replayer does.
    texts =
        TextsOption.readTexts(options.texts.prepareFile(directory)).stream()
            .map(text -> new String(text.getBytes(UTF_8), UTF_8))
            .toList();
    admin =
        resources.add(
            Admin.create(
                Map.<String, Object>of("bootstrap.servers", processes.getBootstrapServers())));
    int keyPartitionCount =
        scoringStage == JobStage.KEYED ? maxWorkerCount : ORDERING_PARTITION_COUNT;
    createTopic(JobStage.KEYED.sourceTopic, keyPartitionCount);
    createTopic(JobStage.KEYED.sinkTopic, keyPartitionCount);
    if (scoringStage == JobStage.SCORE) {
      createTopic(JobStage.SCORE.sourceTopic, maxWorkerCount);
      createTopic(JobStage.SCORE.sinkTopic, keyPartitionCount);
    }
    clients = resources.add(new KafkaClients(processes.getBootstrapServers(), keyPartitionCount));
  }

  @Override
  public Path getTraceFile() {
    return directory.resolve("trace.jsonl");
  }

  @Override
  public ReplayResult replayTrace() throws IOException, InterruptedException {
    ReplayResult result = new KafkaReplay(clients, getTraceFile(), texts).runReplay();
    System.out.println(result.formatSummary());
    processes.requireAllAlive();
    return result;
  }

  @Override
  public synchronized void growFleet(int workerCount) throws IOException {
    for (; launchedWorkerCount < workerCount; launchedWorkerCount++) {
      processes.launchStage(
          scoringStage, 1, requireNonNull(tuning, "prepareFleet must precede growFleet"));
    }
  }

  @Override
  public synchronized void prepareFleet(int workerCount, StreamsTuning tuning) throws IOException {
    processes.stopStages();
    launchedWorkerCount = 0;
    this.tuning = tuning;
    if (scoringStage == JobStage.SCORE) {
      processes.launchStage(JobStage.SCATTER, ORDERING_PARTITION_COUNT, tuning);
      processes.launchStage(JobStage.GATHER, ORDERING_PARTITION_COUNT, tuning);
    }
    growFleet(workerCount);
  }

  @Override
  public int countActiveWorkers() throws IOException, InterruptedException {
    processes.requireAllAlive();
    List<String> groupIds = List.of(scoringStage.name());
    try {
      return Math.toIntExact(
          classicProtocol
              ? admin.describeConsumerGroups(groupIds).all().get().values().stream()
                  .flatMap(group -> group.members().stream())
                  .filter(member -> !member.assignment().topicPartitions().isEmpty())
                  .count()
              : admin.describeStreamsGroups(groupIds).all().get().values().stream()
                  .flatMap(group -> group.members().stream())
                  .filter(member -> !member.assignment().activeTasks().isEmpty())
                  .count());
    } catch (ExecutionException e) {
      if (e.getCause() instanceof GroupIdNotFoundException) {
        return 0;
      }
      throw new IOException("cannot describe group " + scoringStage + ": " + e.getCause(), e);
    }
  }

  @Override
  public void close() {
    resources.close();
  }

  private void createTopic(String name, int partitionCount)
      throws IOException, InterruptedException {
    try {
      // A broker that registers after the creation would lead none of the partitions.
      while (admin.describeCluster().nodes().get().size() < ClusterConfig.REPLICA_COUNT) {
        processes.requireAllAlive();
        Thread.sleep(TrialRunner.POLL_INTERVAL_MS);
      }
      admin
          .createTopics(
              List.of(new NewTopic(name, partitionCount, (short) ClusterConfig.REPLICA_COUNT)))
          .all()
          .get();
    } catch (ExecutionException e) {
      processes.requireAllAlive();
      throw new IOException("cannot create topic " + name + ": " + e.getCause(), e);
    }
  }
}
