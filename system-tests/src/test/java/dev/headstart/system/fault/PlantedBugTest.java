package dev.headstart.system.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.system.TestCluster;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Plants bugs in real processes, and requires the checker to name the violated promise. */
@Tag("long")
class PlantedBugTest {
  private static final HeadstartConfig CONFIG =
      TestCluster.createPacedConfig().with("admission.refuse_over_capacity", "false");

  @Test
  void detectsAnAckBeforeReplication() throws Exception {
    try (RecordedCluster run =
        new RecordedCluster("early-ack", CONFIG, ClassOverride.ACK_BEFORE_REPLICATION)) {
      run.waitForOutput();
      run.getCluster().getBroker(1).kill();
      run.getCluster().getBroker(2).kill();
      run.waitForAcknowledgements();
      run.getCluster().getBroker(0).kill();
      assertThat(run.collectViolations()).containsKey(Promise.NO_LOSS);
    }
  }

  @Test
  void detectsMissingDeduplication() throws Exception {
    try (RecordedCluster run =
        new RecordedCluster(
            "no-deduplication",
            CONFIG,
            ClassOverride.NO_DEDUPLICATION,
            ClassOverride.LOGGED_RETRIES)) {
      TestCluster.waitUntil(
          "a batch is acknowledged twice",
          () ->
              run.getRecorder().getSchedule().getBatchesBySequence().values().stream()
                  .map(batch -> batch.getOutcome().attempts())
                  .anyMatch(
                      attempts ->
                          attempts.stream().filter(attempt -> attempt.status() == 200).count()
                              > 1));
      assertThat(run.collectViolations())
          .containsKey(Promise.NO_DUPLICATE)
          .doesNotContainKey(Promise.NO_LOSS);
    }
  }

  @Test
  void detectsIgnoredKeysAndUsageOfTheWrongTenant() throws Exception {
    try (RecordedCluster run =
        new RecordedCluster(
            "ignored-keys",
            CONFIG,
            3,
            /* zoneCount= */ 0,
            Set.of(Feature.BINARY, Feature.PLAIN, Feature.TENANTS),
            ClassOverride.IGNORED_KEY,
            ClassOverride.WRONG_TENANT)) {
      run.waitForOutput();
      assertThat(run.collectViolations())
          .containsKeys(Promise.NO_DUPLICATE, Promise.EXACT_USAGE)
          .doesNotContainKey(Promise.NO_LOSS);
    }
  }

  /** {@link AgentFaultTest} delays a command in the same way, with the fence intact. */
  @Test
  void detectsMissingFencing() throws Exception {
    try (RecordedCluster run =
        new RecordedCluster(
            "no-fencing", CONFIG, ClassOverride.NO_FENCING, ClassOverride.DELAYED_COMMAND)) {
      run.killController();
      assertThat(run.collectViolations()).containsOnlyKeys(Promise.FENCING);
    }
  }
}
