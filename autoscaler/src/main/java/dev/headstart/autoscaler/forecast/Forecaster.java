package dev.headstart.autoscaler.forecast;

import dev.headstart.autoscaler.feedback.RampEstimator;
import dev.headstart.autoscaler.feedback.SignalStatistics;
import dev.headstart.autoscaler.signal.DigestMerger;
import dev.headstart.autoscaler.signal.DigestMerger.MatchTraffic;
import dev.headstart.autoscaler.signal.TopicTable;
import dev.headstart.autoscaler.signal.TrafficDigest;
import dev.headstart.autoscaler.signal.TrafficSampler;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.FairShare;
import dev.headstart.core.config.SignalsConfig.EventAction;
import dev.headstart.core.config.Tenant;
import dev.headstart.core.config.Tenants;
import dev.headstart.core.message.MatchEvent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Turns digests and match events into one forecast over all matches. Not thread-safe. */
public final class Forecaster {
  private static final int MAX_MATCH_COUNT = 4 * TrafficSampler.MAX_MATCH_COUNT;
  // An event that could belong to more matches than this has its own alert instead of theirs.
  private static final int MAX_ROUTED_MATCH_COUNT = 8;
  // Every proposal of the controller holds the saved warnings.
  private static final int MAX_SAVED_WARNING_COUNT = 2048;
  private static final int MAX_SAVED_MATCH_COUNT = 512;
  // Among many small matches, one always seems to pause.
  private static final double MIN_PAUSED_SHARE = 0.5;
  private static final long MATCH_IDLE_TIMEOUT_MS = 120_000;
  private static final long RESTORED_BURST_MS = 10_000;
  private static final int MAX_PENDING_DIGEST_COUNT = 256;

  /**
   * Follows a tenant's prefix in the name of the entry for its events beyond its share of the
   * entries.
   */
  private static final String EXCESS_EVENTS_NAME = "(other events)";

  /** Displaces any quiet match. */
  private static final MatchTraffic ANY_TRAFFIC =
      new MatchTraffic(Double.POSITIVE_INFINITY, List.of());

  private final AutoscalerConfig config;
  private final SignalStatistics statistics;
  private final RampEstimator ramp;
  private final SmallMatchPool pool;
  private final RateMeter meter = new RateMeter();
  private final TopicTable topics;
  private final Map<String, EventRouter> routersByTenant = new HashMap<>();
  private final DigestMerger merger = new DigestMerger();
  private final Map<String, MatchForecaster> matches = new TreeMap<>();
  private final List<TrafficDigest> pendingDigests = new ArrayList<>();
  private Tenants tenants = Tenants.NONE;
  private Map<String, Double> expectedPeaksByMatch = Map.of();
  private long restoredBurstEndMs = Long.MIN_VALUE;
  private long nextIntervalMs = Long.MIN_VALUE;

  public Forecaster(AutoscalerConfig config, SignalStatistics statistics, RampEstimator ramp) {
    this(config, statistics, ramp, new TopicTable());
  }

  /** Feeds {@code topics}, which only names the terms of the alerts. */
  public Forecaster(
      AutoscalerConfig config, SignalStatistics statistics, RampEstimator ramp, TopicTable topics) {
    this.topics = topics;
    this.config = config;
    this.statistics = statistics;
    this.ramp = ramp;
    pool = new SmallMatchPool(config.minRamp().toMillis());
  }

  public void setTenants(Tenants tenants) {
    this.tenants = tenants;
    routersByTenant.keySet().removeIf(name -> tenants.findByName(name).isEmpty());
  }

  /** Sets the {@code expected_peak} of the current fixtures, in messages per second. */
  public void setExpectedPeaks(Map<String, Double> expectedPeaksByMatch) {
    this.expectedPeaksByMatch = expectedPeaksByMatch;
  }

