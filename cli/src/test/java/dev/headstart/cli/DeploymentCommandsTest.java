package dev.headstart.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.cli.credentials.CredentialsGenerator;
import dev.headstart.core.config.ConfigLoader;
import dev.headstart.core.config.HeadstartConfig;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Execution(ExecutionMode.CONCURRENT)
class DeploymentCommandsTest {
  private final StringWriter output = new StringWriter();

  @Test
  @Tag("long")
  void plansFleetOfExampleConfiguration() {
    assertThat(
            runCommand(
                "plan --config ../deploy/headstart.yaml --core-hour-price 1 --set autoscaler.headroom=10% --set autoscaler.reserve_headroom=5%"))
        .isZero();
    // 53 hot workers, 577 warm ones at a tenth of the price, and 24 broker cores.
    assertThat(output.toString())
        .contains("Worker slots: 630")
        .containsPattern("quiet +53 +577 +134.7 +134.70")
        .containsPattern("peak +630 +0 +654.0 +654.00");
  }

  @Test
  @Tag("long")
  void pricesAMonthOfEachDeploymentAndRecommendsTheCheapest() {
    assertThat(
            runCommand(
                "plan --night 1h --bursts 0 --decoys 0 --nights 10 --core-hour-price 1 --disk-month-price 0 --zone-traffic-price 1 --message-size 64B --line-size 140B"))
        .isZero();
    // 1,440 million messages, each with 2 * 64 bytes to replicas and two thirds of 3 * 140 + 100.
    assertThat(output.toString())
        .containsPattern(
            "17520.00 for brokers, 0.00 for disks, 63[5-7]\\.\\d\\d for traffic between 3 zones")
        .containsPattern("A static fleet, all month +459900.00 +47805[5-7]")

        // Without an alert, no instance needs to exist.
        .contains(
            "Kubernetes", "EC2", "holds the contract: Machines, and functions billed per instance");
  }

  @Test
  void rejectsMoreNightsThanAMonthHolds() {
    assertThat(runCommand("plan --night 10h --nights 74")).isEqualTo(2);
  }

  @Test
  void ec2DeploymentHasTheTiersOfItsExample() {
    assertThat(ShippedDeployment.EC2.applySettings(HeadstartConfig.DEFAULTS).warmPool())
        .isEqualTo(
            ConfigLoader.loadFile(
                    Path.of("../examples/ec2/headstart.yaml"), HeadstartConfig.DEFAULTS)
                .warmPool());
  }

  @Test
  @Tag("long")
  void pricesANightWithTheConfiguredTier() {
    String line =
        "plan --night 1h --bursts 0 --decoys 0 --set warm_pool.tiers=[{\"name\":disk,\"kind\":stopped,\"resume\":10s,\"price\":0}]";
    assertThat(runCommand(line)).isZero();
    assertThat(output.toString())
        .contains("disk (resume 10.0 s", "night of 60 min", " 0.0 warm, 24.0 brokers");
  }

  @Test
  @Tag("long")
  void sizesTheLogThatIsKeptForAReplicaThatCatchesUp() {
    assertThat(
            runCommand(
                "plan --message-size 1KiB --set admission.ceiling=1024/s --set cluster.shards=2 --set replication.snapshot_log_size=1MiB"))
        .isZero();
    // The hot shard keeps 10 s at 1 MiB/s and two more intervals; the other keeps five intervals.
    assertThat(output.toString()).contains("17 MiB for the Raft logs");
  }

  @Test
  @Tag("long")
  void sizesDiskForWholeSegmentsLogsAndFreeSpace() {
    assertThat(
            runCommand(
                "plan --mean-rate 1024/s --message-size 1KiB --set admission.ceiling=15360/s --set storage.retention=8192s --set cluster.shards=2 --set replication.snapshot_log_size=1GiB --disk-month-price 730"))
        .isZero();
    // 8 GiB are within the retention, and an eighth more is in the oldest segments.
    // The series take 90 * 35 bytes a second, and the history 50 MB a day, for 33.75 days.
    assertThat(output.toString())
        .contains(
            "Disk on each broker: 30.1 GiB",
            "10.1 GiB for 720.0 h of series and history",
            " 9 GiB for 2.3 h",
            "10 GiB for the Raft logs",
            "3 disks cost 90.38 per hour");
  }

  @Test
  @Tag("long")
  void sizesNetworkForReplicasWorkersAndConsumers() {
    assertThat(
            runCommand("plan --set admission.ceiling=1024/s --message-size 562B --line-size 924B"))
        .isZero();
    assertThat(output.toString())
        .contains(" 2 MiB/s to replicas and workers", " 1 MiB/s more for each consumer");
  }

  @Test
  void exitsWithOneIfTheSimulatedNightMissesTheContract() {
    assertThat(runCommand("plan --night 5m --bursts 1 --set autoscaler.policy=feedback")).isOne();
    assertThat(output.toString()).contains("MISSES the contract");
  }

  @Test
  void countsTheSlotsThatReplaceSlowlySuspendingWorkers() {
    runCommand(
        "plan --night 5m --set warm_pool.tiers=[{\"name\":a,\"kind\":hibernated,\"resume\":10s,\"price\":0.1,\"suspend\":20s}]");
    assertThat(output.toString())
        .contains("Worker slots: 735, of which 735")
        .containsPattern("peak +630 +105 +664.5");
  }

  @Test
  @Tag("long")
  void pricesALongerLeadAndAFasterResume() {
    assertThat(runCommand("plan --night 20m --bursts 2 --decoys 1 --set autoscaler.resume=20s"))
        .isZero();
    assertThat(output.toString())
        .containsPattern("10 s earlier would save [2-5]\\d%")
        .containsPattern("twice as fast would save [2-5]\\d%");
  }

  @Test
  @Tag("long")
  void exitsWithOneIfCeilingIsUnreachable() {
    assertThat(runCommand("plan --set autoscaler.max_workers=500")).isOne();
    assertThat(output.toString())
        .contains("cannot reach its ceiling: autoscaler.max_workers is 500");
  }

  @ParameterizedTest
  @CsvSource({
    "plan --baseline 700k/s, exceeds admission.ceiling",
    "plan --core-hour-price -1, --core-hour-price must not be negative",
    "plan --night 10s, --night must be between",
    "plan --config missing.yaml, cannot read missing.yaml: no such file",
    "plan --set admission.celing=1/s, unknown key",
    "plan --message-size 80, headstart plan --help",
    "paln, Unmatched argument",
    "status --url 127.0.0.1:7400, expected a URL",
    "status --url https://stack_broker:7400, underscore",
    "settings calibration /dev/null, no autoscaler section",
    "credentials --host https://broker:7400, without a scheme or a port"
  })
  void namesCauseOfInputError(String line, String expectedMessage) {
    assertThat(runCommand(line)).isEqualTo(2);
    assertThat(output.toString()).startsWith("headstart: ").contains(expectedMessage);
  }

  @Test
  void addingAHostKeepsTheOthersInTheCertificate(@TempDir Path parent) throws Exception {
    Path credentials = parent.resolve("credentials");
    for (String hosts : List.of("old.example,192.0.2.7", "new.example")) {
      assertThat(runCommand("credentials --output " + credentials + " --host " + hosts)).isZero();
    }
    assertThat(new CredentialsGenerator(credentials).readBrokerHosts())
        .contains("old.example", "192.0.2.7", "new.example")
        .doesNotHaveDuplicates();
  }

  private int runCommand(String line) {
    PrintWriter writer = new PrintWriter(output);
    return Main.createCommandLine().setOut(writer).setErr(writer).execute(line.split(" "));
  }
}
