package dev.headstart.system.worker;

import static dev.headstart.system.worker.WorkerTestbed.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.headstart.core.Json;
import dev.headstart.core.config.ConfigLoader;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.WarmTier;
import dev.headstart.core.control.TierSettings;
import dev.headstart.core.control.WorkerState;
import dev.headstart.core.control.WorkerTarget;
import dev.headstart.system.ExternalPrograms;
import dev.headstart.worker.provision.CommandProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs examples/ec2 with boto3 against {@link MockEc2}. */
@Tag("long")
class Ec2ExampleTest {
  private static final Path EXAMPLE = Path.of("../examples/ec2").toAbsolutePath();

  @TempDir Path directory;
  private final Map<String, Process> workersByMachineId = new ConcurrentHashMap<>();
  private ExternalPrograms programs;

  @BeforeEach
  void requireBoto3() throws IOException {
    ExternalPrograms.requireInstalled("python3");
    programs = new ExternalPrograms(directory);
    programs.runCommand(Map.of(), List.of("python3", "-c", "import boto3")).requireOutput();
  }

  @AfterEach
  void stopPrograms() {
    if (programs != null) {
      programs.close();
    }
  }

  /** An account's default may expose tags in the metadata, and EC2 then refuses a key with "/". */
  @Test
  void theLaunchTemplateKeepsTagsOutOfTheInstanceMetadata() throws IOException {
    assertThat(
            Json.MAPPER
                .readTree(Path.of("../examples/ec2/launch-template.json").toFile())
                .at("/MetadataOptions/InstanceMetadataTags")
                .asText())
        .isEqualTo("disabled");
  }

  @Test
  void hibernatesStopsAndTerminatesRealWorkers() throws IOException {
    try (MockEc2 ec2 = new MockEc2(this::controlWorkerProcess)) {
      try (WorkerTestbed testbed = new WorkerTestbed(directory, createConfig(ec2))) {
        for (WarmTier.Kind kind : List.of(WarmTier.Kind.HIBERNATED, WarmTier.Kind.STOPPED)) {
          // Without min_age and suspend, the agent's calls come too early and must be repeated.
          testbed.setTier(new TierSettings(kind.name(), kind, 0, 0, 0));
          testbed.sendCommand(1, 0, 2, WorkerTarget.WARM);
          testbed.waitForWorkers(2, WorkerState.WARM);
          assertThat(ec2.countMachines("running")).isZero();
          List<Process> suspended = List.copyOf(workersByMachineId.values());

          testbed.sendCommand(1, 0, 2, WorkerTarget.HOT);
          testbed.waitForWorkers(2, WorkerState.HOT);
          FeedLoad load =
              new FeedLoad(testbed.getNodes().get(1), (offset, scores, models, scoringMs) -> {});
          load.offerTexts(Collections.nCopies(200, "goal"));
          load.waitUntilScored();
          assertThat(suspended)
              .hasSize(2)
              .allMatch(worker -> worker.isAlive() == (kind == WarmTier.Kind.HIBERNATED));
        }
      }
      assertThat(ec2.countMachines("terminated")).isEqualTo(2);
    }
  }

  @Test
  void launchesAFullReserveWithinTheRateLimitsAndTheTwoMinuteRule() throws IOException {
    try (MockEc2 ec2 = new MockEc2((machine, event) -> {})) {
      try (WorkerTestbed testbed = new WorkerTestbed(directory, createConfig(ec2))) {
        long startNs = System.nanoTime();
        testbed.sendCommand(1, 0, 630, WorkerTarget.HOT);
        waitUntil("630 machines run", () -> ec2.countMachines("running") >= 630);
        System.out.printf("Launched in %.1f s%n", (System.nanoTime() - startNs) / 1e9);
        assertThat(ec2.getErrorCodes()).isSubsetOf(Set.of("RequestLimitExceeded"));
        CommandProvider provider =
            new CommandProvider(createConfig(ec2).provisioner(), Optional.empty());
        waitUntil("630 machines are listed", () -> listInstances(provider).size() == 630);
        assertThat(testbed.getReport().workers())
            .hasSize(630)
            .allMatch(worker -> worker.state() == WorkerState.STARTING);
      }
      assertThat(ec2.countMachines("running")).isZero();
    }
  }

  @Test
  void launchesInTheAgentsZoneAndTellsTheWorkers() throws Exception {
    List<MockEc2.Machine> machines = new CopyOnWriteArrayList<>();
    try (MockEc2 ec2 = new MockEc2((machine, event) -> machines.add(machine))) {
      new CommandProvider(createConfig(ec2).provisioner(), Optional.of("eu-west-1b"))
          .launchInstances(List.of("ec2--w0"));
      waitUntil("the machine has booted", () -> !machines.isEmpty());

      assertThat(machines.get(0).userData).contains("echo ZONE=eu-west-1b >");
      assertThat(ec2.getLastLaunchParameters())
          .containsEntry("Placement.AvailabilityZone", "eu-west-1b")
          .containsEntry("LaunchTemplate.LaunchTemplateName", "headstart-worker-eu-west-1b");
    }
  }

