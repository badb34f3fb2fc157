package dev.headstart.benchmarks.kafka;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashMap;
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
