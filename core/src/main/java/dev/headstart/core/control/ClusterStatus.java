package dev.headstart.core.control;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.PricesConfig;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/status}, the same on every broker up to {@code ageMs}.
 *
 * @param timeMs wall-clock time of the answering broker
 * @param ageMs time since the controller computed these figures; null if none has yet
 * @param controller null while the answering broker knows of no controller
 * @param workers the size of each pool
 * @param policy {@code signal} or {@code feedback}
 * @param phase the policy's phase, such as {@code quiet} or {@code alert}, or {@code unknown}
 * @param ceiling the admission ceiling in messages per second
 * @param matches the busiest live matches
 * @param events the most recent match events, oldest first
 * @param cost cumulative since the cluster was created
 * @param replicasShareMachine whether two brokers run on one machine
 * @param warnings the messages of the readiness reasons
 * @param tenant the tenant of the request's token. The status then has only that tenant's load,
 *     matches and events, and zeros for the fleet and the cost.
 * @param tenants empty without a {@code tenants} section
 */
public record ClusterStatus(
    long timeMs,
    @Nullable Long ageMs,
    @Nullable Controller controller,
    List<Broker> brokers,
    Workers workers,
    String policy,
    String phase,
    double ceiling,
    LoadStatus load,
    FleetStatus fleet,
    CostStatus cost,
    List<MatchStatus> matches,
    List<Event> events,
    List<SignalRecord> signalRecords,
    List<Shard> shards,
    Parameters parameters,
    boolean replicasShareMachine,
    Readiness readiness,
    List<String> warnings,
    @Nullable String tenant,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<TenantStatus> tenants) {
  public ClusterStatus {
    tenants = Objects.requireNonNullElse(tenants, List.of());
  }

  /**
   * The acting controller.
   *
   * @param reconcileMs time from its election until every connected agent had accepted its epoch;
   *     null until then
   * @param lastFanOut the delivery of its latest decision; null before the first
   * @param largestFanOut the delivery of its decision that addressed the most agents
   */
  public record Controller(
      int brokerId,
      long epoch,
      @Nullable Long reconcileMs,
      @Nullable FanOut lastFanOut,
      @Nullable FanOut largestFanOut) {}

  /** The time from a decision, through its commit, to the last of its agents' acknowledgements. */
  public record FanOut(int agents, long durationMs) {}

  /**
   * One broker.
   *
   * @param pid the last known process id; null if the broker has never reported
   * @param healthy whether the broker has reported recently
   * @param zone its {@code node.zone}; null if it has none
   */
  public record Broker(
      int id, String url, @Nullable Long pid, boolean healthy, @Nullable String zone) {}

  /** Worker counts. {@code starting} includes resuming workers, and {@code hot} draining ones. */
  public record Workers(int hot, int starting, int warm) {}

  /** A match event, with the wall-clock time at which a broker received it. */
  public record Event(long timeMs, String match, String event, @Nullable String player) {}

  /**
   * How often one signal's warnings were followed by a burst, since the cluster was created.
   *
   * @param totalLeadMs the sum over the hits of the time from the warning to the burst's onset
   */
  public record SignalRecord(String signal, long hits, long falseAlarms, long totalLeadMs) {}

  /** The answering broker's configured values, which a report states beside its figures. */
  public record Parameters(
      long deadlineMs,
      long coldStartMs,
      long resumeMs,
      PricesConfig prices,
      String scorer,
      boolean shadow) {
    public static Parameters fromConfig(HeadstartConfig config) {
      return new Parameters(
          config.admission().deadline().toMillis(),
          config.autoscaler().coldStart().toMillis(),
          config.autoscaler().resume().toMillis(),
          config.prices(),
          config.cluster().shadow() ? "simulated" : config.worker().scorer(),
          config.cluster().shadow());
    }
  }

  /**
   * One shard. {@code leader} and {@code replicas} are broker ids; the leader may be unknown.
   *
   * @param lateMessages scored after the deadline since the leader's election
   */
  public record Shard(
      int id, @Nullable Integer leader, List<Integer> replicas, long backlog, long lateMessages) {}
}
