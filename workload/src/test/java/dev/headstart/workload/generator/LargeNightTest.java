package dev.headstart.workload.generator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.report.GroundTruth;
import dev.headstart.workload.trace.EventLine;
import dev.headstart.workload.trace.LineSource;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceLine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LargeNightTest {
  @Test
  void opensWithAThousandMatchesAtItsBaseline() {
    Map<String, Double> countsByMatch = new HashMap<>();
    LineSource lines = Scenario.LARGE_NIGHT.createPlan(1).openLines();
    long previousMs = 0;
    for (TraceLine line = lines.readLine(); line.timeMs() < 5000; line = lines.readLine()) {
      assertThat(line.timeMs()).isGreaterThanOrEqualTo(previousMs);
      previousMs = line.timeMs();
      if (line instanceof MessageLine message) {
        countsByMatch.merge(message.match(), message.weight(), Double::sum);
      }
    }

    assertThat(countsByMatch).hasSize(1000);
    assertThat(countsByMatch.values().stream().mapToDouble(count -> count / 5).sum())
        .isBetween(190_000.0, 210_000.0);
  }

  @Test
  void cricketHasABurstInEveryOverAndWicketsInItsFeed() {
    TracePlan plan = Scenario.CRICKET_NIGHT.createPlan(1);

    List<Long> overIndexes =
        plan.getTruth().bursts().stream()
            .filter(burst -> burst.match().equals("m1"))
            .map(GroundTruth.Burst::peakMs)
            .map(peakMs -> (peakMs - 180_000) / 240_000)
            .toList();

    assertThat(overIndexes).containsExactly(0L, 1L, 2L, 3L, 4L);
    assertThat(plan.getEvents()).extracting(EventLine::event).contains("wicket");
  }
}
