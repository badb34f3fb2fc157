package dev.headstart.broker.dispatch;

import dev.headstart.autoscaler.admission.PipelineReading;
import dev.headstart.autoscaler.admission.ShardProgress;
import dev.headstart.core.config.AdmissionConfig;
import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.task.ScorerState;
import dev.headstart.core.task.WorkerHello;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** Several schedulers that share workers across a network, in virtual time. */
final class SharedFleet {
  private static final int BLOCK_INTERVAL_MS = 10;

  private record Action(double timeMs, long sequence, Runnable body) {}

  private final class Broker {
    final TaskScheduler scheduler =
        new TaskScheduler(AdmissionConfig.DEFAULTS.deadline(), text -> {});
    final FeedQueue feed = new FeedQueue(0, this::recordScores, () -> true);
    final NavigableMap<Long, Long> offeredMsByOffset = new TreeMap<>();
    final NavigableMap<Long, Long> waitMsByOffset = new TreeMap<>(Map.of(0L, 0L));
    final double trafficShare;
    long endOffset;
    long scoredCount;
    long recentMaxLatencyMs;

    Broker(double trafficShare) {
      this.trafficShare = trafficShare;
      scheduler.addFeed(feed);
    }

    void offerMessages(int count) {
      MessageBlockWriter block = new MessageBlockWriter();
      for (int index = 0; index < count; index++) {
        block.append("m1", null, null, "", MessageBlockWriter.NO_TIME);
      }
      offeredMsByOffset.put(endOffset, getNowMs());
      endOffset += count;
      backlogCount += count;
      scheduler.addBlock(feed, count, new MessageCursor(block.toByteArray()), 0);
    }

    void recordScores(long firstOffset, float[] scores, String[] models, int scoringMs) {
      backlogCount -= scores.length;
      scoredCount += scores.length;
      long latencyMs = getNowMs() - offeredMsByOffset.floorEntry(firstOffset).getValue();
      recentMaxLatencyMs = Math.max(recentMaxLatencyMs, latencyMs);
      latenciesMs.recordValueWithCount(
          latencyMs + waitMsByOffset.floorEntry(firstOffset).getValue(), scores.length);
    }
  }

  final Histogram latenciesMs = new Histogram(3);
  double roundTripMs = 3;
  long crossZoneCount;
  private int zoneCount = 1;
  private final Map<TaskScheduler, String> zonesByScheduler = new HashMap<>();

  private final List<Broker> brokers = new ArrayList<>();
  private final Queue<Action> actions =
      new PriorityQueue<>(
          Comparator.comparingDouble(Action::timeMs).thenComparingLong(Action::sequence));
  private double nowMs;
  private long actionCount;
  private long backlogCount;
  private int workerCount;

  /** {@code hotKeyShare} of the traffic goes to one broker, and the rest is spread over all. */
  SharedFleet(int brokerCount, double hotKeyShare) {
    for (int index = 0; index < brokerCount; index++) {
      brokers.add(new Broker((1 - hotKeyShare) / brokerCount + (index == 0 ? hotKeyShare : 0)));
    }
  }

  /** Spreads the brokers, and the workers that are added later, over {@code count} zones. */
  void setZones(int count, boolean isPreferred) {
    zoneCount = count;
    for (int index = 0; index < brokers.size(); index++) {
      String zone = "z" + index % count;
      zonesByScheduler.put(brokers.get(index).scheduler, zone);
      brokers.get(index).scheduler.preferZone(Optional.of(zone).filter(unused -> isPreferred));
    }
  }

  void recordTask(TaskScheduler scheduler, String workerZone, int messageCount) {
    crossZoneCount += workerZone.equals(zonesByScheduler.get(scheduler)) ? 0 : messageCount;
  }

  /** Adds workers whose rates differ by 2x and average 1,000/s. */
  void addWorkers(int count, double announcedRateMultiplier) {
    for (int index = 0; index < count; index++) {
      double ratePerSecond = 2000.0 / 3 * (1 + (index + 0.5) / count);
      SharedWorker worker = new SharedWorker(this, ratePerSecond);
      WorkerHello hello =
          new WorkerHello(
              "w" + workerCount++,
              announcedRateMultiplier * ratePerSecond,
              ScorerState.READY,
              "",
              "z" + index % zoneCount);
      brokers.forEach(broker -> worker.connectScheduler(broker.scheduler, hello));
    }
  }

  /** Like admission, this offers nothing while the backlog is at {@code maxBacklogCount}. */
  void runLoad(int messagesPerSecond, long maxBacklogCount, long durationMs) {
    for (long timeMs = getNowMs() + 1, endMs = timeMs + durationMs; timeMs < endMs; timeMs++) {
      while (!actions.isEmpty() && actions.element().timeMs() <= timeMs) {
        Action action = actions.remove();
        nowMs = action.timeMs();
        action.body().run();
      }
      nowMs = (double) timeMs;
      boolean admitted = timeMs % BLOCK_INTERVAL_MS == 0 && backlogCount < maxBacklogCount;
      for (Broker broker : brokers) {
        if (admitted) {
          broker.offerMessages(
              (int) Math.round(broker.trafficShare * messagesPerSecond * BLOCK_INTERVAL_MS / 1000));
        }
        broker.scheduler.runCycle(timeMs);
      }
    }
  }

  /**
   * Spreads {@code count} messages over the brokers by their shares of the traffic. Their latency
   * includes {@code waitMs}.
   */
  void offerBatch(int count, long waitMs) {
    double cumulativeShare = 0;
    int offeredCount = 0;
    for (Broker broker : brokers) {
      cumulativeShare += broker.trafficShare;
      int brokerCount = (int) Math.round(cumulativeShare * count) - offeredCount;
      broker.waitMsByOffset.put(broker.endOffset, waitMs);
      broker.offerMessages(brokerCount);
      offeredCount += brokerCount;
    }
  }

  PipelineReading readPipeline(int brokerIndex, long ageMs, long saveMs) {
    Broker broker = brokers.get(brokerIndex);
    long latencyMs = broker.recentMaxLatencyMs;
    broker.recentMaxLatencyMs = 0;
    return new PipelineReading(
        Map.of(brokerIndex, (double) (broker.endOffset - broker.scoredCount)),
        ageMs,
        saveMs,
        latencyMs,
        /* workerBusyMs= */ 250.0 * workerCount / brokers.size(),
        /* outputBlocked= */ false);
  }

  List<ShardProgress> readProgress() {
    return IntStream.range(0, brokers.size())
        .mapToObj(
            index ->
                new ShardProgress(
                    index, brokers.get(index).endOffset, brokers.get(index).scoredCount, 0))
        .toList();
  }

  long countReissuedTasks() {
    return brokers.stream()
        .mapToLong(broker -> broker.scheduler.getStatistics().reissuedTasks())
        .sum();
  }

  long getNowMs() {
    return (long) nowMs;
  }

  void sendMessage(Runnable delivery) {
    scheduleAction(roundTripMs / 2, delivery);
  }

  void scheduleAction(double delayMs, Runnable body) {
    actions.add(new Action(nowMs + delayMs, actionCount++, body));
  }
}
