package dev.headstart.core.control;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/**
 * Whether the cluster could hold its contract through a burst now.
 *
 * @param verdict the worst verdict of {@code reasons}
 * @param reasons the worst first
 */
public record Readiness(Verdict verdict, List<Reason> reasons) {
  /** In order of increasing severity. */
  public enum Verdict {
    READY,
    /** Nothing has failed, but the reserve is released. */
    IDLE,
    /** The contract can hold, but redundancy or headroom is reduced. */
    DEGRADED,
    NOT_READY;

    @JsonValue
    public String getWireName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** The kind of a {@link Reason}. */
  public enum Code {
    NO_CONTROLLER(Verdict.NOT_READY),
    SHARD_UNAVAILABLE(Verdict.NOT_READY),
    LANE_UNAVAILABLE(Verdict.NOT_READY),
    RESTORE_INCOMPLETE(Verdict.NOT_READY),
    DISK_FULL(Verdict.NOT_READY),
    NO_AGENT(Verdict.NOT_READY),
    NO_WORKER(Verdict.NOT_READY),
    DEADLINE_MISSED(Verdict.NOT_READY),
    OVER_CAPACITY(Verdict.NOT_READY),
    CEILING_UNREACHABLE(Verdict.NOT_READY),
    RESERVE_INCOMPLETE(Verdict.NOT_READY),
    OVER_CEILING(Verdict.DEGRADED),
    BROKER_UNREACHABLE(Verdict.DEGRADED),
    BROKER_UNFIT(Verdict.DEGRADED),
    REPLICA_BEHIND(Verdict.DEGRADED),
    SHARED_MACHINE(Verdict.DEGRADED),
    ZONE_MAJORITY(Verdict.DEGRADED),
    ZONE_RESERVE(Verdict.DEGRADED),
    REPLICA_COUNT(Verdict.DEGRADED),
    LANE_LIMIT(Verdict.DEGRADED),
    DATA_LOST(Verdict.DEGRADED),
    LAUNCHES_FAILING(Verdict.DEGRADED),
    SCORERS_FAILING(Verdict.DEGRADED),
    FUNCTIONS_UNAVAILABLE(Verdict.DEGRADED),
    FUNCTIONS_SLOW(Verdict.DEGRADED),
    FUNCTIONS_BUDGET(Verdict.DEGRADED),
    TEXTS_QUARANTINED(Verdict.DEGRADED),
    AGENT_UNUSABLE(Verdict.DEGRADED),
    STATE_LIMIT(Verdict.DEGRADED),
    CLOCK_STEP(Verdict.DEGRADED),
    /** The operator chose a peak below the ceiling, and the cluster is ready for that peak. */
    RESERVE_CAPPED(Verdict.READY),
    REPLICA_ABANDONED(Verdict.READY),
    RESERVE_RELEASED(Verdict.IDLE),
    SHADOW(Verdict.READY),
    /** Replaces a code of a later release in a status that has been read. */
    @JsonEnumDefaultValue
    UNKNOWN(Verdict.DEGRADED);

    private final Verdict verdict;

    Code(Verdict verdict) {
      this.verdict = verdict;
    }

    public Verdict getVerdict() {
      return verdict;
    }

    @JsonValue
    public String getWireName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** One condition that needs an operator. {@code message} can contain a cloud command's output. */
  public record Reason(Code code, String message) {}

  public static Readiness fromReasons(List<Reason> reasons) {
    List<Reason> sorted =
        reasons.stream()
            .sorted(Comparator.comparing((Reason reason) -> reason.code().getVerdict()).reversed())
            .toList();
    return new Readiness(
        sorted.isEmpty() ? Verdict.READY : sorted.get(0).code().getVerdict(), sorted);
  }

  public List<String> listMessages() {
    return reasons.stream().map(Reason::message).toList();
  }
}
