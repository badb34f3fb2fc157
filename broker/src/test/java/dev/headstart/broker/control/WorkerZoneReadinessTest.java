package dev.headstart.broker.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.FleetStatus;
import dev.headstart.core.control.ZoneStatus;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerZoneReadinessTest {
  /** Each zone is NAME:SLOTS:WORKERS, and the peak needs 600 workers. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''  | ''                            | ''
          a   | ''                            | 3 of 3 agents have no node.zone
          a   | a:400:315 b:400:315 c:400:315 | ''
          ''  | a:400:315 b:400:315 -:400:315 | 1 of 3 agents have no node.zone
          a   | a:900:500 b:900:400 c:900:50  | launches the missing workers
          a   | a:900:630 b:100:100 c:100:100 | add slots
          a   | a:900:500 b:900:500           | max_workers of 1200
          a   | a:900:630                     | Without zone a
          """)
  void namesWhatKeepsTheReserveFromCoveringAZone(
      String brokerZone, String zones, String expectedText) {
    List<ZoneStatus> statuses =
        Stream.of(zones.split(" ", -1))
            .filter(zone -> !zone.isEmpty())
            .map(WorkerZoneReadinessTest::parseZone)
            .toList();
    FleetStatus fleet =
        new FleetStatus(
            zones.isEmpty() ? 3 : statuses.size(),
            1000,
            1000,
            0,
            false,
            true,
            true,
            0,
            0,
            0,
            0,
            0,
            null,
            600_000,
            Map.of(),
            List.of(),
            null,
            statuses);

    Optional<String> problem =
        WorkerZoneReadiness.findProblem(
            HeadstartConfig.DEFAULTS.with("node.zone", brokerZone), fleet);

    assertThat(problem.isEmpty()).isEqualTo(expectedText.isEmpty());
    assertThat(problem.orElse("")).contains(expectedText);
  }

  private static ZoneStatus parseZone(String text) {
    String[] parts = text.split(":", -1);
    int workerCount = Integer.parseInt(parts[2]);
    return new ZoneStatus(
        parts[0].equals("-") ? null : parts[0],
        1,
        Integer.parseInt(parts[1]),
        0,
        0,
        workerCount,
        1000.0 * workerCount);
  }
}
