package dev.headstart.system.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.message.ShardHash;
import dev.headstart.system.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * The hot shard's leader is frozen for 90 s, while the others take snapshots and purge their logs.
 */
@Tag("long")
class LongPauseTest {
  private static final long PAUSE_MS = 90_000;

  @Test
  void keepsEveryPromiseWhenTheLeaderReturns() throws Exception {
    HeadstartConfig config =
        TestCluster.createPacedConfig().with("replication.snapshot_log_size", "128KiB");
    try (RecordedCluster run = new RecordedCluster("long-pause", config)) {
      run.waitForOutput();
      int shard = ShardHash.getShard("m1", "p9", config.cluster().shards());
      int leader =
          run.getCluster()
              .waitForStatus(
                  "the shard has a leader", status -> status.shards().get(shard).leader() != null)
              .shards()
              .get(shard)
              .leader();
      long pid = run.getCluster().getBroker(leader).getProcess().pid();
      run.getRecorder().getSchedule().rampRate(2000, 0);
      RunClock clock = run.getRecorder().getClock();

      RecordedCluster.sendSignal("STOP", pid);
      long resumeMs = clock.getNowMs() + PAUSE_MS;
      run.waitForOutput();
      clock.sleepUntil(resumeMs);
      RecordedCluster.sendSignal("CONT", pid);

      assertThat(run.collectViolations()).isEmpty();
    }
  }
}