  /**
   * Adds new digests and events. The detectors advance at most once per digest interval on average.
   */
  public void addInputs(
      List<TrafficDigest> digests, List<MatchEvent> events, double ceiling, long nowMs) {
    events.forEach(event -> routeEvent(event, nowMs));
    pendingDigests.addAll(digests);
    if (nowMs < nextIntervalMs && pendingDigests.size() < MAX_PENDING_DIGEST_COUNT) {
      return;
    }
    nextIntervalMs =
        Math.max(
            Math.min(nextIntervalMs, nowMs) + TrafficDigest.INTERVAL_MS,
            nowMs + TrafficDigest.INTERVAL_MS / 2);
    Map<MatchForecaster, MatchTraffic> trafficByMatch = new HashMap<>();
    Map<String, MatchTraffic> offered = merger.mergeDigests(pendingDigests, nowMs);
    Map<String, MatchTraffic> admitted =
        QuotaFilter.capTraffic(offered, merger.getRatesByTenant(nowMs), tenants);
    evictSmallerMatches(admitted, nowMs);
    Stream<Map.Entry<String, MatchTraffic>> entries = admitted.entrySet().stream();
    if (matches.size() + admitted.size() > MAX_MATCH_COUNT) {
      // The largest matches take the free entries.
      entries = entries.sorted(Comparator.comparingDouble(entry -> -entry.getValue().rate()));
    }
    entries.forEachOrdered(
        entry ->
            trafficByMatch.merge(
                getMatch(entry.getKey(), nowMs), entry.getValue(), MatchTraffic::addRates));
    topics.addDigests(pendingDigests, nowMs);
    pendingDigests.clear();
    if (merger.hasFreshDigest(nowMs)) {
      meter.addRate(offered.values().stream().mapToDouble(MatchTraffic::rate).sum());
      double minTextRate = TextCoverage.MIN_RATE_OF_LARGEST_MATCH * getLargestBaselineRate();
      for (MatchForecaster match : matches.values()) {
        match.addRate(trafficByMatch.getOrDefault(match, MatchTraffic.NONE).rate(), ceiling, nowMs);
      }
      MatchForecaster combined = matches.get(TrafficSampler.OVERFLOW_MATCH);
      List<MatchForecaster> live =
          matches.values().stream()
              .filter(match -> match != combined && match.hasHadTraffic())
              .toList();
      int screenCount = TextCoverage.assignCoverage(live, minTextRate);
      for (MatchForecaster match : live) {
        match.addTexts(
            trafficByMatch.getOrDefault(match, MatchTraffic.NONE), minTextRate, screenCount, nowMs);
      }
      Map<String, Double> ratesByMatch = new LinkedHashMap<>();
      matches.forEach(
          (name, match) -> {
            if (match.hasHadTraffic()) {
              ratesByMatch.put(name, trafficByMatch.getOrDefault(match, MatchTraffic.NONE).rate());
            }
          });
      pool.addRates(ratesByMatch, isPoolHedged(), ceiling, nowMs);
      matches
          .values()
          .removeIf(
              match ->
                  nowMs - match.getLastActivityMs() > MATCH_IDLE_TIMEOUT_MS
                      && match.getAlert().getActiveWarnings().isEmpty());
    }
  }

