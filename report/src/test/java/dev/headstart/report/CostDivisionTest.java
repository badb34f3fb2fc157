package dev.headstart.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

/**
 * Each worker scores 100/s, and the plan needs two without alerts. A burst lasts from 120 s to 150
 * s.
 */
class CostDivisionTest {
  private static final int DURATION_S = 200;

  @Test
  void coldStartsOfTheOpeningFleetChangeNoOtherPart() {
    Map<String, Double> expected =
        new HashMap<>(divideCost(second -> second >= 105, 0, Optional.empty()));
    expected.put("opening_fleet", 720.0);

    assertThat(divideCost(second -> second >= 105, 720, Optional.empty())).isEqualTo(expected);
    assertThat(expected.get("load")).isCloseTo(170 + 30 * 10, within(1e-6));
  }

  @Test
  void groundTruthChangesNoPart() {
    GroundTruth.Burst burst = new GroundTruth.Burst("m1", "text", 10_000, 40_000, 50_000, 100, 0);
    GroundTruth truth = new GroundTruth(1, "test", 1, "tuning", List.of(burst), List.of());

    assertThat(divideCost(second -> second >= 16, 0, Optional.of(truth)))
        .isEqualTo(divideCost(second -> second >= 16, 0, Optional.empty()));
  }

  @Test
  void decoyIsFalseAlthoughItsAlertLastsUntilARealWarning() {
    Map<String, Double> parts = divideCost(second -> second >= 16, 0, Optional.empty());

    assertThat(parts.get("false_alerts")).isCloseTo((105 - 16) * 10, within(1e-6));
    assertThat(parts.get("true_alerts")).isCloseTo(65 * 10 + 30 * 2, within(1e-6));
  }

  @Test
  void workersThatThePlanNeedsAnywayAreReserveInANightOfAlerts() {
    assertThat(divideCost(second -> true, 0, Optional.empty()).get("reserve"))
        .isCloseTo(170, within(1e-6));
  }

  private static Map<String, Double> divideCost(
      IntPredicate isAlerted, double openingCost, Optional<GroundTruth> truth) {
    ReportBuilder builder =
        new ReportBuilder("live", "signal", new Contract(2000, 1200), DURATION_S);
    builder.setOpeningCost(openingCost);
    builder.recordSignal(16, "m1", "keyword", 1.5);
    builder.recordSignal(105, "m1", "event", 1);
    double hotCost = 0;
    for (int second = 0; second < DURATION_S; second++) {
      int hotCount = isAlerted.test(second) ? 12 : 2;
      hotCost += hotCount;
      builder.addOffered("m1", second, second >= 120 && second < 150 ? 1000 : 100);
      builder.setFleet(second, new FleetSample(hotCount, 0, 0, 0, 100 * hotCount, 2));
      if (isAlerted.test(second)) {
        builder.addAlert(second, "m1");
      }
    }
    return builder
        .build(Report.Cost.sumParts(hotCost, openingCost, 0, 0), null, truth)
        .costByReason();
  }
}
