package dev.headstart.broker.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.history.SimulatedNight.Episode;
import dev.headstart.report.ContractWindow;
import dev.headstart.report.MatchVerdict;
import dev.headstart.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the report of a random night with what its producers recorded. */
@Tag("long")
class ReportAgreementTest {
  @TempDir Path directory;

  static IntStream listSeeds() {
    return IntStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void neverContradictsTheProducers(int seed) throws IOException {
    SimulatedNight night = new SimulatedNight(seed, List.of(Episode.values()), directory);

    Report report = night.runNight();

    for (MatchVerdict verdict : report.matches()) {
      SimulatedNight.MatchRecord record = night.getRecord(verdict.match());
      assertThat(verdict.offered()).as("offered in %s", night).isEqualTo(record.arrivedCount);
      assertThat(verdict.refused())
          .as("refused in %s", night)
          .isBetween(record.refusedCount - record.excusedRetryCount, record.refusedCount);
      if (!verdict.unknown()) {
        assertThat(verdict.held()).as("%s in %s", verdict, night).isEqualTo(record.isHeld());
      }
      assertThat(report.windows())
          .filteredOn(window -> window.match().equals(verdict.match()))
          .filteredOn(ContractWindow::held)
          .as("the held windows in %s", night)
          .allMatch(window -> record.isHeld(window.startS() / 60));
    }
    assertThat(report.matches()).hasSize(2);
    assertThat(report.totals().retried())
        .isEqualTo(night.getRecord("m0").retriedCount + night.getRecord("m1").retriedCount);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void holdsThroughFailoversPausesAndOverloads(int seed) throws IOException {
    SimulatedNight night =
        new SimulatedNight(
            seed, List.of(Episode.FAILOVER, Episode.PAUSE, Episode.OVERLOAD), directory);

    assertThat(night.runNight().listFailedWindows()).as("%s", night).isEmpty();
    assertThat(night.getRecord("m0").isHeld() && night.getRecord("m1").isHeld()).isTrue();
  }
}
