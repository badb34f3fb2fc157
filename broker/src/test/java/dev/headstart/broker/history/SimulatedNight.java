package dev.headstart.broker.history;

import dev.headstart.autoscaler.signal.TrafficDigest;
import dev.headstart.broker.control.HistoryRecorder;
import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.HistoryStore;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.CostStatus;
import dev.headstart.core.control.FleetStatus;
import dev.headstart.core.control.LoadStatus;
import dev.headstart.core.control.Readiness;
import dev.headstart.core.control.Refusal;
import dev.headstart.core.history.HistoryNote;
import dev.headstart.core.history.HistorySource;
import dev.headstart.core.history.LatencyPage;
import dev.headstart.core.history.LatencyQuery;
import dev.headstart.core.history.NotePage;
import dev.headstart.report.RangeReport;
import dev.headstart.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Six producers, each with one batch in flight, a real shard state and three real history
 * recorders, in simulated time. The producers keep their own record by scheduled send time.
 */
final class SimulatedNight implements HistorySource {
  enum Episode {
    /** A broker is killed, and nothing is saved for up to 900 ms. */
    FAILOVER,
    /** Match m0 is silent. */
    PAUSE,
    OVERLOAD,
    OUTAGE,
    CAPACITY_REFUSALS,
    SLOW_SCORING
  }

  private static final long START_MS = 1_800_000_000_000L;
  private static final int MINUTE_COUNT = 5;
  private static final int DURATION_MS = MINUTE_COUNT * 60_000;
  private static final int STEP_MS = 50;
  private static final int MESSAGES_PER_STEP = 5;
  private static final int MAX_BATCH_STEPS = 4;
  private static final int CEILING = 2400;
  private static final int OVERLOAD_FACTOR = 8;
  private static final int DEADLINE_MS = 2000;

  /** One match, as its producers saw it. */
  static final class MatchRecord {
    private final long[] requiredCounts = new long[MINUTE_COUNT];
    private final long[] onTimeCounts = new long[MINUTE_COUNT];
    long arrivedCount;
    long refusedCount;
    long excusedRetryCount;
    long retriedCount;

    boolean isHeld(int minute) {
      return onTimeCounts[minute] * 100 >= requiredCounts[minute] * 99;
    }

    boolean isHeld() {
      return IntStream.range(0, MINUTE_COUNT).allMatch(this::isHeld);
    }
  }

  private record Interval(Episode episode, int startMs, int endMs) {}

  private record Messages(int scheduledMs, int count) {}

  private record Unscored(int dueMs, long endOffset, Runnable countScores) {}

  private final Random random;
  private final List<Interval> intervals = new ArrayList<>();
  private final List<MatchRecord> records = List.of(new MatchRecord(), new MatchRecord());
  private final List<HistoryNote> notes = new ArrayList<>();
  private final Deque<Unscored> unscored = new ArrayDeque<>();
  private final InMemoryShardState log;
  private final HistoryRecorder[] recorders = new HistoryRecorder[3];

  private final boolean keepsBacklog;
  private final boolean retriesRefusals;
  private final boolean sendsAge;
  private final boolean resendsAsNewBatch;
  private double ceilingTokens;
  private int nowMs;
  private int sampleCount;

  SimulatedNight(int seed, List<Episode> episodes, Path directory) {
    log = new InMemoryShardState(directory, START_MS);
    random = new Random(seed * 7919L);
    for (int startMs = STEP_MS * random.nextInt(300, 900); startMs < DURATION_MS - 90_000; ) {
      Episode episode = episodes.get(random.nextInt(episodes.size()));
      int endMs =
          startMs
              + STEP_MS
                  * (episode == Episode.FAILOVER
                      ? random.nextInt(4, 19)
                      : random.nextInt(80, 1400));
      intervals.add(new Interval(episode, startMs, endMs));
      startMs = endMs + STEP_MS * random.nextInt(500, 1200);
    }
    keepsBacklog = random.nextBoolean();
    retriesRefusals = random.nextBoolean();
    sendsAge = random.nextBoolean();
    resendsAsNewBatch = seed % 2 == 0;
  }

  MatchRecord getRecord(String match) {
    return records.get(match.equals("m0") ? 0 : 1);
  }

