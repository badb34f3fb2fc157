package dev.headstart.benchmarks.kafka;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import picocli.CommandLine.Option;

/** Kafka's tuned properties, with the user's overrides. */
final class KafkaOptions {
  @Option(
      names = "--broker-set",
      paramLabel = "KEY=VALUE",
      description = "Overrides a Kafka broker property.")
  Map<String, String> brokerOverrides = new LinkedHashMap<>();

  @Option(
      names = "--streams-set",
      paramLabel = "KEY=VALUE",
      description = "Overrides a Kafka Streams property.")
  Map<String, String> streamsOverrides = new LinkedHashMap<>();

  @Option(
      names = "--rate-commit-ms",
      paramLabel = "N",
      description =
          "Kafka's commit interval in the cases even and hot; kafka_scatter commits three times per message and uses half of it (default: ${DEFAULT-VALUE}).")
  int rateCommitMs = 500;

  @Option(
      names = "--latency-commit-ms",
      paramLabel = "N",
      split = ",",
      defaultValue = "50,25",
      description =
          "Kafka's commit intervals in the case latency, one trial each; growth uses the first (default: ${DEFAULT-VALUE}).")
  List<Integer> latencyCommitsMs = new ArrayList<>();

  Properties loadBrokerProperties() throws IOException {
    return loadProperties("broker.properties", brokerOverrides);
  }

  Properties loadStreamsProperties() throws IOException {
    return loadProperties("streams.properties", streamsOverrides);
  }

  private static Properties loadProperties(String resource, Map<String, String> overrides)
      throws IOException {
    Properties properties = new Properties();
    try (InputStream input = requireNonNull(KafkaOptions.class.getResourceAsStream(resource))) {
      properties.load(input);
    }
    properties.putAll(overrides);
    return properties;
  }
}
