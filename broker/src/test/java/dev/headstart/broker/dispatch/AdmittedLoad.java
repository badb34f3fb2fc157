package dev.headstart.broker.dispatch;

import dev.headstart.autoscaler.admission.AdmissionGate;
import dev.headstart.autoscaler.admission.AdmissionReport;
import dev.headstart.autoscaler.admission.PipelineReading;
import dev.headstart.autoscaler.signal.TrafficDigest;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;

/** Random batches that reach a {@link SharedFleet} through one admission gate per broker. */
final class AdmittedLoad {
  static final long SAVE_MS = 30;
  private static final int MAX_READING_AGE_MS = 100;

  long admittedCount;
  long refusedCount;
  private final SharedFleet fleet;
  private final int workerCount;
  private final Random random;
  private final List<AdmissionGate> gates = new ArrayList<>();

  AdmittedLoad(
      SharedFleet fleet,
      int brokerCount,
      int workerCount,
      double assumedWorkerRate,
      Random random) {
    this.fleet = fleet;
    this.workerCount = workerCount;
    this.random = random;
    HeadstartConfig config =
        HeadstartConfig.DEFAULTS.with("autoscaler.worker_rate", (long) assumedWorkerRate + "/s");
    boolean clocksSynchronized = random.nextBoolean();
    for (int index = 0; index < brokerCount; index++) {
      gates.add(new AdmissionGate("b" + index, config, 0));
      scheduleTick(gates.get(index), random.nextInt((int) AdmissionGate.TICK_MS));
      scheduleProgress(gates.get(index));
      scheduleReport(
          index, clocksSynchronized ? 0 : random.nextInt((int) TrafficDigest.INTERVAL_MS));
    }
  }

  void offerLoad(double messagesPerSecond, long durationMs) {
    int batchSize = Math.max(50, 2 * workerCount);
    double meanGapMs = 1000 * batchSize / messagesPerSecond;
    for (double delayMs = 0;
        delayMs < durationMs;
        delayMs += meanGapMs * random.nextExponential()) {
      fleet.scheduleAction(delayMs, () -> offerBatch(batchSize));
    }
    fleet.runLoad(0, 0, durationMs);
  }

  private void offerBatch(int count) {
    AdmissionGate gate = gates.get(random.nextInt(gates.size()));
    long offeredMs = fleet.getNowMs();
    var unused =
        gate.admitBatch(Map.of("m1", count), fleet.getNowMs())
            .thenAccept(refusal -> applyDecision(gate, count, offeredMs, refusal));
  }

  private void applyDecision(
      AdmissionGate gate, int count, long offeredMs, Optional<Refusal> refusal) {
    long waitMs = fleet.getNowMs() - offeredMs;
    if (refusal.isPresent()) {
      gate.recordRefusal(refusal.get(), count);
      refusedCount += count;
    } else {
      admittedCount += count;
      fleet.scheduleAction(
          SAVE_MS,
          () -> {
            fleet.offerBatch(count, waitMs);
            gate.finishBatch(count);
          });
    }
  }

  private void scheduleTick(AdmissionGate gate, long delayMs) {
    fleet.scheduleAction(
        (double) delayMs,
        () -> {
          gate.advanceTime(fleet.getNowMs(), fleet.getNowMs())
              .ifPresent(
                  notice -> sendToGates(peer -> peer.acceptPeerNotice(notice, fleet.getNowMs())));
          scheduleTick(gate, AdmissionGate.TICK_MS);
        });
  }

  private void scheduleProgress(AdmissionGate gate) {
    fleet.scheduleAction(
        MAX_READING_AGE_MS,
        () -> {
          gate.recordProgress(fleet.readProgress(), fleet.getNowMs());
          scheduleProgress(gate);
        });
  }

  private void scheduleReport(int index, long extraDelayMs) {
    long ageMs = random.nextInt(MAX_READING_AGE_MS);
    fleet.scheduleAction(
        (double) (extraDelayMs + TrafficDigest.INTERVAL_MS - ageMs),
        () -> {
          PipelineReading reading = fleet.readPipeline(index, ageMs, SAVE_MS);
          fleet.scheduleAction((double) ageMs, () -> sendReport(index, reading));
        });
  }

  private void sendReport(int index, PipelineReading reading) {
    AdmissionReport report = gates.get(index).createReport(reading, workerCount, fleet.getNowMs());
    sendToGates(peer -> peer.acceptPeerReport(report, fleet.getNowMs()));
    scheduleReport(index, 0);
  }

  private void sendToGates(Consumer<AdmissionGate> delivery) {
    fleet.sendMessage(() -> gates.forEach(delivery));
  }
}
