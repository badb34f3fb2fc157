package dev.headstart.broker.dispatch;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.task.CallCost;
import dev.headstart.core.task.ScorerState;
import dev.headstart.core.task.TaskKind;
import dev.headstart.core.task.TaskProgress;
import dev.headstart.core.task.TaskResult;
import dev.headstart.core.task.TextBatch;
import dev.headstart.core.task.WorkerHello;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The scheduling core of one dispatcher. It is deterministic and has no I/O, thread or clock, so a
 * simulation drives the same code as a broker.
 *
 * <p>One thread reports events, and calls {@link #runCycle} after each group of events and at least
 * every few tens of milliseconds. Duplicate events, and events of unknown links, are ignored.
 */
public final class TaskScheduler {
  private static final long ASSESSMENT_INTERVAL_MS = 100;

  private final List<FeedQueue> feeds = new ArrayList<>();
  private final WorkerRegistry workers = new WorkerRegistry();
  private final RetryQueue retries = new RetryQueue();
  private final BacklogBalancer balancer;
  private final TaskSizer sizer = new TaskSizer();
  private final long deadlineMs;
  private final long maxCallMs;
  private final Quarantine quarantine;
  private final FailureTracker failures;
  private final BackgroundRetries background;
  private final AttemptTracker attempts;
  private DispatchStatistics statistics = DispatchStatistics.EMPTY;
  private @Nullable FunctionCaller functions;
  private long lastBlockSequence;
  private long lastTaskSequence;
  private long lastCycleMs;
  private long nextAssessmentMs = Long.MIN_VALUE;

  /**
   * {@code quarantineListener} receives each text that this scheduler finds to hang or crash the
   * scorer.
   */
  public TaskScheduler(Duration deadline, Consumer<QuarantinedText> quarantineListener) {
    deadlineMs = deadline.toMillis();
    maxCallMs = deadlineMs / 2;
    balancer = new BacklogBalancer(deadline);
    quarantine = new Quarantine(quarantineListener);
    failures = new FailureTracker(workers, retries, quarantine, deadlineMs);
    background = new BackgroundRetries(workers, quarantine);
    attempts = new AttemptTracker(workers, retries, failures, background);
  }

  /** Turns on the overflow to functions, and returns the receiver of their events. */
  FunctionCaller enableFunctions(
      HeadstartConfig config, FunctionCaller.Link link, FunctionCallLog log) {
    FunctionCaller caller = new FunctionCaller(config.functions(), link, log, attempts);
    caller.setTaskSize(
        TaskSizer.getFunctionTaskSize(config.autoscaler().workerRate().perSecond(), CallCost.NONE));
    functions = caller;
    return caller;
  }

  /** Prefers the workers of {@code zone}, if it is present. It must precede the first hello. */
  void preferZone(Optional<String> zone) {
    workers.setZone(zone);
  }

  public void addFeed(FeedQueue feed) {
    feeds.add(feed);
  }

  /** Appends the next {@code count} messages of {@code feed}, committed {@code ageMs} ago. */
  public void addBlock(FeedQueue feed, int count, MessageCursor messages, long ageMs) {
    feed.addBlock(++lastBlockSequence, count, messages, lastCycleMs - balancer.limitAgeMs(ageMs));
  }

  public void removeFeed(FeedQueue feed) {
    feeds.remove(feed);
    feed.discardMessages();
  }

  /** See {@link Dispatcher#retryTexts}. */
  public void retryTexts(TextBatch texts, CompletableFuture<RetryResult> result) {
    background.addRequest(texts, result);
  }

  public void onHello(WorkerLink link, WorkerHello hello, long nowMs) {
    WorkerSession existing = workers.findByLink(link);
    if (existing != null) {
      existing.draining = false;
      existing.model = hello.model();
      existing.setScorerState(hello.scorerState(), nowMs);
      if (hello.scorerState() == ScorerState.UNAVAILABLE) {
        failures.recordControlFailure();
      } else if (hello.scorerState() == ScorerState.TIMED_OUT) {
        recordTimeout(existing, /* minCallMs= */ 0, nowMs);
      }
      workers.updateAvailability(existing);
      return;
    }
    WorkerSession superseded = workers.findById(hello.workerId());
    if (superseded != null) {
      disconnectWorker(superseded);
    }

    workers.addWorker(new WorkerSession(hello, link, nowMs));
  }

  public void onHeartbeat(WorkerLink link, long nowMs) {
    WorkerSession worker = workers.findByLink(link);
    if (worker != null) {
      worker.lastContactMs = nowMs;
    }
  }

  public void onProgress(WorkerLink link, TaskProgress progress) {
    TaskAttempt attempt = findAttempt(link, progress.attemptId());
    int textIndex = progress.textIndex();
    if (attempt != null && textIndex < attempt.task.indexes().length) {
      attempt.announcedMs = lastCycleMs;
      attempt.isScoringControlText = textIndex < 0;
      attempt.announcedIndex =
          textIndex < 0 ? TaskAttempt.NO_INDEX : attempt.task.indexes()[textIndex];
    }
  }

  public void onResult(WorkerLink link, TaskResult result, long nowMs) {
    TaskAttempt attempt = findAttempt(link, result.attemptId());
    if (attempt != null) {
      double residenceMs = (result.queuedMicros() + result.busyMicros()) / 1000.0;
      sizer.recordRoundTrip(nowMs - attempt.sentMs - residenceMs, workers.getWorkerCount());
      if (attempt.task.kind() == TaskKind.BATCH
          && attempt.worker.scoredMessages > 0
          && !attempt.overdue) {
        sizer.recordBusyTime(
            attempt.worker, attempt.task.indexes().length, result.busyMicros() / 1000.0);
      }
      attempts.completeAttempt(attempt, result, nowMs);
      balancer.recordResult(result, workers.getWorkerCount(), nowMs);
    }
  }

  /** Sends no more tasks on {@code link}, and forgets its worker after the last result. */
  public void onDrain(WorkerLink link) {
    WorkerSession worker = workers.findByLink(link);
    if (worker != null) {
      worker.draining = true;
      workers.updateAvailability(worker);
    }
  }

  public void onDisconnect(WorkerLink link) {
    WorkerSession worker = workers.findByLink(link);
    if (worker != null) {
      attempts.abandonWorker(worker, /* exited= */ true, lastCycleMs);
    }
  }

  /** Adopts the verdict of another broker. */
  public void quarantineText(QuarantinedText text, long nowMs) {
    quarantine.adoptText(text, nowMs);
  }

  /** Applies timeouts, sends a task for every usable credit, and delivers finished scores. */
  public void runCycle(long nowMs) {
    lastCycleMs = nowMs;

    if (nowMs >= nextAssessmentMs) {
      nextAssessmentMs = nowMs + ASSESSMENT_INTERVAL_MS;
      assessFleet(nowMs);
    }
    attempts.reissueOverdueAttempts(nowMs);
    if (functions != null) {
      functions.reviewCalls(countQueuedMessages(), nowMs);
    }
    failures.reviewSuspects(nowMs);
    assignRetries(nowMs);
    failures.assignProbes(attempts, nowMs);
    assignNewTasks(nowMs);
    if (functions != null) {
      assignOverflow(functions, nowMs);
    }
    if (findOldestFeed() == null) {
      if (attempts.reissueStragglers(nowMs)) {
        assignRetries(nowMs);
      }
      background.assignTask(attempts, nowMs);
    }
    feeds.forEach(feed -> feed.deliverScores(nowMs));
  }

  /** Returns an immutable snapshot, which {@link #runCycle} replaces every 200 ms. */
  public DispatchStatistics getStatistics() {
    return statistics;
  }

  private void assignRetries(long nowMs) {
    WorkerSession worker;
    Task task;
    while ((worker = workers.findAvailableForReissue()) != null
        && (task = retries.pollTask()) != null) {
      attempts.screenAndStartAttempt(task, worker, nowMs);
    }
  }

  /** Only an attempt that has announced a text can be the one that is running. */
  private void recordTimeout(WorkerSession worker, long minCallMs, long nowMs) {
    for (TaskAttempt attempt : worker.attempts) {
      boolean isAnnounced =
          attempt.announcedIndex != TaskAttempt.NO_INDEX || attempt.isScoringControlText;
      if (isAnnounced && nowMs - attempt.announcedMs >= minCallMs) {
        attempt.timedOut = true;
        attempt.announcedMs = Long.MAX_VALUE; // Each call times out once.
        if (!attempt.task.segment().isBackground()) {
          failures.recordTimeout(attempt, nowMs);
        }
      }
    }
  }

  private void assignNewTasks(long nowMs) {
    FeedQueue feed;
    WorkerSession worker;
    while ((feed = selectFeed(nowMs)) != null && (worker = workers.findAvailableNearby()) != null) {
      boolean deferring = balancer.shouldDefer(feed.getHeadAgeMs(nowMs), nowMs);
      if (deferring
          && attempts.getTimedAttemptCount()
              >= BacklogBalancer.getSamplingTaskCount(workers.getWorkerCount())) {
        return;
      }
      int size = deferring ? 1 : getTaskSize(worker);
      feed.lastTaskSequence = ++lastTaskSequence;
      attempts.screenAndStartAttempt(
          Task.coverSegment(feed.cutSegment(size, nowMs)), worker, nowMs);
      if (worker.slow) {
        assignRetries(nowMs);
      }
    }
  }

  /** Sends to the function what no worker has a credit for. */
  private void assignOverflow(FunctionCaller caller, long nowMs) {
    while (caller.hasFreeSlot(nowMs)) {
      Task task = retries.pollBatch();
      if (task == null) {
        FeedQueue feed = findOldestFeed();
        if (feed == null || !caller.isOverflow(feed.getHeadAgeMs(nowMs))) {
          return;
        }
        task = Task.coverSegment(feed.cutSegment(caller.getTaskSize(), nowMs));
      }
      caller.sendTask(task, nowMs);
    }
  }

  private int getTaskSize(WorkerSession worker) {
    return sizer.getTaskSize(
        worker, attempts.getTimedAttemptCount(), countQueuedMessages(), workers.getWorkerCount());
  }

  private long countQueuedMessages() {
    long count = 0;
    for (FeedQueue feed : feeds) {
      count += feed.getQueuedCount();
    }
    return count;
  }

  /**
   * Returns the feed of the next task: the oldest one while it can meet the deadline. After that,
   * the feeds at the balancer's age limit are scheduled round-robin, as brokers are on a worker, so
   * that one shard's late backlog does not block the output of the others.
   */
  private @Nullable FeedQueue selectFeed(long nowMs) {
    FeedQueue selected = findOldestFeed();
    if (selected == null || selected.getHeadAgeMs(nowMs) <= deadlineMs) {
      return selected;
    }
    for (FeedQueue feed : feeds) {
      if (feed.getQueuedCount() > 0
          && balancer.hasReachedAgeLimit(feed.getHeadAgeMs(nowMs))
          && feed.lastTaskSequence < selected.lastTaskSequence) {
        selected = feed;
      }
    }
    return selected;
  }

  private @Nullable FeedQueue findOldestFeed() {
    FeedQueue oldest = null;
    for (FeedQueue feed : feeds) {
      if (feed.getQueuedCount() > 0 && (oldest == null || feed.isOlderThan(oldest))) {
        oldest = feed;
      }
    }
    return oldest;
  }

  private @Nullable TaskAttempt findAttempt(WorkerLink link, long attemptId) {
    WorkerSession worker = workers.findByLink(link);
    return worker == null ? null : worker.findAttempt(attemptId);
  }

  private void assessFleet(long nowMs) {
    workers.findExpired(nowMs).forEach(this::disconnectWorker);
    // However high scorer_timeout is, one text must not make the messages behind it late.
    workers.findStalled().forEach(worker -> recordTimeout(worker, maxCallMs, nowMs));
    if (functions != null) {
      WorkerSession median = workers.findMedianWorker();
      if (median != null) {
        functions.setTaskSize(TaskSizer.getFunctionTaskSize(median.ratePerSecond, median.callCost));
      }
    }
    quarantine.evictTexts(nowMs);
    failures.evictRejectedTexts(nowMs);
    statistics =
        new DispatchStatistics(
            workers.assessWorkers(nowMs),
            countQueuedMessages(),
            attempts.getReissuedTasks(),
            failures.getFailedMessages(),
            quarantine.countActiveTexts(nowMs),
            failures.isOutputBlocked(nowMs));
  }

  private void disconnectWorker(WorkerSession worker) {
    attempts.abandonWorker(worker, /* exited= */ false, lastCycleMs);
    worker.link.close();
  }
}
