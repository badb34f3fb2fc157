package dev.headstart.broker.shard.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntryPacerTest {
  private final EntryPacer pacer = new EntryPacer(Duration.ofMillis(10), 0);

  @Test
  void allowsThreeEntriesAfterAnIdlePeriodAndThenOnePerInterval() {
    long nowNs = MILLISECONDS.toNanos(60_000);
    List<Long> delaysMs = new ArrayList<>();
    while (delaysMs.size() < 6) {
      long delayNs = pacer.getDelayNs(nowNs);
      delaysMs.add(delayNs / 1_000_000);
      nowNs += delayNs;
      pacer.recordEntry(nowNs);
    }
    assertThat(delaysMs).containsExactly(0L, 0L, 0L, 10L, 10L, 10L);
  }

  @ParameterizedTest
  @CsvSource({"0, 10", "1, 10", "2, 20", "3, 25", "500, 25"})
  void onlySharedEntriesEarnTheConfiguredInterval(int commandCount, double expectedMs) {
    EntryPacer shared = new EntryPacer(Duration.ofMillis(25), 0);
    for (int index = 0; index < 100; index++) {
      shared.recordCommandCount(commandCount);
    }
    assertThat(shared.getIntervalNs() / 1e6).isCloseTo(expectedMs, within(0.1));
  }

  @Test
  void entriesThatSkipThePacerLeaveNoDebt() {
    for (int index = 0; index < 100; index++) {
      pacer.recordEntry(0);
    }
    assertThat(pacer.getDelayNs(0)).isEqualTo(MILLISECONDS.toNanos(10));
  }

  @ParameterizedTest
  @CsvSource({"1, 10", "20, 20", "500, 30"})
  void intervalFollowsTheCommitLatencyWithinBounds(long latencyMs, double expectedMs) {
    for (int index = 0; index < 200; index++) {
      pacer.recordCommitLatency(MILLISECONDS.toNanos(latencyMs));
    }
    assertThat(pacer.getIntervalNs() / 1e6).isCloseTo(expectedMs, within(0.1));
  }
}
