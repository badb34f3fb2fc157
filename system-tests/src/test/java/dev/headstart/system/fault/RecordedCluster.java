package dev.headstart.system.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.cli.credentials.CredentialsGenerator;
import dev.headstart.cli.local.NodeProcess;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.system.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** A {@link TestCluster} under the recorder's load. Its waits count messages, not seconds. */
final class RecordedCluster implements AutoCloseable {
  static final int BASELINE_RATE = 500;
  static final Set<Feature> ALL_FEATURES = Set.of(Feature.values());
  private static final int PRODUCER_COUNT = 4;
  private static final String CLASS_PATH_PROPERTY = "java.class.path";
  private static final String ORIGINAL_CLASS_PATH = System.getProperty(CLASS_PATH_PROPERTY);

  private final String name;
  private final TestCluster cluster;
  private final LoadRecorder recorder;

  RecordedCluster(String name, HeadstartConfig config, ClassOverride... overrides)
      throws Exception {
    this(name, config, ClusterConfig.REPLICA_COUNT, overrides);
  }

  RecordedCluster(String name, HeadstartConfig config, int brokerCount, ClassOverride... overrides)
      throws Exception {
    this(name, config, brokerCount, /* zoneCount= */ 0, overrides);
  }

  RecordedCluster(
      String name,
      HeadstartConfig config,
      int brokerCount,
      int zoneCount,
      ClassOverride... overrides)
      throws Exception {
    this(name, config, brokerCount, zoneCount, Set.of(), overrides);
  }

  /** {@code config} may come from {@link #addCredentials}. */
  RecordedCluster(
      String name,
      HeadstartConfig config,
      int brokerCount,
      int zoneCount,
      Set<Feature> features,
      ClassOverride... overrides)
      throws Exception {
    this.name = name;
    overrideClasses(overrides);
    cluster =
        TestCluster.start(
            TestCluster.createDirectory(name),
            configureFeatures(config, features),
            brokerCount,
            zoneCount);
    recorder =
        new LoadRecorder(
            new RecorderOptions(
                cluster.getNodes().getUrls(),
                config.cluster().shards(),
                PRODUCER_COUNT,
                BASELINE_RATE,
                features,
                config.security().credentialsDirectory().map(Path::getParent)),
            /* backup= */ null);
  }

  /** Returns {@code config} with TLS, and with tokens for the operator and each tenant. */
  static HeadstartConfig addCredentials(HeadstartConfig config, Path directory) throws Exception {
    CredentialsGenerator generator = new CredentialsGenerator(directory);
    generator.generateCredentials(List.of("127.0.0.1"));
    for (RecordedTenant tenant : RecordedTenant.CONFINED) {
      generator.addToken("admin", tenant.getName(), tenant.getName(), List.of());
    }
    return config.with("security.credentials_directory", directory.resolve("broker").toString());
  }

  /** Applies {@code overrides}, and no others, to the nodes that start from now on. */
  static void overrideClasses(ClassOverride... overrides) throws Exception {
    Path classDirectory =
        Files.createTempDirectory(Path.of("target"), "overrides-").toAbsolutePath();
    ClassOverride.writeClasses(List.of(overrides), classDirectory);
    // Nodes inherit this property whenever they start. This JVM's own classes do not change.
    System.setProperty(
        CLASS_PATH_PROPERTY, classDirectory + File.pathSeparator + ORIGINAL_CLASS_PATH);
  }

  static void sendSignal(String signal, long pid) throws Exception {
    assertThat(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid).start().waitFor())
        .isZero();
  }

  TestCluster getCluster() {
    return cluster;
  }

  LoadRecorder getRecorder() {
    return recorder;
  }

  NodeProcess getAgent() {
    return cluster.getNodes().getAgent();
  }

  /** Waits until batches that are created after this call have been acknowledged. */
  void waitForAcknowledgements() throws Exception {
    waitForNewBatches(
        "new batches are acknowledged", batch -> batch.getOutcome().wasAcknowledged());
  }

  /** Waits until batches that are created after this call have been read. */
  void waitForOutput() throws Exception {
    waitForNewBatches("new batches are scored", Batch::isDelivered);
  }

  /** Kills the controller, and waits until the agent has accepted its successor. */
  void killController() throws Exception {
    var controller =
        cluster
            .waitForStatus("a controller exists", status -> status.controller() != null)
            .controller();
    cluster.getBroker(controller.brokerId()).kill();
    TestCluster.waitUntil(
        "the agent accepts a higher epoch", () -> checkAgent().epoch() > controller.epoch());
  }

  AgentHistoryChecker.Result checkAgent() throws IOException {
    return AgentHistoryChecker.checkDirectory(getAgent().getDataDirectory());
  }

  /** Starts every stopped node, ends the load, prints the timing, and returns the violations. */
  Map<Promise, Violations.Summary> collectViolations() throws Exception {
    cluster.startStoppedNodes();
    waitForOutput();
    Window window = new Window(name, Target.SAFETY, 0, recorder.getClock().getNowMs());
    History history = recorder.finishRecording(Long.MAX_VALUE, TestCluster.TIMEOUT);
    HistoryReport.printReport(
        history, List.of(window), cluster.getNodes().getConfig().admission().ceiling().perSecond());
    AgentHistoryChecker.Result agentResult = checkAgent();
    System.out.println(agentResult);
    assertThat(history.comparedRecordCount()).isPositive();
    assertThat(agentResult.launchCount()).isPositive();
    Map<Promise, Violations.Summary> violations =
        new HashMap<>(HistoryChecker.checkHistory(history));
    violations.putAll(agentResult.violations());
    return violations;
  }

  /**
   * Restores {@code backup} after {@link #collectViolations}, and returns the copy's violations.
   */
  Map<Promise, Violations.Summary> collectRestoreViolations(RecordedBackup backup)
      throws Exception {
    close(); // Frees the cores, and ends the class overrides.
    History history = backup.recordRestore(cluster.getNodes().getConfig(), TestCluster.TIMEOUT);
    HistoryReport.printReport(history, List.of(), 0);
    assertThat(history.comparedRecordCount()).isPositive();
    return HistoryChecker.checkHistory(history);
  }

  @Override
  public void close() throws IOException {
    recorder.close();
    cluster.close();
    System.setProperty(CLASS_PATH_PROPERTY, ORIGINAL_CLASS_PATH);
  }

  private static HeadstartConfig configureFeatures(HeadstartConfig config, Set<Feature> features) {
    HeadstartConfig result = config;
    if (features.contains(Feature.TAGS)) {
      result = result.with("series.tags", "[team, seat]");
    }
    if (features.contains(Feature.TENANTS)) {
      result = result.with("tenants", "{first: {match_prefix: m1}, second: {match_prefix: m2}}");
    }
    return features.contains(Feature.CORRECTIONS) ? result.with("worker.scorer", "faulty") : result;
  }

  private void waitForNewBatches(String description, Predicate<Batch> condition) throws Exception {
    long startMs = recorder.getClock().getNowMs();
    TestCluster.waitUntil(
        description,
        () ->
            recorder.getSchedule().getBatchesBySequence().values().stream()
                    .filter(batch -> batch.getCreatedMs() > startMs && condition.test(batch))
                    .count()
                >= 5 * PRODUCER_COUNT);
  }
}
