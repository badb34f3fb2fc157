package dev.headstart.broker.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SharedFleetTest {
  private static final long UNLIMITED = Long.MAX_VALUE;

  @ParameterizedTest
  @CsvSource({"3, 0", "3, 0.25", "3, 0.8", "6, 0.25", "6, 0.8"})
  void scoresAnAdmittedBacklogInArrivalOrderAcrossBrokers(int brokerCount, double hotKeyShare) {
    SharedFleet fleet = new SharedFleet(brokerCount, hotKeyShare);
    fleet.addWorkers(100, 1);

    fleet.runLoad(150_000, /* maxBacklogCount= */ 160_000, 8000);

    assertThat(fleet.latenciesMs.getMaxValue()).isLessThan(1800);
    assertThat(fleet.latenciesMs.getTotalCount()).isGreaterThan(780_000);
  }

  @Test
  void shortensTasksAtTheBaseline() {
    SharedFleet fleet = new SharedFleet(3, 0);
    fleet.addWorkers(44, 1);
    fleet.runLoad(40_000, UNLIMITED, 5000);
    fleet.latenciesMs.reset();

    fleet.runLoad(40_000, UNLIMITED, 5000);

    assertThat(fleet.latenciesMs.getValueAtPercentile(99)).isLessThan(70);
  }

  @Test
  void keepsOtherBrokersOnTimeBesideABacklogBeyondTheDeadline() {
    SharedFleet fleet = new SharedFleet(3, 0.7);
    fleet.addWorkers(50, 1);
    fleet.runLoad(100_000, UNLIMITED, 8000);
    fleet.latenciesMs.reset();

    fleet.runLoad(100_000, UNLIMITED, 5000);

    assertThat(fleet.latenciesMs.getMaxValue()).isGreaterThan(5000);
    assertThat(fleet.latenciesMs.getCountBetweenValues(0, 2000)).isGreaterThan(98_000);
  }

  @Test
  void usesResumedWorkersFullyWhenTheyOverstateTheirRate() {
    SharedFleet fleet = new SharedFleet(6, 0.25);
    fleet.addWorkers(300, 1);
    fleet.runLoad(580_000, /* maxBacklogCount= */ 480_000, 3000);
    fleet.latenciesMs.reset();

    fleet.addWorkers(330, /* announcedRateMultiplier= */ 3);
    fleet.runLoad(580_000, UNLIMITED, 3000);

    assertThat(fleet.latenciesMs.getMaxValue()).isLessThan(1800);
    assertThat(fleet.latenciesMs.getTotalCount()).isGreaterThan(3 * 610_000);
  }

  @Test
  void buildsNoBacklogWhenRoundTripsOutlastATask() {
    SharedFleet fleet = new SharedFleet(3, 0.7);
    fleet.addWorkers(50, 1);
    fleet.roundTripMs = 100;

    fleet.runLoad(40_000, UNLIMITED, 20_000);

    assertThat(fleet.latenciesMs.getMaxValue()).isLessThan(1000);
    assertThat(fleet.countReissuedTasks()).isLessThan(20);
  }
}
