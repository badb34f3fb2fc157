package dev.headstart.autoscaler.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;

class BacklogModelTest {
  @Test
  void newCapacityDoesNotCountAsArrivals() {
    BacklogModel backlog = new BacklogModel(0);
    backlog.setCapacity(400_000, 0);
    for (long nowMs = 1; nowMs <= 2000; nowMs++) {
      backlog.addMessages(600, nowMs);
    }
    backlog.setCapacity(600_000, 2000);
    assertThat(backlog.countArrivals(500, 2000)).isCloseTo(300_000, withinPercentage(3));
  }
}