  /** Opens and closes alerts, and returns the forecast for the next {@code horizonMs}. */
  public ClusterForecast updateForecast(double ceiling, long horizonMs, long nowMs) {
    List<MatchForecast> forecasts = new ArrayList<>();
    List<BurstRoom.MatchReach> reaches = new ArrayList<>();
    Phase phase = nowMs < restoredBurstEndMs ? Phase.BURST : Phase.QUIET;
    List<BurstTracker> trackers = new ArrayList<>();
    double forecastRate = 0;
    long alertAgeMs = -1;
    Rise rise = Rise.NONE;
    for (Map.Entry<String, MatchForecaster> entry : matches.entrySet()) {
      MatchForecaster match = entry.getValue();
      boolean isPooled = pool.containsMatch(entry.getKey());
      MatchForecast forecast =
          match.updateForecast(entry.getKey(), isPooled, ceiling, horizonMs, nowMs);
      forecasts.add(
          forecast.withAlertTerms(
              topics.updateAlertTerms(
                  entry.getKey(),
                  forecast.alertSignals(),
                  !forecast.signals().firings().isEmpty())));
      double expectedPeak =
          expectedPeaksByMatch.getOrDefault(entry.getKey(), Double.POSITIVE_INFINITY);
      reaches.add(
          new BurstRoom.MatchReach(
              forecast,
              // The load of a sparse match has its silences filled.
              isPooled ? forecast.measuredRate() : match.getBurst().getLoad(),
              match.getPeakRate(expectedPeak)));
      if (match.getBurst().isConfirmedAndRising()) {
        getRouter(entry.getKey()).recordBurst(entry.getKey());
      }
      phase = forecast.phase().compareTo(phase) > 0 ? forecast.phase() : phase;
      if (!isPooled) {
        trackers.add(match.getBurst());
        forecastRate += forecast.forecastRate();
        rise = rise.addRise(match.getRise(nowMs));
      }
      for (Warning warning : match.getAlert().getActiveWarnings()) {
        MatchEvent event = warning.event();
        String signal =
            event == null ? warning.signal().name().toLowerCase(Locale.ROOT) : event.event();
        alertAgeMs =
            Math.max(alertAgeMs, nowMs - warning.startMs() - config.getExtraLeadMs(signal));
      }
    }
    BurstTracker pooled = pool.getTracker().orElse(null);
    if (pooled != null) {
      Rise pooledRise = pooled.getRise(isPoolHedged(), config.maxRamp().toMillis(), nowMs);
      trackers.add(pooled);
      forecastRate += pooledRise.forecastRate(ceiling, horizonMs);
      rise = rise.addRise(pooledRise);
      phase = pooled.getPhase().compareTo(phase) > 0 ? pooled.getPhase() : phase;
    }
    double load = sumTrackers(trackers, BurstTracker::getLoad);
    return new ClusterForecast(
        phase,
        meter.getRate(),
        sumTrackers(trackers, tracker -> tracker.getRates().getRate(1)),
        sumTrackers(trackers, tracker -> tracker.getRates().getBaselineRate()),
        load,
        sumTrackers(trackers, tracker -> tracker.getLastingLoad(ceiling)),
        Math.min(ceiling, forecastRate),
        rise,
        trackers.stream().anyMatch(tracker -> tracker.isInWarnedBurst(ceiling)),
        trackers.stream()
            .mapToDouble(tracker -> tracker.getRates().getDriftDeviation())
            .reduce(0, Math::hypot),
        alertAgeMs < 0 ? OptionalLong.empty() : OptionalLong.of(alertAgeMs),
        merger.isComplete(nowMs),
        sumTrackers(trackers, BurstTracker::getPausedRate) > MIN_PAUSED_SHARE * load,
        forecasts,
        BurstRoom.compute(tenants, reaches, pooled != null && pooled.getPhase() == Phase.BURST));
  }

  private static double sumTrackers(
      List<BurstTracker> trackers, ToDoubleFunction<BurstTracker> getRate) {
    return trackers.stream().mapToDouble(getRate).reduce(0, Double::sum);
  }

  /** A named match that bursts leaves the pool, so only the warnings of the others cover it. */
  private boolean isPoolHedged() {
    MatchForecaster combined = matches.get(TrafficSampler.OVERFLOW_MATCH);
    return combined == null ? config.standingHedge() > 0 : combined.isHedged();
  }

  /** Returns the open warnings of the largest matches, with times relative to {@code nowMs}. */
  public Map<String, List<Warning>> saveWarnings(long nowMs) {
    List<Map.Entry<String, MatchForecaster>> alerted =
        matches.entrySet().stream()
            .filter(entry -> !entry.getValue().getAlert().getActiveWarnings().isEmpty())
            .sorted(Comparator.comparingDouble(entry -> -entry.getValue().getRecentRate()))
            .toList();
    Map<String, List<Warning>> saved = new TreeMap<>();
    int warningCount = 0;
    for (Map.Entry<String, MatchForecaster> entry : alerted) {
      List<Warning> warnings = entry.getValue().getAlert().getActiveWarnings();
      warningCount += warnings.size();
      if (warningCount > MAX_SAVED_WARNING_COUNT || saved.size() == MAX_SAVED_MATCH_COUNT) {
        break;
      }
      saved.put(
          entry.getKey(),
          warnings.stream().map(warning -> warning.compactEvent().shiftTimes(-nowMs)).toList());
    }
    return saved;
  }

