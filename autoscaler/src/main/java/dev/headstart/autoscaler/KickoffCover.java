package dev.headstart.autoscaler;

import dev.headstart.autoscaler.forecast.ClusterForecast;
import dev.headstart.autoscaler.forecast.MatchForecast;
import dev.headstart.autoscaler.signal.TrafficSampler;
import dev.headstart.core.config.FairShare;
import dev.headstart.core.config.Tenant;
import dev.headstart.core.config.Tenants;
import dev.headstart.core.message.MatchEvent;
import dev.headstart.core.message.MatchEventType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Holds hot capacity for the traffic that an announced kickoff brings at once, which no resume
 * could follow. Not thread-safe.
 */
final class KickoffCover {
  // A kickoff may be this late.
  private static final long HOLD_MS = 900_000;
  private static final double MARGIN = 1.5;
  private static final double BEGUN_OF_EXPECTED_RATE = 0.1;

  private final Map<String, Long> eventEndMsByMatch = new HashMap<>();

  private Tenants tenants = Tenants.NONE;

  void recordEvent(MatchEvent event, long wallClockMs) {
    if (event.event().equals(MatchEventType.KICKOFF.getWireName())) {
      eventEndMsByMatch.values().removeIf(endMs -> endMs <= wallClockMs);
      Tenant tenant = tenants.getOwner(event.match());
      long ownCount =
          tenants.isEmpty()
              ? 0
              : eventEndMsByMatch.keySet().stream()
                  .map(tenants::getOwner)
                  .filter(tenant::equals)
                  .count();
      if (!FairShare.isExhausted(
          ownCount, eventEndMsByMatch.size(), TrafficSampler.MAX_MATCH_COUNT)) {
        eventEndMsByMatch.put(event.match(), wallClockMs + HOLD_MS / 5);
      }
    }
  }

  /** Returns the messages per second to hold, or 0, if a match brings {@code expectedRate}. */
  double getCapacity(
      Observation observation,
      List<RuntimeSettings.Fixture> fixtures,
      ClusterForecast forecast,
      double expectedRate) {
    long nowMs = observation.wallClockMs();
    tenants = forecast.room().tenants();
    Set<String> begunMatches =
        forecast.matches().stream()
            .filter(match -> match.signals().rate() > BEGUN_OF_EXPECTED_RATE * expectedRate)
            .map(MatchForecast::match)
            .collect(Collectors.toSet());
    Predicate<String> isSilent = name -> !begunMatches.contains(name);
    for (MatchEvent event : observation.events()) {
      if (isSilent.test(event.match())) {
        recordEvent(event, nowMs);
      }
    }
    List<String> announced =
        Stream.concat(
                eventEndMsByMatch.entrySet().stream()
                    .filter(entry -> nowMs < entry.getValue())
                    .map(Map.Entry::getKey),
                fixtures.stream()
                    .filter(fixture -> nowMs < fixture.startMs() + HOLD_MS)
                    .map(RuntimeSettings.Fixture::match))
            .toList();
    double tenantCeilings =
        announced.stream()
            .map(tenants::getOwner)
            .distinct()
            .mapToDouble(Tenant::ceilingPerSecond)
            .sum();
    return announced.isEmpty()
        ? 0
        : Math.min(MARGIN * expectedRate, tenantCeilings)
            + (announced.stream().anyMatch(isSilent) ? forecast.load() : 0);
  }
}
