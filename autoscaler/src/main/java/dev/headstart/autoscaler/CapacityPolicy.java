package dev.headstart.autoscaler;

import dev.headstart.autoscaler.feedback.BacklogFeedback;
import dev.headstart.autoscaler.feedback.LearnedValues;
import dev.headstart.autoscaler.feedback.ShortageClassifier;
import dev.headstart.autoscaler.feedback.TrafficProfile;
import dev.headstart.autoscaler.forecast.BurstRoom;
import dev.headstart.autoscaler.forecast.ClusterForecast;
import dev.headstart.autoscaler.forecast.Phase;
import dev.headstart.autoscaler.forecast.Rise;
import dev.headstart.autoscaler.plan.BurstLimits;
import dev.headstart.autoscaler.plan.CapacityPlanner;
import dev.headstart.autoscaler.plan.Supply;
import dev.headstart.autoscaler.plan.SuspensionSpare;
import dev.headstart.autoscaler.pool.Fleet;
import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.autoscaler.pool.PoolTarget;
import dev.headstart.autoscaler.pool.ReserveHolds;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.WarmTier;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;

/**
 * Chooses the target of each pool: the largest of the load, the planner's levels and the feedback
 * loop's correction. The last demand that raised a level names the reason. Not thread-safe.
 */
final class CapacityPolicy {
  private static final double DRIFT_DEVIATIONS = 3;
  private static final double SHRINK_TOLERANCE = 0.03;
  private static final double MIN_SUSPENDING_OF_RESERVE = 0.05;
  private static final double STANDBY_OF_CEILING = 0.15;

  // A new controller has no rate history, so it cannot see a ramp that is in progress.
  private static final long START_UP_HOLD_MS = 15_000;

  /**
   * What a target is chosen from.
   *
   * @param functionCapacity messages per second of the ready function instances
   * @param elapsedMs the time since the previous decision
   */
  record Inputs(
      Observation observation,
      ClusterForecast forecast,
      LearnedValues learned,
      Fleet fleet,
      double ceiling,
      double functionCapacity,
      long elapsedMs) {}

  private static final class Demand {
    final double[] levels;
    String reason = "load plus headroom";

    /** The hot capacity that the demands need which no alert has caused. */
    double capacityWithoutAlerts;

    Demand(int levelCount, double capacity) {
      levels = new double[levelCount];
      Arrays.fill(levels, capacity);
      capacityWithoutAlerts = capacity;
    }

    void raiseTo(String otherReason, double... otherLevels) {
      capacityWithoutAlerts =
          Math.max(capacityWithoutAlerts, otherLevels.length == 0 ? 0 : otherLevels[0]);
      raiseForAlert(otherReason, otherLevels);
    }

    void raiseForAlert(String otherReason, double... otherLevels) {
      double capacity = 0;
      for (int level = 0; level < levels.length; level++) {
        capacity = Math.max(capacity, level < otherLevels.length ? otherLevels[level] : 0);
        if (capacity > levels[level]) {
          levels[level] = capacity;
          // The slower tiers are full in any phase, and explain no action.
          reason = level < Math.min(2, levels.length - 1) ? otherReason : reason;
        }
      }
    }
  }

  private final HeadstartConfig headstart;
  private final AutoscalerConfig config;
  private final BacklogFeedback feedback;
  private final ShortageClassifier shortage = new ShortageClassifier();
  private final CapacityPlanner planner;
  private final ReserveHolds holds;

  private final double[] targets;
  private final KickoffCover kickoffs = new KickoffCover();
  private long uptimeMs;
  private double peakRate;
  private double capacityWithoutAlerts;

  CapacityPolicy(HeadstartConfig headstart, ReserveHolds holds) {
    this.headstart = headstart;
    this.config = headstart.autoscaler();
    this.feedback = new BacklogFeedback(headstart.admission().deadline().toMillis());
    this.planner = new CapacityPlanner(headstart);
    this.holds = holds;

    this.targets = new double[headstart.listWarmTiers().size() + 1];
  }

