package dev.headstart.core.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigLoaderTest {
  @TempDir Path directory;

  @Test
  void refusesANumberThatOverflows() {
    Map.of("prices.hot", "1e400", "admission.ceiling", "9".repeat(400) + "/s")
        .forEach(
            (key, value) ->
                assertThatThrownBy(
                        () -> ConfigLoader.applyOverride(HeadstartConfig.DEFAULTS, key, value))
                    .isInstanceOf(InvalidInputException.class)
                    .hasMessageContainingAll(key, "out of range"));
  }

  @Test
  void validatesOnlyTheResultOfAFileAndItsOverrides(@TempDir Path root) throws IOException {
    Path file = Files.writeString(root.resolve("leads.yaml"), "autoscaler: {min_lead: 100s}");

    assertThat(
            ConfigLoader.loadFile(
                    file, Map.of("autoscaler.max_lead", "200s"), HeadstartConfig.DEFAULTS)
                .autoscaler()
                .minLead())
        .hasSeconds(100);
    assertThatThrownBy(
            () ->
                ConfigLoader.loadFile(
                    file, Map.of("autoscaler.max_lead", "95s"), HeadstartConfig.DEFAULTS))
        .hasMessageStartingWith("--set: autoscaler.max_lead");
    assertThatThrownBy(
            () ->
                ConfigLoader.loadFile(
                    file, Map.of("cluster.shards", "4"), HeadstartConfig.DEFAULTS))
        .hasMessageStartingWith(file + ": line 1: autoscaler.max_lead");
  }

  @Test
  void readsByteOrderMarkCrlfAndBlankLines() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("a.yaml"),
            "\uFEFFcluster:\r\n\r\n  shards: 6\r\nsecurity:\r\n  trusted_network: TRUE\r\nnode:\r\n");
    assertThat(ConfigLoader.loadFile(file, HeadstartConfig.DEFAULTS))
        .isEqualTo(
            HeadstartConfig.DEFAULTS
                .with("cluster.shards", "6")
                .with("security.trusted_network", "true"))
        .isNotEqualTo(HeadstartConfig.DEFAULTS);
  }

  @Test
  void namesInvalidEncoding() throws IOException {
    Path file = Files.writeString(directory.resolve("a.yaml"), "# caf\u00e9 cluster\n", ISO_8859_1);
    assertThatThrownBy(() -> ConfigLoader.loadFile(file, HeadstartConfig.DEFAULTS))
        .hasMessage(file + ": the file is not valid UTF-8");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      cluster:~  shard: 3 | line 2: unknown key 'cluster.shard'
      autoscaler:~  hedge_after_burst: true | line 2: autoscaler.hedge_after_burst was removed; delete it
      node:~cluster:~  shards: 0 | line 3: cluster.shards must be between 1 and 16, found 0
      cluster:~  shards: many | line 2: cluster.shards: expected a whole number, found 'many'
      cluster:~  shards: 2~  shards: 3 | line 3: duplicate key 'shards'
      cluster:~  brokers:~  - {id: 0, host: a} | line 3: cluster.brokers.port is required
      warm_pool:~  tiers:~  - {name: a, kind: frozen, resume: 1s} | line 3: warm_pool.tiers.price is required
      warm_pool:~  tiers: [&a {name: a, kind: frozen, resume: 1s, price: 0}, *a] | line 2: warm_pool.tiers must have unique names
      cluster:~\tshards: 2 | line 2: invalid YAML
      """)
  void namesLineOfError(String yaml, String expectedMessage) {
    assertThatThrownBy(
            () -> ConfigLoader.parseYaml(yaml.replace('~', '\n'), HeadstartConfig.DEFAULTS))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageStartingWith(expectedMessage);
  }

  @Test
  void listsConfiguredTiersByResumeDelay() {
    HeadstartConfig config =
        HeadstartConfig.DEFAULTS.with(
            "warm_pool.tiers",
            "[{name: disk, kind: stopped, resume: 36s, price: 1%, min_billing: 1m},"
                + " {name: memory, kind: frozen, resume: 1s, price: 35%}]");
    assertThat(config.listWarmTiers())
        .extracting(WarmTier::minBilling)
        .containsExactly(Duration.ZERO, Duration.ofMinutes(1));
    assertThat(ConfigLoader.parseYaml(ConfigWriter.toYaml(config), HeadstartConfig.DEFAULTS))
        .isEqualTo(config);
  }

  @Test
  void derivesOneTierWithoutTierList() {
    HeadstartConfig config =
        HeadstartConfig.DEFAULTS.with("autoscaler.resume", "5s").with("prices.warm", "0.2");
    assertThat(config.listWarmTiers())
        .singleElement()
        .returns(Duration.ofSeconds(5), WarmTier::resume)
        .returns(0.2, WarmTier::price);
  }

  @Test
  void readsBackWrittenConfiguration() {
    HeadstartConfig config =
        HeadstartConfig.DEFAULTS
            .with("node.machine_id", "null")
            .with("node.data_directory", "/a: #b");
    assertThat(ConfigLoader.parseYaml(ConfigWriter.toYaml(config), HeadstartConfig.DEFAULTS))
        .isEqualTo(config);
  }

  @ParameterizedTest
  @CsvSource({
    "admission.ceiling, 600.000/s, is ambiguous",
    "autoscaler.max_warm_workers, 1.000, is ambiguous",
    "storage.retention, 1M, minutes or months",
    "storage.retention, 1.5M, minutes or months",
    "storage.retention, 1M 2d, minutes or months",
    "storage.retention, '', has no value",
    "node.data_directory, ~/data, not expanded",
    "node.data_directory, $HOME/data, not expanded"
  })
  void rejectsValueThatWouldBeMisread(String key, String value, String expectedMessage) {
    assertThatThrownBy(() -> HeadstartConfig.DEFAULTS.with(key, value))
        .hasMessageContainingAll(key, expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(ints = {7400, 7420, 7440})
  void rejectsBrokersThatShareAPortOfOneHost(int port) {
    String brokers =
        "[{id: 0, host: a, port: 7400}, {id: 1, host: b, port: 7420}, {id: 2, host: a, port: %d}]";

    assertThatThrownBy(
            () -> HeadstartConfig.DEFAULTS.with("cluster.brokers", brokers.formatted(port)))
        .hasMessageContaining("distinct addresses");
  }

  @ParameterizedTest
  @ValueSource(strings = {"autoscaler.cold_start", "autoscaler.resume", "agent.cold_start_delay"})
  void rejectsDelayBeyondTheTwoMinuteRule(String key) {
    assertThatThrownBy(() -> HeadstartConfig.DEFAULTS.with(key, "116s"))
        .hasMessageContainingAll(key, "two-minute rule");
  }

  @Test
  void rejectsTierBeyondTheTwoMinuteRule() {
    assertThatThrownBy(
            () ->
                HeadstartConfig.DEFAULTS.with(
                    "warm_pool.tiers", "[{name: a, kind: stopped, resume: 2m, price: 0}]"))
        .hasMessageContainingAll("warm_pool.tiers", "two-minute rule");
  }

  @Test
  void namesNoBreakSpace() throws IOException {
    Path file = Files.writeString(directory.resolve("a.yaml"), "cluster:\n  shards:\u00A06\n");
    assertThatThrownBy(() -> ConfigLoader.loadFile(file, HeadstartConfig.DEFAULTS))
        .hasMessageContaining("line 2 has a no-break space");
  }

  @Test
  void parsesUnits() {
    assertThat(Units.parseDuration("1h 30m")).isEqualTo(Duration.ofMinutes(90));
    assertThat(Units.parseDuration("0.25 S")).isEqualTo(Duration.ofMillis(250));
    assertThat(Units.parseRate("600,000/s"))
        .isEqualTo(Units.parseRate("600k/s"))
        .isEqualTo(new Rate(600_000));
    assertThat(Units.parseByteSize("1.5GiB").bytes()).isEqualTo(3L << 29);
  }

  @ParameterizedTest
  @ValueSource(strings = {"10", "-1s", "1,5s", "soon", " "})
  void rejectsAmbiguousDuration(String text) {
    assertThatThrownBy(() -> Units.parseDuration(text)).hasMessageContaining("expected a duration");
  }
}
