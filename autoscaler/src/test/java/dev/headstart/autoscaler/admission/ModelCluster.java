package dev.headstart.autoscaler.admission;

import dev.headstart.core.Json;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.Refusal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Real gates on a network, without a controller, in front of a {@link ModelPipeline}. */
final class ModelCluster {
  private static final long NETWORK_DELAY_MS = 2;
  private static final long POLL_INTERVAL_MS = 100;
  private static final long REPORT_INTERVAL_MS = 250;
  private static final long PART_INTERVAL_MS = 50;

  private record Action(long timeMs, long sequence, Runnable body) {}

  final List<AdmissionGate> gates = new ArrayList<>();
  final ModelPipeline pipeline;

  /** Gates that neither run nor receive anything. */
  final Set<Integer> stoppedGates = new HashSet<>();

  boolean dropsNotices;
  long nowMs;
  long noticeCount;
  private final Queue<Action> actions =
      new PriorityQueue<>(
          Comparator.comparingLong(Action::timeMs).thenComparingLong(Action::sequence));
  private long actionCount;
  private List<ShardProgress> polledProgress = List.of();
  private long polledMs;

  ModelCluster(int gateCount, int workerCount) {
    this(HeadstartConfig.DEFAULTS, gateCount, workerCount);
  }

  ModelCluster(HeadstartConfig config, int gateCount, int workerCount) {
    pipeline = new ModelPipeline(workerCount);
    IntStream.range(0, gateCount)
        .forEach(index -> gates.add(new AdmissionGate("b" + index, config, 0)));
  }

  /** Resets the counts of {@code sources}, and runs them. */
  void offerLoad(double seconds, LoadSource... sources) {
    offerLoad(seconds, List.of(sources));
  }

  void offerLoad(double seconds, List<LoadSource> sources) {
    sources.forEach(LoadSource::resetCounts);
    for (long endMs = nowMs + Math.round(1000 * seconds); nowMs < endMs; ) {
      nowMs++;
      while (!actions.isEmpty() && actions.element().timeMs() <= nowMs) {
        actions.remove().body().run();
      }
      sources.forEach(source -> source.offerDueBatches(this));
      pipeline.advanceTime(nowMs);
      if (nowMs % POLL_INTERVAL_MS == 0) {
        polledProgress = pipeline.readProgress();
        polledMs = nowMs;
      }
      for (int index = 0; index < gates.size(); index++) {
        if (!stoppedGates.contains(index)) {
          runGate(index);
        }
      }
    }
  }

  /** Offers a batch as ingress does, and counts its outcome in {@code source}. */
  void offerBatch(int gateIndex, String match, int messageCount, LoadSource source) {
    AdmissionGate gate = gates.get(gateIndex % gates.size());
    Map<String, Integer> counts = Map.of(match, messageCount);
    long offeredMs = nowMs;
    boolean isLarge = source.splitsLargeBatches && gate.isLargeBatch(messageCount);
    Consumer<Optional<Refusal>> listener =
        refusal -> {
          source.countDecision(messageCount, refusal, nowMs - offeredMs, nowMs);
          if (refusal.isPresent()) {
            gate.recordRefusal(refusal.get(), messageCount);
          } else if (isLarge) {
            saveParts(gate, messageCount, source);
          } else {
            pipeline.addBatch(
                messageCount,
                nowMs,
                () -> gate.finishBatch(messageCount),
                count -> source.countScored(count, nowMs - offeredMs));
          }
        };
    if (isLarge) {
      listener.accept(gate.admitLargeBatch(counts, nowMs));
    } else {
      var unused = gate.admitBatch(counts, nowMs).thenAccept(listener);
    }
  }

  /** Admits each part after the previous one is saved. A part's latency starts at its admission. */
  void saveParts(AdmissionGate gate, int remainingCount, LoadSource source) {
    int partCount = remainingCount == 0 ? 0 : gate.admitPart(remainingCount, nowMs);
    long admittedMs = nowMs;
    Runnable nextPart = () -> saveParts(gate, remainingCount - partCount, source);
    if (partCount > 0) {
      pipeline.addBatch(
          partCount,
          nowMs,
          () -> scheduleAction(1, nextPart),
          count -> source.countScored(count, nowMs - admittedMs));
    } else if (remainingCount > 0) {
      scheduleAction(PART_INTERVAL_MS, nextPart);
    }
  }

  private void runGate(int index) {
    AdmissionGate gate = gates.get(index);
    // Each gate has its own phase.
    long phaseMs = nowMs + 43L * index;
    boolean isTicking = !gate.isIdle() || phaseMs % REPORT_INTERVAL_MS == 0;
    if (isTicking && phaseMs % AdmissionGate.PROGRESS_INTERVAL_MS == 0) {
      gate.recordProgress(
          polledProgress.stream()
              .map(
                  shard ->
                      new ShardProgress(
                          shard.shard(),
                          shard.committedCount(),
                          shard.scoredCount(),
                          nowMs - polledMs))
              .toList(),
          nowMs);
    }
    if (isTicking && phaseMs % AdmissionGate.TICK_MS == 0) {
      gate.advanceTime(nowMs, nowMs)
          .filter(notice -> !dropsNotices)
          .ifPresent(
              notice -> {
                noticeCount++;
                sendToGates(peer -> peer.acceptPeerNotice(notice, nowMs));
              });
    }
    if (phaseMs % REPORT_INTERVAL_MS == 0) {
      AdmissionReport report =
          Json.decode(
              Json.encode(
                  gate.createReport(
                      pipeline.readPipeline(/* isLeader= */ index == 0, nowMs),
                      pipeline.workerCount,
                      nowMs)),
              AdmissionReport.class);
      sendToGates(peer -> peer.acceptPeerReport(report, nowMs));
    }
  }

  private void sendToGates(Consumer<AdmissionGate> delivery) {
    scheduleAction(
        NETWORK_DELAY_MS,
        () ->
            IntStream.range(0, gates.size())
                .filter(index -> !stoppedGates.contains(index))
                .mapToObj(gates::get)
                .forEach(delivery));
  }

  private void scheduleAction(long delayMs, Runnable body) {
    actions.add(new Action(nowMs + delayMs, actionCount++, body));
  }
}
