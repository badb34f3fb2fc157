package dev.headstart.broker.control;

import dev.headstart.autoscaler.admission.AdmissionGate;
import dev.headstart.autoscaler.admission.ShardProgress;
import dev.headstart.autoscaler.admission.WindowStatus;
import dev.headstart.broker.BrokerContext;
import dev.headstart.broker.rpc.ClusterClock;
import dev.headstart.broker.shard.ShardService;
import io.micrometer.core.instrument.Gauge;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToDoubleFunction;

/**
 * Gives the admission gate its clock ticks and the shards' counts, and sends its notices. While the
 * gate is idle, it ticks only once per digest interval. Thread-safe.
 */
final class AdmissionDriver implements AutoCloseable {
  private final BrokerContext context;
  private final AdmissionGate gate;
  private final ShardService shards;
  private final ClusterClock clock;
  private final IntervalTimer timer = new IntervalTimer("admission");
  private final AtomicBoolean isTicking = new AtomicBoolean();
  private long nextProgressMs = Long.MIN_VALUE;

  AdmissionDriver(
      BrokerContext context, AdmissionGate gate, ShardService shards, ClusterClock clock) {
    this.context = context;
    this.gate = gate;
    this.shards = shards;
    this.clock = clock;
  }

  void start() {
    registerGauge("window.messages", "Messages that may be unscored", WindowStatus::size);
    registerGauge(
        "unscored.messages", "Messages that are in the window", WindowStatus::unscoredCount);
    registerGauge(
        "capacity", "Messages per second that the window is sized for", WindowStatus::capacity);
    registerGauge(
        "waiting.messages",
        "Messages that wait on this broker for room in the window",
        WindowStatus::waitingCount);
    timer.scheduleRepeating(0, this::startTicking);
  }

  /** Call it after the gate has been given a batch. */
  void startTicking() {
    if (!isTicking.get() && isTicking.compareAndSet(false, true)) {
      timer.executeTask(this::runTicks);
    }
  }

  @Override
  public void close() {
    timer.close();
  }

  private void runTicks() {
    try {
      runTick();
    } finally {
      // A batch that arrives after the flag is cleared starts the ticks itself.
      isTicking.set(false);
      if (!gate.isIdle() && isTicking.compareAndSet(false, true)) {
        timer.scheduleTask(AdmissionGate.TICK_MS, this::runTicks);
      }
    }
  }

  private void runTick() {
    long nowMs = IntervalTimer.getNowMs();
    if (nowMs >= nextProgressMs) {
      nextProgressMs = nowMs + AdmissionGate.PROGRESS_INTERVAL_MS;
      gate.recordProgress(listProgress(), nowMs);
    }
    gate.advanceTime(clock.getTimeMs(), nowMs)
        .ifPresent(notice -> context.rpc().broadcast(ControlMethods.ANNOUNCE_ADMISSION, notice));
  }

  /** A shadow cluster saves nothing, so its shards show no progress and no drain rate. */
  private List<ShardProgress> listProgress() {
    return shards.getStatistics().stream()
        .map(
            shard ->
                new ShardProgress(
                    shard.shard(), shard.admittedCount(), shard.scoredCount(), shard.ageMs()))
        .toList();
  }

  private void registerGauge(
      String name, String description, ToDoubleFunction<WindowStatus> value) {
    Gauge.builder(
            "headstart.admission." + name,
            () -> value.applyAsDouble(gate.getStatus(IntervalTimer.getNowMs())))
        .description(description)
        .register(context.meters());
  }
}