  @Test
  void repeatedLaunchesLeaveOneMachineForEachId() throws Exception {
    List<String> instanceIds = IntStream.range(0, 3).mapToObj(index -> "ec2--w" + index).toList();
    try (MockEc2 ec2 = new MockEc2((machine, event) -> {})) {
      CommandProvider provider =
          new CommandProvider(createConfig(ec2).provisioner(), Optional.empty());
      ec2.dropLaunchResponses(1);
      provider.launchInstances(instanceIds);
      assertThat(ec2.countMachines("running")).isEqualTo(3);
      ec2.setMachinesHidden(true);
      // Another group of ids has another token.
      provider.launchInstances(instanceIds.subList(0, 2));
      assertThat(ec2.countMachines("running")).isEqualTo(5);

      ec2.setMachinesHidden(false);
      waitUntil(
          "the duplicates are terminated",
          () -> listInstances(provider).equals(instanceIds) && ec2.countMachines("running") == 3);
      provider.launchInstances(instanceIds);
      assertThat(ec2.countMachines("running")).isEqualTo(3);
    }
  }

  @Test
  void repeatedLaunchCreatesNoSecondMachineBeforeTheFirstIsListed() throws Exception {
    try (MockEc2 ec2 = new MockEc2((machine, event) -> {})) {
      CommandProvider provider =
          new CommandProvider(createConfig(ec2).provisioner(), Optional.empty());
      ec2.setMachinesHidden(true);

      provider.launchInstances(List.of("ec2--w0"));
      provider.launchInstances(List.of("ec2--w0"));

      assertThat(ec2.countMachines("running")).isOne();
    }
  }

  @Test
  void halvedRetryOfALaunchWithoutAResponseCreatesNoSecondMachine() throws Exception {
    List<String> instanceIds = List.of("ec2--w0", "ec2--w1");
    try (MockEc2 ec2 = new MockEc2((machine, event) -> {})) {
      CommandProvider provider =
          new CommandProvider(createConfig(ec2).provisioner(), Optional.empty());
      ec2.dropLaunchResponses(2);
      assertThatIOException().isThrownBy(() -> provider.launchInstances(instanceIds));

      provider.launchInstances(instanceIds.subList(0, 1));

      assertThat(ec2.countMachines("running")).isEqualTo(2);
    }
  }

  private static List<String> listInstances(CommandProvider provider) {
    try {
      return provider.listInstances((instanceId, exitCode) -> {});
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  /** Returns the example's configuration, with commands that can reach only {@code ec2}. */
  private HeadstartConfig createConfig(MockEc2 ec2) throws IOException {
    List<String> prefix =
        List.of(
            "env",
            "PYTHONDONTWRITEBYTECODE=1",
            "AWS_CONFIG_FILE=/dev/null",
            "AWS_SHARED_CREDENTIALS_FILE=/dev/null",
            "AWS_EC2_METADATA_DISABLED=true",
            "AWS_ACCESS_KEY_ID=mock",
            "AWS_SECRET_ACCESS_KEY=mock",
            "AWS_SESSION_TOKEN=mock",
            "no_proxy=*",
            EXAMPLE.resolve("provisioner.py").toString(),
            "--endpoint-url=" + ec2.getUrl());
    String words = Json.MAPPER.writeValueAsString(prefix);
    String yaml =
        Files.readString(EXAMPLE.resolve("headstart.yaml"))
            .replace(
                "[/opt/headstart/examples/ec2/provisioner.py",
                words.substring(0, words.length() - 1));
    assertThat(yaml).doesNotContain("/opt/headstart");
    return ConfigLoader.parseYaml(yaml, HeadstartConfig.DEFAULTS)
        .with("worker.scorer", "paced")
        // With a zone, the user data would write to /etc when a test runs it.
        .with("node.zone", "");
  }

  private void controlWorkerProcess(MockEc2.Machine machine, String event) throws IOException {
    Process worker = workersByMachineId.get(machine.id);
    if (event.equals("stop") || event.equals("terminate")) {
      worker.destroyForcibly().onExit().join();
    } else if (worker != null && worker.isAlive()) {
      String signal = event.equals("hibernate") ? "STOP" : "CONT";
      programs
          .runCommand(Map.of(), List.of("sh", "-c", "kill -s " + signal + " " + worker.pid()))
          .requireOutput();
    } else {
      List<String> arguments = new ArrayList<>(List.of("worker", "--config=headstart.yaml"));
      arguments.add("--instance-id=" + runUserData(machine));
      workersByMachineId.put(
          machine.id,
          programs.startProcess(
              machine.id, Map.of(), ExternalPrograms.createHeadstartCommand(List.of(), arguments)));
    }
  }

  /** Returns the instance name of the unit that the user data enables. */
  private String runUserData(MockEc2.Machine machine) throws IOException {
    String script =
        "alias cloud-init='echo %d; :' systemctl=echo\n%s"
            .formatted(machine.launchIndex, machine.userData);
    String output = programs.runCommand(Map.of(), List.of("sh", "-c", script)).requireOutput();
    assertThat(output).startsWith("enable --now").contains("headstart-worker@");
    return output.substring(output.indexOf('@') + 1).strip();
  }
}
