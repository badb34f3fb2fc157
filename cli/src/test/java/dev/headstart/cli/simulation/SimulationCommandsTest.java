package dev.headstart.cli.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.headstart.cli.Main;
import dev.headstart.core.Json;
import dev.headstart.core.config.ConfigLoader;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.workload.generator.Scenario;
import dev.headstart.workload.trace.GroundTruthFile;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Execution(ExecutionMode.CONCURRENT)
class SimulationCommandsTest {
  @TempDir Path directory;
  private final StringWriter errors = new StringWriter();

  /** Runs a command line in which {@code ~} stands for the temporary directory. */
  private int runCommand(String line) {
    String[] arguments =
        Stream.of(line.split(" "))
            .map(word -> word.replace("~", directory.toString()))
            .toArray(String[]::new);
    return Main.createCommandLine().setErr(new PrintWriter(errors, true)).execute(arguments);
  }

  private JsonNode readJson(String name) throws IOException {
    return Json.MAPPER.readTree(directory.resolve(name).toFile());
  }

  @Test
  void missedContractWritesTheReportAndExitsWithOneUntilTuned() throws IOException {
    assertThat(runCommand("generate demo --seed 2 --output ~/demo.jsonl.gz")).isZero();
    assertThat(runCommand("simulate ~/demo.jsonl.gz --policy HPA --report ~/new/hpa.json")).isOne();
    assertThat(readJson("new/hpa.json").get("contract_held").asBoolean()).isFalse();
    assertThat(readJson("new/hpa.json").get("timeline")).hasSize(170);
    assertThat(directory.resolve("new/hpa.html")).isNotEmptyFile();

    assertThat(runCommand("simulate ~/demo.jsonl.gz --policy hpa --tune --report ~/tuned.json"))
        .isZero();
    String values = readJson("tuned.json").at("/parameters/policy_parameters").asText();
    assertThat(
            runCommand(
                "simulate ~/demo.jsonl.gz --policy hpa --report ~/again.json --param " + values))
        .isZero();
    assertThat(readJson("again.json")).isEqualTo(readJson("tuned.json"));
  }

  @Test
  void replacesItsOwnEarlierOutput() {
    for (int run = 0; run < 2; run++) {
      assertThat(runCommand("generate demo --output ~/demo.jsonl.gz --seed " + run)).isZero();
      assertThat(
              runCommand(
                  "generate recorded --from ~/demo.jsonl.gz --output ~/scaled%d.gz".formatted(run)))
          .isZero();
      assertThat(runCommand("simulate ~/demo.jsonl.gz --policy static --report ~/report.json"))
          .isZero();
    }
    assertThat(runCommand("generate recorded --from ~/demo.jsonl.gz --output ~/scaled1.gz"))
        .isZero();
  }

  @Test
  @Tag("long")
  void calibrateWritesAConfigurationThatHoldsAndKeepsTheGivenSettings() throws IOException {
    runCommand("generate unwarned --output ~/night.jsonl");
    Files.delete(directory.resolve("night.truth.json"));
    String settings =
        """
        cluster:
          brokers:
            - {id: 1, host: a.example, port: 7400}
            - {id: 2, host: b.example, port: 7400}
            - {id: 3, host: c.example, port: 7400}
        warm_pool: {tiers: [{name: frozen, kind: frozen, resume: 8s, price: 0.2}]}
        autoscaler: {signals: {keywords: [tor, "no", 进球]}}
        """;
    Path given = Files.writeString(directory.resolve("given.yaml"), settings);
    assertThat(runCommand("simulate ~/night.jsonl --config ~/given.yaml")).isOne();
    String command = "calibrate ~/night.jsonl --config ~/given.yaml --output ";
    assertThat(runCommand(command + "~/given.yaml")).isEqualTo(2);
    assertThat(runCommand(command + "~/night.jsonl")).isEqualTo(2);
    assertThat(runCommand(command + "~/new/fitted.yaml")).isZero();
    assertThat(runCommand("simulate ~/night.jsonl --config ~/new/fitted.yaml")).isZero();

    HeadstartConfig fitted =
        ConfigLoader.loadFile(directory.resolve("new/fitted.yaml"), HeadstartConfig.DEFAULTS);
    assertThat(fitted.autoscaler().signals().keywords()).containsExactly("tor", "no", "进球");
    assertThat(fitted)
        .usingRecursiveComparison()
        .ignoringFields("autoscaler")
        .isEqualTo(ConfigLoader.loadFile(given, HeadstartConfig.DEFAULTS));
  }

  @Test
  @Tag("long")
  void compareRunsEachRivalThreeWays() throws IOException {
    runCommand("generate hot-key --output ~/trace.jsonl");
    assertThat(runCommand("compare ~/trace.jsonl --threads 2 --report ~/comparison.json")).isZero();
    assertThat(readJson("comparison.json").get("rows"))
        .hasSize(28)
        .filteredOn(row -> row.get("setup").asText().startsWith("tuned"))
        .hasSize(18)
        .allMatch(row -> row.get("contract_held").asBoolean());
  }

  @Test
  void evaluateExitsWithTheVerdictOfTheConfiguredPolicy() {
    assertThat(
            runCommand(
                "evaluate demo --seeds 1-2 --rivals static --variant autoscaler.policy=feedback"))
        .isZero();
    assertThat(runCommand("evaluate demo --seeds 1 --set autoscaler.policy=feedback")).isOne();
  }