  PoolTarget chooseTarget(Inputs inputs, long nowMs) {
    Observation observation = inputs.observation();
    ClusterForecast forecast = inputs.forecast();
    LearnedValues learned = inputs.learned();
    Fleet fleet = inputs.fleet();
    long elapsedMs = inputs.elapsedMs();
    uptimeMs += elapsedMs;
    RuntimeSettings settings = observation.settings();
    double ceiling = inputs.ceiling();
    Supply supply = Supply.create(headstart, learned, ceiling, observation.maxWaitMs());
    // A bounded alert must not raise the cover for all others.
    if (forecast.room().alert().isUnbounded()) {
      supply = selectAlertSupply(forecast, supply);
    }
    double hotCapacity = fleet.getCapacity(PoolState.HOT) + inputs.functionCapacity();
    feedback.addReading(
        observation.backlog(), observation.capacityRefusedCount(), hotCapacity, nowMs);
    shortage.addRates(
        forecast.load(),
        forecast.complete() ? forecast.offeredRate() : Double.POSITIVE_INFINITY,
        hotCapacity,
        nowMs);
    shortage.setRefusing(feedback.isRefusing(nowMs), supply.getSlowestResumeMs());
    if (forecast.rise().onset() == Rise.Onset.WARNED) {
      shortage.recordWarnedRise();
    }
    List<RuntimeSettings.Fixture> fixtures =
        settings.listFixturesWithin(2 * learned.coldStartMs() + 60_000, observation.wallClockMs());
    // No event ends a match, because a wrong one must not remove cover. If a report is missing, the
    // backlog and the refusals show the traffic.
    holds.advanceTime(
        elapsedMs,
        forecast.complete(),
        forecast.load() > 0
            || (!forecast.complete()
                && (observation.backlog().messageCount() > 0
                    || observation.capacityRefusedCount() > 0))
            || !observation.events().isEmpty()
            || !fixtures.isEmpty(),
        forecast.alertAgeMs().isPresent() || feedback.isRefusing(nowMs));

    double load =
        shortage.isRecovering()
            ? Math.min(forecast.load(), shortage.getCapacityLimit())
            : forecast.load();
    BurstLimits limits =
        BurstLimits.create(
            config,
            learned,
            load,
            forecast.lastingLoad(),
            forecast.baselineRate(),
            ceiling,
            settings.resolvePeak(headstart, fixtures));
    peakRate = limits.peakRate();
    Demand demand =
        holds.isReserveNeeded()
            ? findDemand(forecast, supply, limits, nowMs)
            : new Demand(targets.length, feedback.getDrainCapacity(0, Double.POSITIVE_INFINITY));
    demand.raiseTo(
        "an announced kickoff",
        kickoffs.getCapacity(
            observation,
            fixtures,
            forecast,
            Math.max(
                learned.getTrafficOrEmpty().meanRate(),
                CapacityPlanner.TYPICAL_LOAD_OF_CEILING * ceiling)));
    for (int level = 0; level < targets.length; level++) {
      double capacity = demand.levels[level];
      // A resume is billed without scoring, so following every fluctuation costs more than it
      // saves.
      double tolerance = SHRINK_TOLERANCE * Math.min(capacity, forecast.load());
      targets[level] =
          Math.min(
              supply.reserveCapacity(),
              Math.max(capacity, Math.min(targets[level], capacity + tolerance)));
    }
    capacityWithoutAlerts = Math.min(supply.reserveCapacity(), demand.capacityWithoutAlerts);
    int pinnedCount =
        Math.min(config.maxWorkers(), settings.getPinnedWorkerCount(observation.wallClockMs()));
    int minHotCount = Math.max(config.minWorkers(), pinnedCount);
    double[] levels =
        planner.fillReserve(
            supply,
            limits,
            targets.clone(),
            Math.max(targets[0], minHotCount * learned.workerRate()),
            holds.isReserveNeeded()
                ? SuspensionSpare.extendReserve(
                    headstart, learned.workerRate(), supply.getPeakCapacity(limits))
                : getStandbyCapacity(observation, learned, ceiling));
    String reason =
        pinnedCount * learned.workerRate() > levels[0] ? "pinned minimum fleet" : demand.reason;
    // One spare worker probes each avoided tier.
    List<WarmTier> tiers = headstart.listWarmTiers();
    long spareCount = tiers.stream().filter(tier -> learned.isAvoided(tier, tiers)).count();
    return new PoolTarget(
        Arrays.stream(levels).mapToObj(level -> level + spareCount * learned.workerRate()).toList(),
        Math.min(forecast.load(), levels[0]),
        minHotCount,
        SuspensionSpare.computeShare(headstart) > 0 || forecast.alertAgeMs().isPresent()
            ? Math.max(
                MIN_SUSPENDING_OF_RESERVE * supply.reserveCapacity(),
                fleet.getTotalCapacity() + inputs.functionCapacity() - ceiling)
            : Double.POSITIVE_INFINITY,
        chooseShrink(forecast, levels[levels.length - 1] >= supply.getPeakCapacity(limits)),
        forecast.describePhase() + ": " + reason);
  }

