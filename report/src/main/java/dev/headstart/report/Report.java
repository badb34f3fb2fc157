package dev.headstart.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.headstart.core.control.CostStatus;
import dev.headstart.core.control.ScalingDecision;
import dev.headstart.core.message.MatchEvent;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The report of a replay or a simulation. {@link ReportFiles} writes it with snake_case names.
 *
 * @param mode {@code live}, {@code simulated} or {@code shadow}
 * @param contractUnknown true if no window missed, but the brokers cannot know whether all held
 * @param parameters what a reader needs to interpret the figures: trace, scale, prices, delays
 * @param costByReason see {@link CostDivision}
 * @param costByTier the parts of {@code cost.warm}; only in a report of a cluster's history
 * @param audit present in live reports only
 * @param tenants empty without a {@code tenants} section
 */
public record Report(
    String mode,
    String policy,
    boolean contractHeld,
    boolean contractUnknown,
    Cost cost,
    Map<String, Double> costByReason,
    Map<String, Double> costByTier,
    @Nullable Audit audit,
    Totals totals,
    Contract contract,
    Map<String, Object> parameters,
    List<MatchVerdict> matches,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<TenantResult> tenants,
    List<ContractWindow> windows,
    List<SignalAccuracy> signals,
    List<GroundTruth.Burst> bursts,
    List<GroundTruth.Decoy> decoys,
    List<Event> events,
    List<Decision> decisions,
    List<TimelineRow> timeline) {

  public Report {
    tenants = Objects.requireNonNullElse(tenants, List.of());
  }

  /** Billed core-seconds. The parts are already priced and add up to {@code coreSeconds}. */
  public record Cost(
      double coreSeconds,
      double hot,
      double starting,
      double warm,
      double broker,
      double functions) {
    public static Cost sumParts(double hot, double starting, double warm, double broker) {
      return new Cost(hot + starting + warm + broker, hot, starting, warm, broker, 0);
    }

    public static Cost fromStatus(CostStatus cost) {
      return sumParts(cost.hot(), cost.starting(), cost.warm(), cost.broker())
          .addFunctions(cost.functions());
    }

    public Cost addFunctions(double added) {
      return new Cost(coreSeconds + added, hot, starting, warm, broker, functions + added);
    }
  }

  /**
   * The comparison of acknowledged messages with the scored output.
   *
   * @param keyStateErrors records whose key_sequence or key_score does not recompute
   * @param unexpected records that were refused, or that differ from the message sent
   */
  public record Audit(
      long acknowledged,
      long lost,
      long duplicated,
      long reordered,
      long keyStateErrors,
      long unexpected) {
    public long countViolations() {
      return lost + duplicated + reordered + keyStateErrors + unexpected;
    }
  }

  /**
   * Sums over the whole run. Each offered message is on time, late or refused.
   *
   * @param refused messages that got 429, except those that the contract permitted to refuse and a
   *     retry saved
   * @param late the other messages that were scored after the deadline, or not at all
   * @param permittedRefusals the part of {@code refused} above the ceiling or in a burst without a
   *     warning. The contract counts the rest as late.
   * @param retried messages that got 429 and were saved by a retry; only a history has them
   * @param stageMs the mean time of the scored messages in each stage; empty in a simulation
   * @param worstBurstP99Ms the highest p99 of scored messages in any burst; 0 without bursts
   */
  public record Totals(
      long offered,
      long refused,
      long onTime,
      long late,
      long permittedRefusals,
      long retried,
      long p99Ms,
      long worstBurstP99Ms,
      long coldStarts,
      Map<String, Double> stageMs) {
    public long countLateOrRefused() {
      return late + refused;
    }
  }

  /** A match event, whose name is {@code event}. {@code player} is empty if it names none. */
  public record Event(long timeMs, String match, String player, String event) {
    public Event {
      event = MatchEvent.normalizeName(event);
    }
  }

  /** One scaling decision: what was done, and why. */
  public record Decision(long timeMs, String action, String reason) {
    public static Decision of(ScalingDecision decision, long startMs) {
      ScalingDecision.Actions actions = decision.actions();
      String description =
          Stream.of(
                  "launch " + actions.launch(),
                  "resume " + actions.resume(),
                  "suspend " + actions.suspend(),
                  "terminate " + actions.terminate())
              .filter(action -> !action.endsWith(" 0"))
              .collect(Collectors.joining(", "));
      return new Decision(
          decision.timeMs() - startMs,
          description.isEmpty() ? decision.phase() : description,
          decision.reason());
    }
  }

  /** Returns the Unix time of the first second of a history's report, and 0 for any other. */
  long getStartMs() {
    return ((Number) parameters.getOrDefault(RangeReport.START_PARAMETER, 0L)).longValue();
  }

  public List<ContractWindow> listFailedWindows() {
    return windows.stream().filter(window -> !window.held()).toList();
  }

  /** Returns a view in which a second of the timeline names only the matches with messages. */
  Report withSparseTimeline() {
    List<TimelineRow> sparse =
        new AbstractList<>() {
          @Override
          public TimelineRow get(int second) {
            return timeline.get(second).withoutIdleMatches();
          }

          @Override
          public int size() {
            return timeline.size();
          }
        };
    return new Report(
        mode,
        policy,
        contractHeld,
        contractUnknown,
        cost,
        costByReason,
        costByTier,
        audit,
        totals,
        contract,
        parameters,
        matches,
        tenants,
        windows,
        signals,
        bursts,
        decoys,
        events,
        decisions,
        sparse);
  }
}