  /** Reopens the warnings that {@link #saveWarnings} returned. */
  public void restoreWarnings(Map<String, List<Warning>> saved, long nowMs) {
    saved.forEach(
        (match, warnings) ->
            warnings.forEach(
                warning ->
                    getMatch(match, nowMs)
                        .getAlert()
                        .addConfirmedWarning(warning.shiftTimes(nowMs), nowMs)));
  }

  /** Discards the events of an earlier period as the controller, and their warnings. */
  public void clearEvents() {
    matches.values().forEach(match -> match.getAlert().clearEvents());
  }

  /**
   * Records an event that another controller handled {@code ageMs} ago. It opens only a warning
   * that was not saved because its match had no traffic yet.
   *
   * @param saved that controller's warnings, which show the matches to which it routed the event
   */
  public void restoreEvent(
      MatchEvent event, long ageMs, Map<String, List<Warning>> saved, long nowMs) {
    getRouter(event.match()).recordEvent(event, matches.keySet());
    if (ageMs <= MatchEvent.MAX_CANCELLATION_DELAY_MS) {
      // The events' matches must not take the entries that the saved warnings need.
      saved.keySet().forEach(match -> getMatch(match, nowMs));
      String compactMatch = Warning.compactIdentifier(event.match());
      MatchForecaster named = getEventEntry(event.match(), nowMs);
      Set<MatchForecaster> targets = new HashSet<>(Set.of(named));
      saved.forEach(
          (match, warnings) -> {
            if (warnings.stream()
                .map(Warning::event)
                .anyMatch(routed -> routed != null && routed.match().equals(compactMatch))) {
              targets.add(getMatch(match, nowMs));
            }
          });
      // Muting the overflow entry would also mute the saved warnings of other matches.
      if (named.usesSignals()
          && named != matches.get(TrafficSampler.OVERFLOW_MATCH)
          && !saved.containsKey(event.match())
          && named.getAlert().isWithinLifetime(ageMs)) {
        named.getAlert().setMuted(!named.hasHadTraffic());
        named.getAlert().addEvent(event, nowMs - ageMs);
        targets.remove(named);
      }
      targets.forEach(target -> target.getAlert().restoreEvent(event, nowMs - ageMs));
    }
  }

  /** Reports another controller's burst until this instance has the rate history to see it. */
  public void restoreBurst(long nowMs) {
    restoredBurstEndMs = nowMs + RESTORED_BURST_MS;
  }

  private void routeEvent(MatchEvent event, long nowMs) {
    MatchForecaster named = getEventEntry(event.match(), nowMs);
    EventRouter router = getRouter(event.match());
    router.recordEvent(event, matches.keySet());
    named.addEvent(event, nowMs);
    if (!named.hasHadTraffic()) {
      double minRate = TextCoverage.MIN_RATE_OF_LARGEST_MATCH * getLargestBaselineRate();
      List<String> liveMatches =
          matches.entrySet().stream()
              .filter(entry -> entry.getValue().hasHadTraffic())
              .filter(entry -> entry.getValue().getBurst().getLoad() > minRate)
              .map(Map.Entry::getKey)
              .filter(match -> !match.equals(TrafficSampler.OVERFLOW_MATCH))
              .toList();
      boolean isWarning = config.signals().getEventAction(event.event()) == EventAction.WARN;
      Tenant tenant = tenants.getOwner(event.match());
      List<String> ownMatches =
          liveMatches.stream().filter(match -> tenants.getOwner(match).equals(tenant)).toList();
      List<String> targets = router.selectTargets(event.match(), isWarning, ownMatches, nowMs);
      for (String target : targets) {
        MatchForecaster match = getMatch(target, nowMs);
        if (targets.size() <= MAX_ROUTED_MATCH_COUNT) {
          match.addEvent(event, nowMs);
        } else {
          named.getAudience().raiseRate(match.getRecentRate());
        }
      }
      // The named match may be one of those that the brokers report together.
      MatchForecaster combined = matches.get(TrafficSampler.OVERFLOW_MATCH);
      boolean mayBeCombined = combined != null && combined.getBurst().getLoad() > 0;
      if (mayBeCombined) {
        // The ranking replaces a match by one of twice its rate.
        named.getAudience().raiseRate(2 * meter.getRate() / TrafficSampler.MAX_MATCH_COUNT);
      }
      boolean mayBeLive = router.isPlaying(event.match()) || mayBeCombined;
      named.getAlert().setMuted(targets.isEmpty() && !liveMatches.isEmpty() && !mayBeLive);
    }
  }

