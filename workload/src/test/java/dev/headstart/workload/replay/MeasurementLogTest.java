package dev.headstart.workload.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.Tenants;
import dev.headstart.core.control.CostStatus;
import dev.headstart.core.message.MatchEventType;
import dev.headstart.report.Contract;
import dev.headstart.report.GroundTruth;
import dev.headstart.report.MatchCounts;
import dev.headstart.report.Report;
import dev.headstart.workload.audit.AuditResult;
import dev.headstart.workload.audit.Violation;
import dev.headstart.workload.trace.EventLine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MeasurementLogTest {
  @TempDir Path directory;

  @Test
  void mergesCountsBySecondOfScheduledTime() throws IOException {
    Report report =
        MeasurementLog.mergeLogs(List.of(writePart(1, 2001), writePart(0, 2000))).report();
    assertThat(report.timeline())
        .extracting(row -> row.matches().get("m"))
        .containsExactly(
            new MatchCounts(50, 0, 0), new MatchCounts(100, 0, 50), new MatchCounts(50, 0, 0));
    assertThat(report.audit()).isEqualTo(new Report.Audit(200, 100, 0, 0, 0, 0));
    assertThat(report.cost().coreSeconds()).isEqualTo(20);
    assertThat(report.events()).hasSize(2);
    assertThat(report.parameters())
        .containsEntry("longest_stall_ms_by_shard", List.of(2000L, 2001L));
    assertThat(report.contractHeld()).isFalse();
  }

  @Test
  void rejectsMissingRepeatedAndTruncatedParts() throws IOException {
    Path first = writePart(0, 1);
    Path second = writePart(1, 1);
    assertThatThrownBy(() -> MeasurementLog.mergeLogs(List.of(first)))
        .hasMessageContaining("one of 2 parts");
    assertThatThrownBy(() -> MeasurementLog.mergeLogs(List.of(first, first)))
        .hasMessageContaining("repeats part 0");
    byte[] bytes = Files.readAllBytes(second);
    for (int length = 0; length < bytes.length; length++) {
      Files.write(second, Arrays.copyOf(bytes, length));
      assertThatThrownBy(() -> MeasurementLog.mergeLogs(List.of(first, second)))
          .isInstanceOf(InvalidInputException.class);
    }
  }

  private Path writePart(int index, long latencyMs) throws IOException {
    var part = new ReplaySettings.Part(index, 2, Instant.EPOCH, directory.resolve("part" + index));
    var truth =
        new GroundTruth(
            GroundTruth.VERSION,
            "demo",
            1,
            "tuning",
            List.of(),
            List.of(new GroundTruth.Decoy("m", "text", 5)));
    var start =
        new Measurement.Start(
            Measurement.Start.VERSION,
            0,
            index,
            2,
            "signal",
            new Contract(2000, 1000),
            3,
            Map.of(),
            truth,
            Tenants.NONE);
    try (MeasurementRecorder recorder = new MeasurementRecorder(start, part)) {
      recorder.addRun(Measurement.Outcome.OFFERED, BatchQueueTest.createRun("m", 100));
      recorder.addScored(new Measurement.Bucket(Measurement.Outcome.SCORED, "m", 1, latencyMs), 50);
      recorder.addMeasurement(
          new Measurement.Event(new EventLine(0, "m", "", MatchEventType.GOAL)));
      var audit =
          new AuditResult(
              100, 0, 0, Map.of(Violation.LOST, 50L), List.of(), Map.of(index, latencyMs));
      recorder.buildResult(
          new Measurement.End(CostStatus.of(1, 2, 3, 4), audit, 0, null, null),
          /* hasVerdict= */ true);
    }
    return part.measurementsFile();
  }
}