  void restoreEvent(PastEvent past) {
    kickoffs.recordEvent(past.event(), past.wallClockMs());
  }

  /** Returns the highest total rate for which the latest target was sized. */
  double getPeakRate() {
    return peakRate;
  }

  /** Returns the hot capacity that the latest target would have without its alerts. */
  double getCapacityWithoutAlerts() {
    return capacityWithoutAlerts;
  }

  /** Returns whether waiting or retrying producers make the offered rate differ from the demand. */
  boolean isRateDistorted() {
    return shortage.isRecovering() || feedback.isStale();
  }

  private Demand findDemand(
      ClusterForecast forecast, Supply supply, BurstLimits limits, long nowMs) {
    double load = limits.load();
    Demand demand =
        new Demand(
            targets.length,
            Math.max(
                limits.getMinHotCapacity(), load + DRIFT_DEVIATIONS * forecast.driftDeviation()));
    double[] quiet = planner.planCover(supply, limits, OptionalLong.empty());
    demand.raiseTo("cover for a burst without a timely warning", quiet);
    BurstRoom room = forecast.room();
    Supply alertSupply = room.alert().isUnbounded() ? supply : selectAlertSupply(forecast, supply);
    if (forecast.alertAgeMs().isPresent()) {
      demand.raiseForAlert(
          "hedge against the steepest ramp",
          planWithinRoom(
              quiet,
              limits,
              room.alert(),
              bounded -> planner.planCover(alertSupply, bounded, forecast.alertAgeMs())));
    }
    if (!shortage.isRecovering()) {
      String reason = "rate forecast one resume delay ahead";
      if (forecast.rise().onset() == Rise.Onset.WARNED) {
        demand.raiseForAlert(
            reason,
            planWithinRoom(
                quiet,
                limits,
                room.rise(),
                bounded -> planner.planRise(alertSupply, bounded, forecast.rise())));
      } else {
        demand.raiseTo(reason, planner.planRise(supply, limits, forecast.rise()));
      }
    }
    demand.raiseTo("backlog drain", feedback.getDrainCapacity(load, shortage.getCapacityLimit()));
    if (feedback.isRefusing(nowMs)) {
      double limit = shortage.getCapacityLimit();
      demand.raiseTo(
          Double.isInfinite(limit)
              ? "capacity refusals hide the demand"
              : "catching up after a loss of capacity",
          limit);
    }
    return demand;
  }

  private Supply selectAlertSupply(ClusterForecast forecast, Supply supply) {
    return forecast.countAlertedMatches() > 1
        ? supply.allowTwoFailovers(config.failoverStall().toMillis())
        : supply;
  }

  /**
   * Plans for a load that can rise by only {@code room}, and adds at most that to {@code quiet}.
   */
  private static double[] planWithinRoom(
      double[] quiet,
      BurstLimits limits,
      BurstRoom.Bound room,
      Function<BurstLimits, double[]> plan) {
    double[] levels = plan.apply(limits.limitRise(room.audienceRate(), room.admittedRate()));
    Arrays.setAll(levels, level -> Math.min(levels[level], quiet[level] + room.admittedRate()));
    return levels;
  }

  /** A rise stops the shrinking unless the plan already covers its worst case. */
  private PoolTarget.Shrink chooseShrink(ClusterForecast forecast, boolean coversPeak) {
    if (uptimeMs < START_UP_HOLD_MS
        || (forecast.phase() == Phase.BURST && forecast.rise().onset() != Rise.Onset.WARNED)
        || !forecast.complete()
        || forecast.paused()
        || !feedback.allowsShrink()) {
      return PoolTarget.Shrink.NONE;
    }
    if (!holds.isReserveNeeded()) {
      return PoolTarget.Shrink.RELEASE;
    }
    // The hold keeps what an alert has launched beyond a target that is too small for the peak.
    return !coversPeak && holds.getCoverHoldMs() > 0
        ? PoolTarget.Shrink.SUSPEND
        : PoolTarget.Shrink.TERMINATE;
  }

  /** Returns the capacity that serves an unscheduled kickoff while the reserve is launched. */
  private static double getStandbyCapacity(
      Observation observation, LearnedValues learned, double ceiling) {
    if (observation.settings().hasFixtureAfter(observation.wallClockMs())) {
      return 0;
    }
    TrafficProfile traffic = learned.getTrafficOrEmpty();
    return Math.max(STANDBY_OF_CEILING * ceiling, 2 * traffic.meanRate());
  }
}