  Report runNight() throws IOException {
    IntStream.range(0, recorders.length).forEach(this::startBroker);
    List<Producer> producers =
        new ArrayList<>(IntStream.range(0, 6).mapToObj(Producer::new).toList());
    for (nowMs = 0; nowMs < DURATION_MS + 5000; nowMs += STEP_MS) {

      if (nowMs % 250 == 0) {
        finishInterval();
      }
      if (!isActive(Episode.OUTAGE, nowMs) && !isActive(Episode.FAILOVER, nowMs)) {
        scoreMessages();
      }
      if (isActive(Episode.FAILOVER, nowMs) && !isActive(Episode.FAILOVER, nowMs - STEP_MS)) {
        startBroker(random.nextInt(recorders.length));
      }
      ceilingTokens = Math.min(CEILING / 4.0, ceilingTokens + CEILING * STEP_MS / 1000.0);
      Collections.shuffle(producers, random);
      producers.forEach(Producer::runStep);
    }
    return RangeReport.buildReport(this, START_MS, START_MS + DURATION_MS, Duration.ofHours(1));
  }

  private void scoreMessages() {
    long endOffset = log.getState().getScoredCount();
    while (!unscored.isEmpty() && unscored.element().dueMs <= nowMs) {
      endOffset = unscored.element().endOffset;
      unscored.remove().countScores.run();
    }
    log.applyCommands(nowMs, log.createScores(endOffset));
  }

  private final class Producer {
    final String name;
    final String match;
    final MatchRecord record;
    final Deque<Messages> queue = new ArrayDeque<>();
    final List<Messages> batch = new ArrayList<>();
    long sequence;
    int firstAttemptMs;
    int nextAttemptMs;
    long refusedMs;
    boolean isRefused;
    boolean isExcused;

    Producer(int index) {
      name = "p" + index;
      match = "m" + index % 2;
      record = getRecord(match);
    }

    void runStep() {
      if (nowMs < DURATION_MS - 2000 && !(match.equals("m0") && isActive(Episode.PAUSE, nowMs))) {
        produceMessages();
      }
      if (batch.isEmpty() && !queue.isEmpty()) {
        while (!queue.isEmpty() && batch.size() < MAX_BATCH_STEPS) {
          batch.add(queue.remove());
        }
        sequence++;
        firstAttemptMs = nowMs;
        isRefused = false;
        refusedMs = 0;
        isExcused = false;
      }
      if (!batch.isEmpty()
          && nowMs >= nextAttemptMs
          && !isActive(Episode.OUTAGE, nowMs)
          && !isActive(Episode.FAILOVER, nowMs)) {
        sendAttempt();
      }
    }

    void produceMessages() {
      boolean isOverloaded = isActive(Episode.OVERLOAD, nowMs);
      if (isOverloaded && !batch.isEmpty()) {
        return; // Above the ceiling, the contract lets a producer shed what it cannot send.
      }
      int count = MESSAGES_PER_STEP * (isOverloaded ? OVERLOAD_FACTOR : 1);
      record.requiredCounts[nowMs / 60_000] += count;
      if (keepsBacklog || queue.size() * STEP_MS < DEADLINE_MS) {
        queue.add(new Messages(nowMs, count));
      }
    }

    void sendAttempt() {
      int count = batch.stream().mapToInt(Messages::count).sum();
      sequence += isRefused && resendsAsNewBatch ? 1 : 0;
      BatchAttempt attempt =
          InMemoryShardState.createAttempt(
              new BatchId(name, sequence, 1),
              sendsAge ? nowMs - firstAttemptMs : BatchAttempt.NO_AGE,
              match,
              count,
              resendsAsNewBatch ? refusedMs : 0);
      record.arrivedCount += isRefused ? 0 : count;
      if (isActive(Episode.CAPACITY_REFUSALS, nowMs)) {
        refuseBatch(attempt, Refusal.Reason.CAPACITY, count);
      } else if (ceilingTokens < count) {
        refuseBatch(attempt, Refusal.Reason.CEILING, count);
      } else {
        ceilingTokens -= count;
        record.retriedCount += isRefused ? count : 0;
        record.excusedRetryCount += isExcused ? count : 0;
        for (Messages messages : batch) {
          record.requiredCounts[messages.scheduledMs / 60_000] += isExcused ? messages.count : 0;
        }
        unscored.add(
            new Unscored(
                nowMs + (isActive(Episode.SLOW_SCORING, nowMs) ? 3000 : 100),
                log.saveBatch(nowMs, attempt, match),
                createScoreCounter(
                    isRefused && !isExcused ? List.of() : List.copyOf(batch), isExcused, nowMs)));
        batch.clear();
      }
    }

