package dev.headstart.benchmarks.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RateTrialTest {
  @Test
  void throughputFollowsFromTheGrowthOfLatency() {
    assertThat(RateTrial.estimateThroughput(1250, List.of(900L, 600L, 850L, 1100L)))
        .isEqualTo(1000);
  }

  @Test
  void throughputNeverExceedsTheOfferedRate() {
    assertThat(RateTrial.estimateThroughput(1250, List.of(90L, 80L, 70L, 60L))).isEqualTo(1250);
  }
}
