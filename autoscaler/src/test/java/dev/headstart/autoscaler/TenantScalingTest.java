package dev.headstart.autoscaler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.headstart.autoscaler.signal.MatchDigest;
import dev.headstart.autoscaler.signal.TrafficDigest;
import dev.headstart.autoscaler.signal.TrafficSampler;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Tenants;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The match m1 has 40,000 messages a second, and m2 is the small tenant's. */
class TenantScalingTest {
  private static final double SMALL_CEILING = 20_000;
  private static final HeadstartConfig CONFIG =
      HeadstartConfig.DEFAULTS.with(
          "tenants", "{large: {match_prefix: m1}, small: {match_prefix: m2, ceiling: 20k/s}}");

  private final AutoscalerDriver driver = new AutoscalerDriver(CONFIG);

  @ParameterizedTest
  @CsvSource({"goal, 1", "goal, 3", "goal, 1000", "kickoff, 1", "kickoff, 1000"})
  void falseEventsRaiseTheFleetByAtMostTheTenantsCeiling(String event, int matchCount) {
    driver.secondMatchRate = 1000;
    driver.runSeconds(120);
    double quietCapacity = driver.decision.inputs().targetHotCapacity();

    for (int index = 0; index < matchCount; index++) {
      driver.sendEvent(index == 0 ? "m2" : "m2-" + index, event);
    }

    assertThat(findHighestCapacity(90)).isBetween(quietCapacity, quietCapacity + SMALL_CEILING);
  }

  @Test
  void anotherTenantsGoalIsHedgedAsWithoutTenantsDuringAFloodOfEvents() {
    AutoscalerDriver plain = new AutoscalerDriver(HeadstartConfig.DEFAULTS);
    plain.sendEvent("m1", "goal");
    plain.runSeconds(30);
    for (int index = 0; index < 1000; index++) {
      driver.sendEvent("m2-" + index, "goal");
      driver.sendEvent("m2-" + index, "kickoff");
    }

    driver.sendEvent("m1", "goal");
    driver.runSeconds(30);

    assertThat(driver.decision.inputs().targetHotCapacity())
        .isGreaterThanOrEqualTo(plain.decision.inputs().targetHotCapacity());
  }

  @Test
  void anEventOfASilentMatchAlertsNoOtherTenantsMatch() {
    driver.sendEvent("m2-unknown", "goal");
    driver.runSeconds(2);

    assertThat(driver.decision.matches())
        .filteredOn(match -> match.match().equals("m1"))
        .singleElement()
        .satisfies(match -> assertThat(match.alertSignals()).isEmpty());
  }

  @Test
  void trafficAboveATenantsCeilingNeedsNoWorkers() {
    driver.secondMatchRate = SMALL_CEILING;
    driver.runSeconds(200);
    double capacityAtCeiling = driver.decision.inputs().targetHotCapacity();

    driver.secondMatchRate = 10 * SMALL_CEILING;

    assertThat(findHighestCapacity(60)).isLessThanOrEqualTo(1.01 * capacityAtCeiling);
    assertThat(driver.decision.measuredRate()).isCloseTo(240_000, within(1.0));
  }

  @Test
  void aTenantsManyMatchesDisplaceNoOtherTenantsFromTheDigest() {
    TrafficSampler sampler = new TrafficSampler("b1");
    sampler.setTenants(Tenants.of(CONFIG.tenants()));
    sampler.offerUnsampled("m1", 10);
    for (int index = 0; index < 4000; index++) {
      sampler.offerUnsampled("m2-" + index, 100);
    }

    TrafficDigest digest = sampler.drain(TrafficDigest.INTERVAL_MS);

    assertThat(digest.matches()).extracting(MatchDigest::match).contains("m1");
    assertThat(digest.countsByTenant()).isEqualTo(Map.of("large", 10.0, "small", 400_000.0));
  }

  private double findHighestCapacity(int seconds) {
    double capacity = 0;
    for (int second = 0; second < seconds; second++) {
      driver.runSeconds(1);
      capacity = Math.max(capacity, driver.decision.inputs().targetHotCapacity());
    }
    return capacity;
  }
}