  private EventRouter getRouter(String match) {
    return routersByTenant.computeIfAbsent(
        tenants.getOwner(match).name(), unused -> new EventRouter());
  }

  /**
   * Returns the entry for an event of {@code match}. With tenants it is never the overflow entry,
   * whose alert no ceiling bounds, and the tenants share the entries that events hold.
   */
  private MatchForecaster getEventEntry(String match, long nowMs) {
    MatchForecaster existing = matches.get(match);
    if (existing != null
        && !match.equals(TrafficSampler.OVERFLOW_MATCH)
        && (tenants.isEmpty() || isHeldByEvents(existing))) {
      return existing;
    }
    if (tenants.isEmpty()) {
      evictSmallerMatches(Map.of(match, ANY_TRAFFIC), nowMs + 1);
      return getMatch(match, nowMs);
    }
    Tenant tenant = tenants.getOwner(match);
    List<String> heldNames =
        matches.entrySet().stream()
            .filter(entry -> isHeldByEvents(entry.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    long ownCount = heldNames.stream().map(tenants::getOwner).filter(tenant::equals).count();
    boolean isExcess =
        FairShare.isExhausted(ownCount, heldNames.size(), MAX_MATCH_COUNT)
            || match.equals(TrafficSampler.OVERFLOW_MATCH);
    if (!isExcess) {
      evictSmallerMatches(Map.of(match, ANY_TRAFFIC), nowMs + 1);
    }
    return matches.computeIfAbsent(
        isExcess ? tenant.matchPrefix() + EXCESS_EVENTS_NAME : match,
        unused -> new MatchForecaster(config, statistics, ramp, nowMs));
  }

  private static boolean isHeldByEvents(MatchForecaster match) {
    return !match.hasHadTraffic() || !match.getAlert().getActiveWarnings().isEmpty();
  }

  private double getLargestBaselineRate() {
    return matches.entrySet().stream()
        .filter(entry -> !entry.getKey().equals(TrafficSampler.OVERFLOW_MATCH))
        .mapToDouble(entry -> entry.getValue().getBurst().getRates().getBaselineRate())
        .max()
        .orElse(0);
  }

  /** Frees an entry for each new match of {@code traffic} that has twice a quiet one's rate. */
  private void evictSmallerMatches(Map<String, MatchTraffic> traffic, long nowMs) {
    int freeCount = MAX_MATCH_COUNT - matches.size();
    if (traffic.size() <= freeCount) {
      return;
    }
    List<Double> addedRates =
        traffic.entrySet().stream()
            .filter(entry -> !matches.containsKey(entry.getKey()))
            .map(entry -> entry.getValue().rate())
            .sorted(Comparator.reverseOrder())
            .toList();
    List<Map.Entry<String, Double>> quiet =
        matches.entrySet().stream()
            .filter(entry -> entry.getValue().getLastActivityMs() < nowMs)
            .filter(entry -> entry.getValue().getAlert().getActiveWarnings().isEmpty())
            .map(entry -> Map.entry(entry.getKey(), entry.getValue().getRecentRate()))
            .sorted(Map.Entry.comparingByValue())
            .limit(Math.max(0, addedRates.size() - freeCount))
            .toList();
    for (int index = 0; index < quiet.size() && !addedRates.isEmpty(); index++) {
      // The overflow entry may exceed the limit, so freeCount may be negative.
      if (quiet.get(index).getValue() < addedRates.get(Math.max(0, freeCount + index)) / 2) {
        matches.remove(quiet.get(index).getKey());
      }
    }
  }

  private MatchForecaster getMatch(String match, long nowMs) {
    boolean tracked = matches.size() < MAX_MATCH_COUNT || matches.containsKey(match);
    return matches.computeIfAbsent(
        tracked ? match : TrafficSampler.OVERFLOW_MATCH,
        unused -> new MatchForecaster(config, statistics, ramp, nowMs));
  }
}
