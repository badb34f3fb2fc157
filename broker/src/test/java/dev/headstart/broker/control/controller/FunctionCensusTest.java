package dev.headstart.broker.control.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.autoscaler.function.CallTotals;
import dev.headstart.autoscaler.function.FunctionDirective;
import dev.headstart.autoscaler.function.FunctionReading;
import dev.headstart.broker.dispatch.FunctionAllowance;
import dev.headstart.broker.dispatch.FunctionReport;
import dev.headstart.core.config.FunctionsConfig;
import dev.headstart.core.config.HeadstartConfig;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FunctionCensusTest {
  private final FunctionCensus census = new FunctionCensus(FunctionsConfig.DEFAULTS);

  @Test
  void countsEachInstanceOnceAndOnlySinceTheCensusBegan() {
    census.acceptReport(createReport(0, 0, 1, 2, 3), 1000);
    census.divideDirective(new FunctionDirective(3, 2000, 0, 100, 2000), 0);
    census.acceptReport(createReport(0, 0, 1, 2), 2250);
    census.acceptReport(createReport(1, 0, 2), 2250);

    FunctionReading reading = census.takeReading(250, 2275);

    assertThat(reading.answeredCount()).isEqualTo(2);
    assertThat(reading.aliveCount()).isEqualTo(3);
    assertThat(reading.cost()).isEqualTo(3 * 2.5);
    assertThat(census.takeReading(250, 17_300)).isEqualTo(FunctionReading.NONE);
  }

  @Test
  void billsEveryLivingInstancePerInstance() {
    FunctionCensus perInstance =
        new FunctionCensus(
            HeadstartConfig.DEFAULTS.with("functions.billing", "instance").functions());
    perInstance.acceptReport(createReport(0, 0, 1, 2), 0);

    assertThat(perInstance.takeReading(2000, 2000).cost()).isEqualTo(2 * 2 * 2.5);
  }

  @Test
  void dividesTheConcurrencyByDemandAmongTheBrokersThatReport() {
    census.acceptReport(createReport(3, 500), 0);
    census.acceptReport(createReport(0, 10), 1000);
    census.acceptReport(createReport(1, 60), 1000);
    census.acceptReport(createReport(2, 0), 1000);
    census.takeReading(250, 1025);

    Map<Integer, FunctionAllowance> ample =
        census.divideDirective(new FunctionDirective(100, 1, 0, 0, 0), 0);
    Map<Integer, FunctionAllowance> scarce =
        census.divideDirective(new FunctionDirective(7, 1, 0, 0, 0), 0);

    assertThat(ample.values())
        .extracting(FunctionAllowance::concurrency)
        .containsExactly(20, 70, 10);
    assertThat(ample.values())
        .extracting(FunctionAllowance::fallbackConcurrency)
        .containsExactly(20, 80, 20);
    assertThat(scarce.values()).extracting(FunctionAllowance::concurrency).containsExactly(1, 6, 0);
  }

  private static FunctionReport createReport(int brokerId, double demand, Integer... instanceIds) {
    return new FunctionReport(
        brokerId, List.of(instanceIds), 0, demand, CallTotals.ofBilledTime(1000));
  }
}
