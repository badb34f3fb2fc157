package dev.headstart.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import dev.headstart.core.config.ConfigLoader;
import dev.headstart.core.config.TenantSettings;
import dev.headstart.core.config.Tenants;
import dev.headstart.core.control.CostStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TenantLedgerTest {
  private static final Tenants TENANTS =
      ConfigLoader.parseTenants("{bbc: {match_prefix: b}, sky: {match_prefix: s, ceiling: 100/s}}");

  @Test
  void chargesAnAlertsWorkersToItsTenant() {
    ReportBuilder builder = createBuilder(100, 0);
    for (int second = 20; second < 30; second++) {
      builder.setFleet(second, new FleetSample(15, 0, 0, 0, 1500, 10));
      builder.addAlert(second, "s1");
    }
    builder.setFleet(30, new FleetSample(10, 0, 0, 0, 1000, 10));

    Report report = builder.build(Report.Cost.sumParts(650, 0, 0, 60), null, Optional.empty());

    assertThat(report.tenants().stream().mapToDouble(TenantResult::coreSeconds).toArray())
        .containsExactly(new double[] {0, 330, 380}, within(1e-9));
  }

  @ParameterizedTest
  @CsvSource({"400, true", "100, false"})
  void permitsRefusalsOnlyAboveTheTenantsCeiling(int offeredCount, boolean isHeld) {
    Report report =
        createBuilder(offeredCount, offeredCount - 90)
            .build(Report.Cost.sumParts(600, 0, 0, 0), null, Optional.empty());

    assertThat(report.contractHeld()).isEqualTo(isHeld);
    assertThat(report.totals().permittedRefusals())
        .isEqualTo(isHeld ? report.totals().refused() : 0);
    assertThat(report.tenants())
        .extracting(TenantResult::tenant, TenantResult::held, TenantResult::accepted)
        .containsExactly(
            tuple("default", true, 0L), tuple("bbc", true, 6000L), tuple("sky", isHeld, 5400L));
  }

  @Test
  void oneTenantsFloodAboveTheClustersCeilingExcusesNoOtherRefusal() {
    ReportBuilder builder = createBuilder(5000, 4900);
    builder.addOffered("b1", 10, 100);
    builder.addRefused("b1", 10, 100);

    Report report = builder.build(Report.Cost.sumParts(600, 0, 0, 0), null, Optional.empty());

    assertThat(report.tenants())
        .filteredOn(result -> !result.held())
        .extracting(TenantResult::tenant)
        .containsExactly("bbc");
  }

  @Test
  void adjacentRangesAddUpAcrossAChangeOfThePrefixes() {
    TenantSettings settings =
        TenantSettings.ofConfigured(TENANTS)
            .replaceSection(ConfigLoader.parseTenants("itv: {match_prefix: s}"), true, 150_500);
    List<TenantResult> whole = measureRange(settings, 100, 300);
    List<TenantResult> parts = new ArrayList<>(measureRange(settings, 100, 171));
    parts.addAll(measureRange(settings, 171, 300));

    assertThat(whole)
        .extracting(TenantResult::tenant, TenantResult::accepted)
        .containsExactly(
            tuple("default", 21L * 7), tuple("bbc", 7L * 7), tuple("itv", 149L), tuple("sky", 51L));
    assertThat(whole.stream().mapToDouble(TenantResult::coreSeconds).sum())
        .isCloseTo(200 * 13, within(1e-6));
    for (TenantResult result : whole) {
      assertThat(
              parts.stream()
                  .filter(part -> part.tenant().equals(result.tenant()))
                  .mapToDouble(TenantResult::coreSeconds)
                  .sum())
          .isCloseTo(result.coreSeconds(), within(1e-6));
    }
  }

  private static List<TenantResult> measureRange(TenantSettings settings, int startS, int endS) {
    TenantLedger ledger = new TenantLedger(settings, startS);
    FleetHistory fleets = new FleetHistory();
    fleets.setSample(0, new FleetSample(10, 0, 0, 0, 100, 10));
    for (int second = 0; second < 400; second++) {
      ledger.addAccepted("s1", second - startS, 1);
      ledger.addAccepted("b1", second - startS, second % 7 == 0 ? 7 : 0);
    }
    ledger.setCost(
        0, endS - startS, CostStatus.of(10.0 * (endS - startS), 0, 0, 3.0 * (endS - startS)));
    return ledger.computeResults(List.of(), fleets, endS - startS);
  }

  /** One minute in which bbc sends 100 messages a second. The counts are sky's, in each second. */
  private static ReportBuilder createBuilder(int offeredCount, int refusedCount) {
    ReportBuilder builder = new ReportBuilder("simulated", "signal", new Contract(2000, 1000), 60);
    builder.setTenants(TENANTS);
    builder.setFleet(0, new FleetSample(10, 0, 0, 0, 1000, 10));
    for (int second = 0; second < 60; second++) {
      builder.addOffered("b1", second, 100);
      builder.addScored("b1", second, 100, 100);
      builder.addOffered("s1", second, offeredCount);
      builder.addRefused("s1", second, refusedCount);
      builder.addScored("s1", second, 100, offeredCount - refusedCount);
    }
    return builder;
  }
}