  @Test
  void variantAcceptsListValuesBesideOtherSettings() {
    assertThat(
            runCommand(
                "evaluate steady --seeds 1 --variant autoscaler.resume=5s,"
                    + "autoscaler.signals.warning_events=[goal,penalty],prices.warm=0.2"))
        .isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "generate nothing --output ~/x.jsonl, reference-night",
    "generate recorded --output ~/x.jsonl, --from",
    "generate recorded --from ~/trace.json --output ~/trace.json, it is the input file",
    "calibrate --output ~/trace.json ~/other.jsonl, it exists and is not",
    "generate demo --output ~/trace.json, it exists and is not",
    "generate recorded --from ~/other.jsonl --output ~/trace.json, it exists and is not",
    "simulate --report ~/trace.json ~/other.jsonl, it exists and is not",
    "simulate ~/other.jsonl --report ~/notes.json, notes.html: it exists and is not",
    "generate demo --output ~/notes.jsonl, notes.truth.json: it exists and is not",
    "compare --report ~/trace.json ~/other.jsonl, it exists and is not",
    "merge-replay --report ~/trace.json ~/part.gz, it exists and is not",
    "replay ~/other.jsonl --url http://127.0.0.1:0 --part 0/2 --start-at 1 --measurements ~/trace.json, it exists and is not",
    "simulate ~/missing.jsonl, does not exist",
    "simulate ~/trace.json --report ~/trace.json, it is the input file",
    "simulate ~/trace.json --report ~, it is a directory",
    "simulate ~/trace.json --report ~/report.html, must be a .json file",
    "simulate ~/trace.json --report ~/trace.json/report.json, trace.json is not a directory",
    "simulate ~/trace.json --scale 0, scale must be above 0",
    "simulate ~/trace.json --policy vpa, knative",
    "simulate ~/trace.json --policy hpa --param period_s=-1, period_s must be above 0",
    "backtest ~/trace.json ~/trace.json, needs 2 to 100 different nights",
    "backtest demo --seeds 1-4 --training-seeds 4-5, must not overlap",
    "evaluate demo --seeds 3-1, --seeds"
  })
  void inputErrorExitsWithTwoAndKeepsTheTrace(String line, String expectedMessage)
      throws IOException {
    String content = "{\"time_ms\": 0, \"match\": \"m1\", \"text\": \"\"}";
    Path trace = Files.writeString(directory.resolve("trace.json"), content);
    for (String name : List.of("other.jsonl", "notes.html", "notes.truth.json")) {
      Files.writeString(directory.resolve(name), content);
    }
    assertThat(runCommand(line)).isEqualTo(2);
    assertThat(errors.toString()).contains(expectedMessage);
    assertThat(trace).hasContent(content);
  }

  @ParameterizedTest
  @CsvSource({
    "night.jsonl, demo",
    "night.jsonl, recorded --from ~/source.jsonl",
    "night.jsonl.gz, demo",
    "night.jsonl.gz, recorded --from ~/source.jsonl"
  })
  void generateKeepsARecordingThatIsOlderThanAGroundTruthOfItsStem(
      String generatedName, String scenario) throws IOException {
    writeRecording("source.jsonl");
    assertThat(runCommand("generate demo --output ~/" + generatedName)).isZero();
    Path recording = writeRecording("night.jsonl.gz");
    Files.setLastModifiedTime(recording, FileTime.fromMillis(0));
    byte[] expected = Files.readAllBytes(recording);

    assertThat(runCommand("generate " + scenario + " --output ~/night.jsonl.gz")).isEqualTo(2);
    assertThat(recording).hasBinaryContent(expected);
  }

  @Test
  void generateKeepsTheGroundTruthOfAnotherTraceWithTheSameStem() {
    assertThat(runCommand("generate demo --output ~/night.jsonl")).isZero();

    assertThat(runCommand("generate recorded --from ~/night.jsonl --output ~/night.jsonl.gz"))
        .isEqualTo(2);
    assertThat(directory.resolve("night.truth.json")).exists();
  }

  @Test
  void version1GroundTruthIsReadButPermitsOnlyAnIdenticalTrace() throws IOException {
    assertThat(runCommand("generate demo --output ~/night.jsonl.gz")).isZero();
    ObjectNode truth = (ObjectNode) readJson("night.truth.json");
    truth.put("headstart_truth_version", 1).remove("trace_sha256");
    Json.MAPPER.writeValue(directory.resolve("night.truth.json").toFile(), truth);

    assertThat(
            GroundTruthFile.readBeside(directory.resolve("night.jsonl.gz")).orElseThrow().bursts())
        .isEqualTo(Scenario.DEMO.createPlan(1).getTruth().bursts());
    assertThat(runCommand("generate demo --output ~/night.jsonl.gz --seed 2")).isEqualTo(2);
    assertThat(runCommand("generate demo --output ~/night.jsonl.gz")).isZero();
  }

  @Test
  void simulateIgnoresTheGroundTruthOfAReplacedTrace() throws IOException {
    runCommand("generate unwarned --output ~/night.jsonl.gz");
    writeRecording("night.jsonl.gz");

    assertThat(runCommand("simulate ~/night.jsonl.gz")).as("exit status of a miss").isOne();
  }

  /** Writes 40,000 messages/s, with an unwarned 300,000/s from 70 s to 80 s. */
  private Path writeRecording(String name) throws IOException {
    Path file = directory.resolve(name);
    try (TraceWriter writer = TraceWriter.create(file)) {
      for (int second = 0; second < 200; second++) {
        double weight = second >= 70 && second < 80 ? 300_000 : 40_000;
        writer.writeLine(new MessageLine(1000L * second, "final", "", "corner", weight));
      }
    }
    return file;
  }
}
