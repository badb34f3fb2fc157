package dev.headstart.system.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.client.HeadstartClient;
import dev.headstart.core.Json;
import dev.headstart.system.ExternalPrograms;
import dev.headstart.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the queries of deploy/grafana/headstart.json. Grafana itself does not run. */
@Tag("long")
class GrafanaDashboardTest {
  @Test
  void everyMetricAndLabelExists() throws Exception {
    try (TestCluster cluster = TestCluster.start("grafana", TestCluster.createPacedConfig());
        HeadstartClient client = cluster.connectClient()) {
      List<String> samples = new String(client.getJson("/metrics"), UTF_8).lines().toList();
      for (String query : readQueries()) {
        List<String> labels =
            Stream.concat(
                    findGroups("by \\(([^)]+)\\)", query)
                        .flatMap(Pattern.compile(", ")::splitAsStream),
                    findGroups(",(\\w+=\"\\w+\")", query))
                .toList();
        List<String> names = findGroups("(headstart_\\w+)", query).toList();
        List<String> querySamples =
            samples.stream().filter(sample -> names.contains(sample.split("[{ ]", 2)[0])).toList();
        assertThat(querySamples)
            .as(query)
            .extracting(sample -> sample.split("[{ ]", 2)[0])
            .hasSameElementsAs(names);
        assertThat(labels)
            .as(query)
            .allMatch(
                label ->
                    querySamples.stream()
                        .anyMatch(sample -> sample.matches(".*[{,]" + label + "[=,}].*")));
      }
    }
  }

  @Test
  void everyQueryIsValidPromQl(@TempDir Path directory) throws IOException {
    ExternalPrograms.requireInstalled("promtool");
    List<Map<String, String>> rules =
        readQueries().stream()
            .map(query -> Map.of("record", "panel", "expr", query.replaceAll("\\$__\\w+", "1m")))
            .toList();
    Files.write(
        directory.resolve("rules.yaml"),
        Json.encode(Map.of("groups", List.of(Map.of("name", "grafana", "rules", rules)))));
    try (ExternalPrograms programs = new ExternalPrograms(directory)) {
      assertThat(
              programs
                  .runCommand(
                      Map.of(), List.of("promtool", "check", "rules", "--lint=none", "rules.yaml"))
                  .requireOutput())
          .contains(rules.size() + " rules found");
    }
  }

  private static List<String> readQueries() throws IOException {
    List<String> queries =
        Json.MAPPER
            .readTree(Path.of("../deploy/grafana/headstart.json").toFile())
            .findValuesAsText("expr");
    assertThat(queries).isNotEmpty();
    return queries;
  }

  private static Stream<String> findGroups(String pattern, String text) {
    return Pattern.compile(pattern).matcher(text).results().map(result -> result.group(1));
  }
}
