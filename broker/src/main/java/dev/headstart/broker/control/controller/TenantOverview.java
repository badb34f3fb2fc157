package dev.headstart.broker.control.controller;

import dev.headstart.autoscaler.Decision;
import dev.headstart.autoscaler.forecast.MatchForecast;
import dev.headstart.broker.control.state.ControlState;
import dev.headstart.broker.control.state.RecordedEvent;
import dev.headstart.core.config.Tenant;
import dev.headstart.core.config.Tenants;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.MatchStatus;
import dev.headstart.core.control.TenantStatus;
import dev.headstart.core.history.HistoryNote;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The controller's figures for the tenants' own views of the status.
 *
 * @param matches the alerted and the busiest of each tenant
 * @param events the latest of each tenant, oldest first
 */
public record TenantOverview(
    List<TenantStatus> tenants, List<MatchStatus> matches, List<ClusterStatus.Event> events) {
  public static final TenantOverview EMPTY = new TenantOverview(List.of(), List.of(), List.of());

  private static final int MAX_EVENTS_PER_TENANT = 10;

  /** Every broker receives the overview four times a second. */
  private static final int MAX_MATCH_COUNT = 512;

  static TenantOverview create(
      Tenants tenants, Decision decision, ControlState state, TenantRateMeter meter, long nowMs) {
    if (tenants.isEmpty()) {
      return EMPTY;
    }
    Map<Integer, List<MatchForecast>> matchesByTenant =
        decision.matches().stream()
            .collect(Collectors.groupingBy(match -> tenants.getOwner(match.match()).index()));
    int limit =
        Math.max(
            1,
            Math.min(
                StatusCalculator.MAX_MATCHES,
                MAX_MATCH_COUNT / Math.max(1, matchesByTenant.size())));
    List<MatchStatus> matches =
        matchesByTenant.values().stream()
            .flatMap(own -> StatusCalculator.describeMatches(own, limit).stream())
            .toList();
    Set<Tenant> alerted =
        matches.stream()
            .filter(match -> match.alert() && !match.match().equals(HistoryNote.OTHER_MATCHES))
            .map(match -> tenants.getOwner(match.match()))
            .collect(Collectors.toSet());
    Map<String, Double> offeredRates =
        meter.measureRates(report -> report.admission().tenants().offered(), nowMs);
    Map<String, Double> refusedRates =
        meter.measureRates(report -> report.admission().tenants().refused(), nowMs);
    List<TenantStatus> statuses =
        tenants.listTenants().stream()
            .map(
                tenant ->
                    new TenantStatus(
                        tenant.name(),
                        tenant.hasCeiling() ? Double.valueOf(tenant.ceilingPerSecond()) : null,
                        offeredRates.getOrDefault(tenant.name(), 0.0),
                        refusedRates.getOrDefault(tenant.name(), 0.0),
                        alerted.contains(tenant)))
            .toList();
    int[] eventCounts = new int[statuses.size()];
    Deque<ClusterStatus.Event> events = new ArrayDeque<>();
    List<RecordedEvent> recorded = state.events().items();
    for (int index = recorded.size() - 1; index >= 0; index--) {
      if (eventCounts[tenants.getOwner(recorded.get(index).event().match()).index()]++
          < MAX_EVENTS_PER_TENANT) {
        events.addFirst(recorded.get(index).toStatus());
      }
    }
    return new TenantOverview(statuses, matches, List.copyOf(events));
  }
}
