package dev.headstart.core.history;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_EMPTY;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.CostStatus;
import dev.headstart.core.control.LoadStatus;
import dev.headstart.core.control.MatchStatus;
import dev.headstart.core.control.Refusal;
import dev.headstart.core.control.ScalingDecision;
import dev.headstart.core.control.TenantStatus;
import dev.headstart.core.control.TierStatus;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one broker has added to the cluster's history. It is stored as JSON, so a later release must
 * keep reading these fields, and those of the status records in it.
 *
 * @param timeMs the start of the interval of {@code traffic}, which lies within one second. With
 *     {@code brokerId} it identifies the note, which may be stored twice.
 * @param run since release 0.5, the position of this note among those of its broker's process. Such
 *     a broker writes a note in every second, so a second without one shows that it was not
 *     running.
 * @param sample once a second, from the controller's broker, like {@code events} and {@code
 *     decisions}. A new controller repeats the latest of those two.
 */
public record HistoryNote(
    long timeMs,
    int brokerId,
    List<Traffic> traffic,
    @Nullable Sample sample,
    List<ClusterStatus.Event> events,
    List<ScalingDecision> decisions,
    @Nullable RunPosition run) {
  /** Creates a note of a release before 0.5. */
  public HistoryNote(
      long timeMs,
      int brokerId,
      List<Traffic> traffic,
      @Nullable Sample sample,
      List<ClusterStatus.Event> events,
      List<ScalingDecision> decisions) {
    this(timeMs, brokerId, traffic, sample, events, decisions, null);
  }

  /**
   * Numbers the notes of one process, so that a lost one is known.
   *
   * @param startMs identifies the process
   * @param number counts from 0 without gaps
   * @param last whether the process then stopped in order, and so lost no counts
   */
  public record RunPosition(long startMs, long number, boolean last) {}

  /** Stands for the matches that a broker has no room to count by name. */
  public static final String OTHER_MATCHES = "(other matches)";

  /**
   * One match's messages at this broker's ingress. Since release 0.5, a report takes the counts of
   * a cluster that saves from {@link LatencyPage}, and only a shadow cluster notes any wait.
   *
   * @param offered what the detectors saw, including a retry from another broker. In a shadow
   *     cluster it is the count at ingress.
   * @param refused the messages of the batches whose first attempt got 429
   * @param readmitted the messages of the batches that were saved after such an attempt
   * @param countsByWaitMs the other messages whose acknowledgement took at least 300 ms
   * @param countsByPartWaitMs the other messages of large batches, by the time from the batch's
   *     arrival until their part was saved, if that is at least 300 ms. Format 1 has them in {@code
   *     countsByWaitMs}.
   * @param countsByRetryAgeMs the messages of retries, by the time since their first attempt at any
   *     broker, if that is at least 300 ms and the batch was not refused above the ceiling. Format
   *     1 lacks it.
   * @param simulatedLatencyMs in a shadow cluster, that of the messages that were not refused
   */
  public record Traffic(
      String match,
      long offered,
      Map<Refusal.Reason, Long> refused,
      long readmitted,
      Map<Long, Long> countsByWaitMs,
      @JsonInclude(NON_EMPTY) Map<Long, Long> countsByPartWaitMs,
      @JsonInclude(NON_EMPTY) Map<Long, Long> countsByRetryAgeMs,
      @Nullable Long simulatedLatencyMs) {
    public Traffic {
      countsByPartWaitMs = Objects.requireNonNullElse(countsByPartWaitMs, Map.of());
      countsByRetryAgeMs = Objects.requireNonNullElse(countsByRetryAgeMs, Map.of());
    }

    public long countRefused() {
      return refused.values().stream().mapToLong(Long::longValue).sum();
    }
  }

  /**
   * The figures of {@link ClusterStatus} that change over time.
   *
   * @param problems the codes of the readiness reasons
   * @param tenants those that are not idle
   */
  public record Sample(
      long timeMs,
      String phase,
      double ceiling,
      ClusterStatus.Workers workers,
      LoadStatus load,
      double coreSeconds,
      List<MatchStatus> matches,
      CostStatus cost,
      List<TierStatus> tiers,
      long coldStarts,
      List<ClusterStatus.SignalRecord> signalRecords,
      List<String> problems,
      @JsonInclude(NON_EMPTY) List<TenantStatus> tenants) {
    public Sample {
      tenants = Objects.requireNonNullElse(tenants, List.of());
    }

    public static Sample of(ClusterStatus status, long timeMs) {
      return new Sample(
          timeMs,
          status.phase(),
          status.ceiling(),
          status.workers(),
          status.load(),
          status.cost().coreSeconds(),
          status.matches().stream().map(MatchStatus::withoutTerms).toList(),
          status.cost(),
          status.fleet().tiers(),
          status.fleet().coldStarts(),
          status.signalRecords(),
          status.readiness().reasons().stream()
              .map(reason -> reason.code().getWireName())
              .distinct()
              .toList(),
          status.tenants().stream().filter(tenant -> !tenant.isIdle()).toList());
    }
  }
}
