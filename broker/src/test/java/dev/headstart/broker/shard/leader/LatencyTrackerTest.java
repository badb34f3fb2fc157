package dev.headstart.broker.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class LatencyTrackerTest {
  @Test
  void countsScoredMessagesForTwoWindows() {
    LatencyTracker tracker = new LatencyTracker();
    tracker.addAdmission(10, 10, 0);
    tracker.addAdmission(100, 90, 80);
    tracker.addAdmission(200, 100, 90);
    tracker.recordScored(150, 100);

    Histogram latencies = tracker.getRecentLatencies(1999);
    assertThat(latencies.getTotalCount()).isEqualTo(100);
    assertThat(latencies.getValueAtPercentile(50)).isEqualTo(20);
    assertThat(latencies.getValueAtPercentile(99)).isEqualTo(100);
    assertThat(tracker.getRecentLatencies(2000).getTotalCount()).isZero();
  }
}
