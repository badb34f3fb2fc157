package dev.headstart.benchmarks.kafka;

import static java.util.stream.Collectors.joining;

import dev.headstart.cli.local.LoopbackPorts;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.io.JdkExecutables;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The JVMs of three KRaft brokers on loopback and of the job's stages. One thread launches at a
 * time.
 */
final class KafkaProcesses implements AutoCloseable {
  private static final List<String> BROKER_JVM_OPTIONS =
      List.of("-Xms2560m", "-Xmx2560m", "-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20");
  private static final List<String> WORKER_JVM_OPTIONS =
      List.of("-Xms256m", "-Xmx512m", "-Xmn32m", "-XX:+UseSerialGC", "-XX:ActiveProcessorCount=1");

  private final List<BrokerAddress> brokers =
      ClusterConfig.createLoopbackBrokers(
          LoopbackPorts.findFirstPort(ClusterConfig.REPLICA_COUNT), ClusterConfig.REPLICA_COUNT);
  private final List<Process> processes = new CopyOnWriteArrayList<>();
  private final List<ProcessBuilder> builders = new ArrayList<>();
  private final KafkaOptions options;
  private final Path dataDirectory;
  private final Path logDirectory;

  KafkaProcesses(KafkaOptions options, Path dataDirectory, Path logDirectory) throws IOException {
    this.options = options;
    this.dataDirectory = dataDirectory;
    this.logDirectory = Files.createDirectories(logDirectory);
  }

  String getBootstrapServers() {
    return brokers.stream()
        .map(broker -> broker.host() + ":" + broker.port())
        .collect(joining(","));
  }

  List<Process> listBrokers() {
    return List.copyOf(processes).subList(0, brokers.size());
  }

  void launchBrokers() throws IOException {
    String voters =
        brokers.stream()
            .map(broker -> brokers.indexOf(broker) + "@" + formatControllerAddress(broker))
            .collect(joining(","));
    for (BrokerAddress broker : brokers) {
      Properties properties = options.loadBrokerProperties();
      properties.setProperty("node.id", String.valueOf(brokers.indexOf(broker)));
      properties.setProperty("controller.quorum.voters", voters);
      properties.setProperty(
          "listeners",
          "PLAINTEXT://"
              + broker.host()
              + ":"
              + broker.port()
              + ",CONTROLLER://"
              + formatControllerAddress(broker));
      launchProcess(KafkaNodeMain.BROKER_ROLE, BROKER_JVM_OPTIONS, properties, "log.dirs");
    }
  }

  void launchStage(JobStage stage, int threadCount, StreamsTuning tuning) throws IOException {
    Properties properties = options.loadStreamsProperties();
    properties.setProperty("application.id", stage.name());
    properties.setProperty("bootstrap.servers", getBootstrapServers());
    properties.setProperty("num.stream.threads", String.valueOf(threadCount));
    properties.setProperty("commit.interval.ms", String.valueOf(tuning.commitIntervalMs()));
    if (stage == JobStage.SCATTER || stage == JobStage.GATHER) {
      // These stages take microseconds per record, so they keep the larger default.
      properties.remove("main.consumer.max.poll.records");
      launchProcess(stage.name(), BROKER_JVM_OPTIONS, properties, "state.dir");
    } else {
      List<String> jvmOptions = new ArrayList<>(WORKER_JVM_OPTIONS);
      jvmOptions.add("-XX:TieredStopAtLevel=" + (tuning.c1Only() ? 1 : 4));
      launchProcess(stage.name(), jvmOptions, properties, "state.dir");
    }
  }

  /** Closes every Kafka Streams process, which leaves its group. */
  void stopStages() throws IOException {
    List<Process> stages = processes.subList(brokers.size(), processes.size());
    for (Process process : stages) {
      process.getOutputStream().close();
    }
    stages.forEach(process -> process.onExit().join());
    stages.clear();
    builders.subList(brokers.size(), builders.size()).clear();
  }

  void killBroker(int index) {
    processes.get(index).destroyForcibly().onExit().join();
  }

  void restartBroker(int index) throws IOException {
    processes.set(index, builders.get(index).start());
  }

  void requireAllAlive() throws IOException {
    if (!processes.stream().allMatch(Process::isAlive)) {
      throw new IOException("a Kafka process exited; see the logs in " + logDirectory);
    }
  }

  @Override
  public void close() {
    processes.forEach(Process::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
  }

  private static String formatControllerAddress(BrokerAddress broker) {
    return broker.host() + ":" + broker.getRaftPort();
  }

  private void launchProcess(
      String role, List<String> jvmOptions, Properties properties, String directoryProperty)
      throws IOException {
    String name = "kafka-" + role.toLowerCase(Locale.ROOT) + "-" + processes.size();
    properties.setProperty(directoryProperty, dataDirectory.resolve(name).toString());
    Path propertiesFile = dataDirectory.resolve(name + ".properties");
    try (OutputStream output = Files.newOutputStream(propertiesFile)) {
      properties.store(output, null);
    }
    List<String> command = new ArrayList<>();
    command.add(JdkExecutables.resolvePath("java"));
    command.addAll(jvmOptions);
    // The metaspace threshold avoids full collections while classes load.
    command.addAll(
        List.of(
            "-XX:MetaspaceSize=96m", "-XX:+PerfDisableSharedMem", "-XX:+ExitOnOutOfMemoryError"));
    command.addAll(List.of(KafkaNodeMain.class.getName(), role, propertiesFile.toString()));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(logDirectory.resolve(name + ".log").toFile()));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builders.add(builder);
    processes.add(builder.start());
  }
}
