package dev.headstart.workload.replay;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.headstart.core.config.Tenants;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.CostStatus;
import dev.headstart.core.history.LatencyStage;
import dev.headstart.report.Contract;
import dev.headstart.report.FleetSample;
import dev.headstart.report.GroundTruth;
import dev.headstart.report.Report;
import dev.headstart.workload.audit.AuditResult;
import dev.headstart.workload.audit.NumberRange;
import dev.headstart.workload.trace.EventLine;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One input of the report. A replay produces a {@link Start}, any number of the others, and an
 * {@link End}. They are values so that the parts of a split replay can be stored and merged
 * exactly.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
sealed interface Measurement {
  record Start(
      int version,
      long startTimeMs,
      int partIndex,
      int partCount,
      String policy,
      Contract contract,
      int durationS,
      Map<String, Object> parameters,
      @Nullable GroundTruth truth,
      Tenants tenants)
      implements Measurement {
    static final int VERSION = 5;

    /**
     * Version 1 lacks {@link End#lateScores}, version 2 {@link Alert} and {@link Totals}, version 3
     * the estimated cost, and version 4 {@link FleetSample#workersWithoutAlerts} and the stages.
     */
    static final int MIN_VERSION = 1;
  }

  enum Outcome {
    OFFERED,
    REFUSED,
    SCORED
  }

  /** {@code latencyMs} is 0 unless the outcome is {@code SCORED}. */
  record Bucket(Outcome outcome, String match, int second, long latencyMs) {}

  record Traffic(Bucket bucket, long count) implements Measurement {}

  record Fleet(int second, FleetSample sample) implements Measurement {}

  record Signal(int second, String match, String name, double level) implements Measurement {}

  record Alert(int second, String match) implements Measurement {}

  /** {@code openingCost} is the part of the cost that pays for the opening fleet's cold starts. */
  record Totals(
      List<ClusterStatus.SignalRecord> openingSignals,
      List<ClusterStatus.SignalRecord> closingSignals,
      double openingCost)
      implements Measurement {}

  /** The longest stage of messages that the cluster scored late, by its own history. */
  record LateStage(int second, String match, LatencyStage stage, long count)
      implements Measurement {}

  /** The time that {@code count} messages spent in each {@link LatencyStage}. */
  record Stages(int second, List<Long> sumsMs, long count) implements Measurement {}

  /** The half of the replayer that sends, or the half that reads and audits. */
  enum Side {
    PRODUCER,
    CONSUMER;

    String getName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** The messages that the replayer itself delayed by over a tenth of the deadline. */
  record ReplayerDelays(Side side, long delayedCount, long maxDelayMs) implements Measurement {
    ReplayerDelays plus(ReplayerDelays other) {
      return new ReplayerDelays(
          side, delayedCount + other.delayedCount, Math.max(maxDelayMs, other.maxDelayMs));
    }
  }

  /** The messages of a shared shard that its reader did not see. */
  record Missing(NumberRange range) implements Measurement {}

  /** The messages for a shared shard whose batch was refused. */
  record Refused(NumberRange range) implements Measurement {}

  /** One part's count of acknowledged messages for a shared shard. */
  record Acknowledged(long count) implements Measurement {}

  record Event(EventLine line) implements Measurement {}

  record Decision(Report.Decision decision) implements Measurement {}

  record End(
      CostStatus cost,
      AuditResult audit,
      long failedAttempts,
      @Nullable Long lateScores,
      @Nullable String failure)
      implements Measurement {}
}
