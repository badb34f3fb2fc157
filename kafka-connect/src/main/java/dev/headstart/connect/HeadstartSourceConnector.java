package dev.headstart.connect;

import dev.headstart.client.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.source.ConnectorTransactionBoundaries;
import org.apache.kafka.connect.source.ExactlyOnceSupport;
import org.apache.kafka.connect.source.SourceConnector;

/** Writes Headstart's scored records, corrections and series to Kafka topics; see docs/kafka.md. */
public final class HeadstartSourceConnector extends SourceConnector {
  static final String SCORES_TOPIC = "headstart.scores.topic";
  static final String CORRECTIONS_TOPIC = "headstart.corrections.topic";
  static final String SERIES_TOPIC = "headstart.series.topic";
  static final String SERIES_BY_PLAYER = "headstart.series.by.player";
  static final String SERIES_BY_TAG = "headstart.series.by.tag";
  static final String START_POSITION = "headstart.from";
  static final String AUDIT = "headstart.audit";
  static final String AUDIT_CONSUMER_PREFIX = "headstart.audit.consumer.";
  static final String AUDIT_SERVERS = AUDIT_CONSUMER_PREFIX + "bootstrap.servers";
  static final String TASK_INDEX = "headstart.task.index";
  static final String TASK_COUNT = "headstart.task.count";

  /** Connect restarts the tasks only if their configuration changes. */
  private static final String TASK_RESTART_ID = "headstart.task.restart.id";

  static final ConfigDef SETTINGS =
      ClusterConnection.defineSettings()
          .define(
              SCORES_TOPIC,
              ConfigDef.Type.STRING,
              null,
              Importance.HIGH,
              "The topic of the scored records.")
          .define(
              CORRECTIONS_TOPIC,
              ConfigDef.Type.STRING,
              null,
              Importance.HIGH,
              "The topic of the later scores of records with \"retrying\": true.")
          .define(
              AUDIT_SERVERS,
              ConfigDef.Type.STRING,
              "",
              Importance.HIGH,
              "The Kafka cluster of the topics, in which the connector repairs transactions that Kafka committed only partly or left open. Required unless headstart.audit is off, because Connect does not tell a task this address. Other client settings take the same prefix.")
          .define(
              AUDIT,
              ConfigDef.Type.STRING,
              "on",
              ConfigDef.ValidString.in("on", "off"),
              Importance.LOW,
              "'off' allows transformations and any transaction.boundary, but a crash of a Kafka broker can then lose or repeat records.")
          .define(
              SERIES_TOPIC,
              ConfigDef.Type.STRING,
              null,
              Importance.HIGH,
              "The topic of every match's one-second rows.")
          .define(
              SERIES_BY_PLAYER,
              ConfigDef.Type.BOOLEAN,
              false,
              Importance.MEDIUM,
              "Whether each player has rows, instead of each match.")
          .define(
              SERIES_BY_TAG,
              ConfigDef.Type.STRING,
              null,
              new ConfigDef.NonEmptyString(),
              Importance.MEDIUM,
              "A tag in the brokers' series.tags, or lang or model, whose values have rows instead of each match.")
          .define(
              START_POSITION,
              ConfigDef.Type.STRING,
              "earliest",
              ConfigDef.ValidString.in("earliest", "latest"),
              Importance.MEDIUM,
              "Where the scores of a shard without a stored offset start. 'latest' needs transaction.boundary=connector.");

  private Map<String, String> properties = Map.of();
  private volatile Runnable monitorStopper = () -> {};
  private volatile String restartId = "";

  @Override
  public void start(Map<String, String> connectorProperties) {
    AbstractConfig settings = new AbstractConfig(SETTINGS, connectorProperties, false);
    if (listTopics(settings).isEmpty()) {
      throw new ConfigException(
          SCORES_TOPIC + ", " + CORRECTIONS_TOPIC + " or " + SERIES_TOPIC + " is required");
    }
    if (settings.getBoolean(SERIES_BY_PLAYER) && settings.getString(SERIES_BY_TAG) != null) {
      throw new ConfigException("set only one of " + SERIES_BY_PLAYER + " and " + SERIES_BY_TAG);
    }
    if (!connectorProperties.containsKey("exactly.once.support")) {
      throw new ConfigException(
          "set exactly.once.support to 'required', or to 'requested' to accept duplicates on workers without exactly.once.source.support");
    }
    checkAuditSettings(settings);
    new ClusterConnection(settings, Role.CONSUME).close();
    properties = connectorProperties;
    if (isAudited(settings)) {
      monitorStopper =
          MonitorThread.startMonitor(
              settings, this::restartTasks, error -> context.raiseError(error));
    }
  }

  @Override
  public ExactlyOnceSupport exactlyOnceSupport(Map<String, String> connectorProperties) {
    return ExactlyOnceSupport.SUPPORTED;
  }

  @Override
  public ConnectorTransactionBoundaries canDefineTransactionBoundaries(
      Map<String, String> connectorProperties) {
    return ConnectorTransactionBoundaries.SUPPORTED;
  }

  @Override
  public Class<? extends Task> taskClass() {
    return HeadstartSourceTask.class;
  }

  @Override
  public List<Map<String, String>> taskConfigs(int maxTasks) {
    return IntStream.range(0, maxTasks)
        .mapToObj(
            index -> {
              Map<String, String> taskProperties = new HashMap<>(properties);
              taskProperties.put(TASK_INDEX, String.valueOf(index));
              taskProperties.put(TASK_COUNT, String.valueOf(maxTasks));
              taskProperties.put(TASK_RESTART_ID, restartId);
              return taskProperties;
            })
        .toList();
  }

  @Override
  public void stop() {
    monitorStopper.run();
  }

  @Override
  public ConfigDef config() {
    return SETTINGS;
  }

  @Override
  public String version() {
    return ClusterConnection.PLUGIN_VERSION;
  }

  static List<String> listTopics(AbstractConfig settings) {
    return Stream.of(SCORES_TOPIC, CORRECTIONS_TOPIC, SERIES_TOPIC)
        .map(settings::getString)
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  static boolean isAudited(AbstractConfig settings) {
    return settings.getString(AUDIT).equals("on");
  }

  static void checkAuditSettings(AbstractConfig settings) {
    if (!isAudited(settings)) {
      return;
    }
    String alternative =
        "; or set "
            + AUDIT
            + "=off, with which a crash of a Kafka broker can lose or repeat records";
    Map<String, Object> originals = settings.originals();
    if (settings.getString(AUDIT_SERVERS).isBlank()) {
      throw new ConfigException("set " + AUDIT_SERVERS + " to Kafka's address" + alternative);
    }
    // A transformation could change a record's topic or header, or drop it.
    if (!"connector".equalsIgnoreCase(String.valueOf(originals.get("transaction.boundary")))
        || !Objects.toString(originals.get("transforms"), "").isBlank()) {
      throw new ConfigException(
          "the audit needs transaction.boundary=connector and no transforms" + alternative);
    }
  }

  private void restartTasks() {
    restartId = UUID.randomUUID().toString();
    context.requestTaskReconfiguration();
  }
}
