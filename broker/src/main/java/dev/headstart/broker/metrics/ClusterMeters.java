package dev.headstart.broker.metrics;

import dev.headstart.autoscaler.forecast.Phase;
import dev.headstart.autoscaler.signal.SignalKind;
import dev.headstart.broker.control.controller.StatusCalculator;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.CostStatus;
import dev.headstart.core.control.FleetStatus;
import dev.headstart.core.control.LoadStatus;
import dev.headstart.core.control.Readiness;
import dev.headstart.core.control.TierStatus;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Exposes {@link ClusterStatus} as {@code headstart.cluster.*} meters. Every broker reports the
 * same cluster-wide values. No label holds a match, player, producer, agent or worker id.
 */
final class ClusterMeters {
  private static final String PREFIX = "headstart.cluster.";

  private final Set<String> tierNames = ConcurrentHashMap.newKeySet();
  private final MeterRegistry registry;
  private final AtomicReference<ClusterStatus> current;

  ClusterMeters(MeterRegistry registry, ClusterStatus initial) {
    this.registry = registry;
    current = new AtomicReference<>(initial);
    registerLoad();
    registerFleet();
    registerController();
    registerReadiness();
  }

  /** Sets the status that the meters read, so that one scrape is consistent. */
  void setStatus(ClusterStatus status) {
    current.set(status);
    status.fleet().tiers().stream()
        .map(TierStatus::name)
        .filter(tierNames::add)
        .forEach(this::registerTier);
  }

  private void registerTier(String name) {
    Map.<String, ToDoubleFunction<TierStatus>>of(
            "warm",
            TierStatus::warm,
            "suspending",
            TierStatus::suspending,
            "resuming",
            TierStatus::resuming)
        .forEach(
            (state, count) ->
                addGauge(
                    "tier.workers",
                    "Workers that are in, entering or leaving a warm tier",
                    status ->
                        status.fleet().tiers().stream()
                            .filter(tier -> tier.name().equals(name))
                            .mapToDouble(count)
                            .sum(),
                    "tier",
                    name,
                    "state",
                    state));
  }

  private void registerLoad() {
    Map.<String, ToDoubleFunction<LoadStatus>>of(
            "offered",
            LoadStatus::offeredRate,
            "admitted",
            LoadStatus::admittedRate,
            "refused",
            LoadStatus::refusedRate,
            "scored",
            LoadStatus::scoredRate)
        .forEach(
            (stage, rate) ->
                addGauge(
                    "message.rate",
                    "Messages per second",
                    status -> rate.applyAsDouble(status.load()),
                    "stage",
                    stage));
    addGauge("ceiling", "Admission ceiling in messages per second", ClusterStatus::ceiling);
    addGauge(
        "capacity",
        "Messages per second that the hot pool can score",
        status -> status.load().capacity());
    addGauge(
        "forecast",
        "Messages per second for which the hot pool is being sized",
        status -> status.load().forecast());
    addGauge(
        "backlog.messages",
        "Acknowledged messages without a score",
        status -> (double) status.load().backlog());
    addGauge(
        "latency.p99.seconds",
        "The worst shard's p99 from admission to score",
        status -> convertToSeconds(status.load().p99Ms()));
    for (Phase phase : Phase.values()) {
      String name = StatusCalculator.formatName(phase);
      addGauge(
          "phase",
          "1 for the current phase",
          status -> status.phase().equals(name) ? 1 : 0,
          "phase",
          name);
    }
    for (SignalKind signal : SignalKind.values()) {
      String name = StatusCalculator.formatName(signal);
      addGauge(
          "signal.strength",
          "The highest strength over all matches; a signal fires at 1",
          status ->
              status.matches().stream()
                  .mapToDouble(match -> match.signals().getOrDefault(name, 0.0))
                  .max()
                  .orElse(0),
          "signal",
          name);
    }
  }

  private void registerFleet() {
    Map.<String, ToDoubleFunction<ClusterStatus.Workers>>of(
            "hot",
            ClusterStatus.Workers::hot,
            "starting",
            ClusterStatus.Workers::starting,
            "warm",
            ClusterStatus.Workers::warm)
        .forEach(
            (pool, count) ->
                addGauge(
                    "workers",
                    "Workers by pool",
                    status -> count.applyAsDouble(status.workers()),
                    "pool",
                    pool));
    Map.<String, ToDoubleFunction<CostStatus>>of(
            "hot",
            CostStatus::hot,
            "starting",
            CostStatus::starting,
            "warm",
            CostStatus::warm,
            "functions",
            CostStatus::functions,
            "broker",
            CostStatus::broker)
        .forEach(
            (part, cost) ->
                addGauge(
                    "cost.core.seconds",
                    "Priced core-seconds since the cluster was created",
                    status -> cost.applyAsDouble(status.cost()),
                    "part",
                    part));
    addGauge("agents", "Reachable and fenced agents", status -> status.fleet().agents());
    addGauge("slots", "Worker slots of those agents", status -> status.fleet().slots());
    addGauge(
        "worker.rate",
        "Learned messages per second of one worker",
        status -> status.fleet().workerRate());
    addGauge(
        "reserve.complete",
        "1 if the reserve is held and the planned pools are built",
        status -> status.fleet().reserveComplete() ? 1 : 0);
    addGauge(
        "ceiling.reachable",
        "1 if the usable slots can score the ceiling",
        status -> status.fleet().ceilingReachable() ? 1 : 0);
    addCounter("cold.starts", "Workers launched", FleetStatus::coldStarts);
    addCounter("resumes", "Workers resumed", FleetStatus::resumes);
    addCounter(
        "failed.workers",
        "Workers that exited, froze or lost their agent",
        FleetStatus::failedWorkers);
    addGauge(
        "rejected.commands",
        "Stale commands that the running agents have rejected",
        status -> (double) status.fleet().rejectedCommands());
  }