    Runnable createScoreCounter(List<Messages> saved, boolean isJudgedFromReceipt, int receivedMs) {
      return () -> {
        for (Messages messages : saved) {
          if (nowMs - (isJudgedFromReceipt ? receivedMs : messages.scheduledMs) <= DEADLINE_MS) {
            record.onTimeCounts[messages.scheduledMs / 60_000] += messages.count;
          }
        }
      };
    }

    void refuseBatch(BatchAttempt attempt, Refusal.Reason reason, int count) {
      refusedMs = log.refuseBatch(nowMs, attempt, match, reason);
      nextAttemptMs = nowMs + (retriesRefusals ? 3 * STEP_MS : 0);
      if (!isRefused) {
        isRefused = true;
        record.refusedCount += count;
        isExcused = reason == Refusal.Reason.CEILING;
        if (isExcused) {
          batch.forEach(
              messages -> record.requiredCounts[messages.scheduledMs / 60_000] -= messages.count);
        }
      }
      if (!retriesRefusals) {
        batch.clear();
      }
    }
  }

  private boolean isActive(Episode episode, int timeMs) {
    return isActive(episode, timeMs, 0);
  }

  private boolean isActive(Episode episode, int timeMs, int tailMs) {
    for (Interval interval : intervals) {
      if (interval.episode == episode
          && timeMs >= interval.startMs
          && timeMs < interval.endMs + tailMs) {
        return true;
      }
    }
    return false;
  }

  private void startBroker(int brokerId) {
    NoteStore store = new NoteStore();
    recorders[brokerId] = new HistoryRecorder(brokerId, store, store::getTimeMs);
  }

  private void finishInterval() {
    for (HistoryRecorder recorder : recorders) {
      recorder.finishInterval(
          new TrafficDigest("0", 250, List.of()), this::readStatus, Optional.empty(), null);
    }
    if (nowMs % 1000 == 0
        && !isActive(Episode.OUTAGE, nowMs)
        && !isActive(Episode.FAILOVER, nowMs, 2000)) {
      HistoryNote.Sample sample =
          new HistoryNote.Sample(
              START_MS + nowMs,
              "quiet",
              CEILING,
              new ClusterStatus.Workers(2, 0, 0),
              LoadStatus.EMPTY,
              0,
              List.of(),
              CostStatus.ZERO,
              List.of(),
              0,
              List.of(),
              isActive(Episode.FAILOVER, nowMs, 15_000) ? List.of("broker_unreachable") : List.of(),
              List.of());
      notes.add(
          new HistoryNote(
              START_MS + nowMs - 1000,
              recorders.length,
              List.of(),
              sample,
              List.of(),
              List.of(),
              new HistoryNote.RunPosition(0, sampleCount++, false)));
    }
  }

  private final class NoteStore implements HistoryStore {
    @Override
    public long getTimeMs() {
      return START_MS + nowMs;
    }

    @Override
    public CompletableFuture<Void> addNotes(List<HistoryNote> newNotes) {
      if (isActive(Episode.OUTAGE, nowMs)) {
        return CompletableFuture.failedFuture(new IOException("the shard has no leader"));
      }
      notes.addAll(newNotes);
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<NotePage> readNotes(long fromMs, long toMs, long after) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<LatencyPage> readLatencies(LatencyQuery query) {
      throw new UnsupportedOperationException();
    }
  }

  @Override
  public ClusterStatus readStatus() {
    return new ClusterStatus(
        START_MS + nowMs,
        0L,
        null,
        List.of(),
        new ClusterStatus.Workers(2, 0, 0),
        "signal",
        "quiet",
        CEILING,
        LoadStatus.EMPTY,
        FleetStatus.EMPTY,
        CostStatus.ZERO,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        ClusterStatus.Parameters.fromConfig(HeadstartConfig.DEFAULTS),
        false,
        Readiness.fromReasons(List.of()),
        List.of(),
        null,
        List.of());
  }

  @Override
  public NotePage readNotes(long fromMs, long toMs, long after) {
    return new NotePage(toMs == 0 ? List.of() : notes, 0, true);
  }

  @Override
  public LatencyPage readLatencies(long fromSecond) throws IOException {
    return log.getState().readLatencies(LatencyQuery.ofAllMatches(fromSecond));
  }

  @Override
  public String toString() {
    return "%s, keepsBacklog %s, retriesRefusals %s, sendsAge %s"
        .formatted(intervals, keepsBacklog, retriesRefusals, sendsAge);
  }
}
