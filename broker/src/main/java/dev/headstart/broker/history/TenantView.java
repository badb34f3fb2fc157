package dev.headstart.broker.history;

import dev.headstart.core.config.Tenant;
import dev.headstart.core.config.TenantScope;
import dev.headstart.core.config.Tenants;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.CostStatus;
import dev.headstart.core.control.FleetStatus;
import dev.headstart.core.control.LoadStatus;
import dev.headstart.core.control.MatchStatus;
import dev.headstart.core.control.Readiness;
import dev.headstart.core.control.TenantStatus;
import dev.headstart.core.history.HistoryNote;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What a tenant's token sees of the cluster's figures. Each result is built from a list of what may
 * be shown, so a field that is added later stays hidden until someone decides on it here. The
 * fleet, the backlog and the latency follow all tenants' load, and are omitted.
 */
public record TenantView(TenantScope scope, Tenants tenants) {
  private static final ClusterStatus.Workers NO_WORKERS = new ClusterStatus.Workers(0, 0, 0);

  /** The conditions that no tenant's traffic causes, with texts that hold no figure. */
  private static final Map<Readiness.Code, String> VISIBLE_REASONS =
      Map.of(
          Readiness.Code.NO_CONTROLLER, "No controller is acting, so the figures are not current.",
          Readiness.Code.SHARD_UNAVAILABLE, "A shard is unavailable.",
          Readiness.Code.RESTORE_INCOMPLETE, "A restore is incomplete.",
          Readiness.Code.DISK_FULL, "New batches get 429, because the brokers lack disk space.",
          Readiness.Code.NO_WORKER, "No worker is running.",
          Readiness.Code.BROKER_UNREACHABLE, "A broker is unreachable.",
          Readiness.Code.DATA_LOST, "A recovery or a restore has removed messages.",
          Readiness.Code.SHADOW, "This is a shadow cluster: it saves no message.");

  /**
   * {@code matches} and {@code events} are those of all tenants, unlike the few in {@code status}.
   */
  public ClusterStatus confineStatus(
      ClusterStatus status, List<MatchStatus> matches, List<ClusterStatus.Event> events) {
    TenantStatus own = findOwnStatus(status.tenants());
    ClusterStatus.Controller controller = status.controller();
    Readiness readiness =
        Readiness.fromReasons(
            status.readiness().reasons().stream()
                .map(Readiness.Reason::code)
                .distinct()
                .flatMap(
                    code ->
                        Stream.ofNullable(VISIBLE_REASONS.get(code))
                            .map(text -> new Readiness.Reason(code, text)))
                .toList());
    return new ClusterStatus(
        status.timeMs(),
        status.ageMs(),
        controller == null
            ? null
            : new ClusterStatus.Controller(
                controller.brokerId(), controller.epoch(), null, null, null),
        confineBrokers(status.brokers()),
        NO_WORKERS,
        status.policy(),
        describePhase(own),
        selectCeiling(own, status.ceiling()),
        describeLoad(own),
        FleetStatus.EMPTY,
        CostStatus.ZERO,
        confineMatches(matches),
        events.stream().filter(event -> scope.includesMatch(event.match())).toList(),
        List.of(),
        status.shards().stream()
            .map(
                shard ->
                    new ClusterStatus.Shard(shard.id(), shard.leader(), shard.replicas(), 0, 0))
            .toList(),
        status.parameters(),
        status.replicasShareMachine(),
        readiness,
        readiness.listMessages(),
        scope.getTenantName(),
        List.of(own));
  }

  public static List<ClusterStatus.Broker> confineBrokers(List<ClusterStatus.Broker> brokers) {
    return brokers.stream()
        .map(
            broker ->
                new ClusterStatus.Broker(
                    broker.id(), broker.url(), null, broker.healthy(), broker.zone()))
        .toList();
  }

  /** Returns the tenant's own entry of {@code statuses}, which omit an idle tenant in a sample. */
  public TenantStatus findOwnStatus(List<TenantStatus> statuses) {
    String name = scope.getTenantName();
    return statuses.stream()
        .filter(status -> status.tenant().equals(name))
        .findAny()
        .orElseGet(
            () ->
                new TenantStatus(
                    name,
                    tenants
                        .findByName(name)
                        .filter(Tenant::hasCeiling)
                        .map(Tenant::ceilingPerSecond)
                        .orElse(null),
                    0,
                    0,
                    false));
  }

  HistoryNote.Sample confineSample(HistoryNote.Sample sample) {
    TenantStatus own = findOwnStatus(sample.tenants());
    return new HistoryNote.Sample(
        sample.timeMs(),
        describePhase(own),
        selectCeiling(own, sample.ceiling()),
        NO_WORKERS,
        describeLoad(own),
        0,
        confineMatches(sample.matches()),
        CostStatus.ZERO,
        List.of(),
        0,
        List.of(),
        List.of(),
        List.of(own));
  }

  /** The sum of the small matches has those of every tenant. */
  private List<MatchStatus> confineMatches(List<MatchStatus> matches) {
    return matches.stream()
        .filter(
            match ->
                scope.includesMatch(match.match())
                    && !match.match().equals(HistoryNote.OTHER_MATCHES))
        .toList();
  }

  private static String describePhase(TenantStatus own) {
    return own.alert() ? "alert" : "quiet";
  }

  private static double selectCeiling(TenantStatus own, double clusterCeiling) {
    return Math.min(clusterCeiling, Objects.requireNonNullElse(own.ceiling(), clusterCeiling));
  }

  private static LoadStatus describeLoad(TenantStatus own) {
    return new LoadStatus(
        own.offeredRate(),
        own.offeredRate() - own.refusedRate(),
        own.refusedRate(),
        Map.of(),
        null,
        0,
        0,
        0,
        null,
        0,
        null,
        0,
        0,
        Map.of());
  }
}