  private void registerReadiness() {
    addLocalGauge(
        "ready",
        "1 if the readiness verdict is ready",
        status -> status.readiness().verdict() == Readiness.Verdict.READY ? 1 : 0);
    for (Readiness.Code code : EnumSet.complementOf(EnumSet.of(Readiness.Code.UNKNOWN))) {
      addLocalGauge(
          "readiness.reasons",
          "Current reasons why the verdict is not ready",
          status ->
              (double)
                  status.readiness().reasons().stream()
                      .filter(reason -> reason.code() == code)
                      .count(),
          "code",
          code.getWireName(),
          "verdict",
          code.getVerdict().getWireName());
    }
  }

  private void registerController() {
    addLocalGauge(
        "controller.acting",
        "1 while this broker receives updates from a controller",
        status -> status.controller() == null ? 0 : 1);
    addLocalGauge(
        "unreachable.brokers",
        "Brokers that this broker cannot reach",
        status -> (double) status.brokers().stream().filter(broker -> !broker.healthy()).count());
    addLocalGauge(
        "leaderless.shards",
        "Shards for which this broker knows no leader",
        status ->
            (double) status.shards().stream().filter(shard -> shard.leader() == null).count());
    addControllerGauge(
        "epoch", "The controller's epoch", controller -> (double) controller.epoch());
    addControllerGauge(
        "reconcile.seconds",
        "Time from the election until the agents had accepted the epoch",
        controller -> convertToSeconds(controller.reconcileMs()));
    addFanOutGauges("last", controller -> Optional.ofNullable(controller.lastFanOut()));
    addFanOutGauges("largest", controller -> Optional.ofNullable(controller.largestFanOut()));
  }

  private void addFanOutGauges(
      String decision, Function<ClusterStatus.Controller, Optional<ClusterStatus.FanOut>> fanOut) {
    addControllerGauge(
        "fan.out.seconds",
        "Time from a decision to its last agent's acknowledgement",
        controller ->
            convertToSeconds(
                fanOut.apply(controller).map(ClusterStatus.FanOut::durationMs).orElse(null)),
        "decision",
        decision);
    addControllerGauge(
        "fan.out.agents",
        "Agents that acknowledged a decision",
        controller -> fanOut.apply(controller).map(ClusterStatus.FanOut::agents).orElse(0),
        "decision",
        decision);
  }

  private void addControllerGauge(
      String name,
      String description,
      ToDoubleFunction<ClusterStatus.Controller> value,
      String... tags) {
    addGauge(
        "controller." + name,
        description,
        status -> value.applyAsDouble(Objects.requireNonNull(status.controller())),
        tags);
  }

  /** The gauge is NaN without a controller: a stale value would suppress or prolong an alert. */
  private void addGauge(
      String name, String description, ToDoubleFunction<ClusterStatus> value, String... tags) {
    addLocalGauge(
        name,
        description,
        status -> status.controller() == null ? Double.NaN : value.applyAsDouble(status),
        tags);
  }

  private void addLocalGauge(
      String name, String description, ToDoubleFunction<ClusterStatus> value, String... tags) {
    Gauge.builder(PREFIX + name, () -> value.applyAsDouble(Objects.requireNonNull(current.get())))
        .description(description)
        .tags(tags)
        .register(registry);
  }

  private void addCounter(String name, String description, ToLongFunction<FleetStatus> count) {
    FunctionCounter.builder(
            PREFIX + name,
            current,
            reference -> readCounter(Objects.requireNonNull(reference.get()), count))
        .description(description)
        .register(registry);
  }

  /** Returns the last known count, or NaN before the first update from a controller. */
  private static double readCounter(ClusterStatus status, ToLongFunction<FleetStatus> count) {
    return status.ageMs() == null ? Double.NaN : (double) count.applyAsLong(status.fleet());
  }

  private static double convertToSeconds(@Nullable Number milliseconds) {
    return milliseconds == null ? Double.NaN : milliseconds.doubleValue() / 1000;
  }
}
