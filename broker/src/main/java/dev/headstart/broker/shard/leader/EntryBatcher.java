package dev.headstart.broker.shard.leader;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.broker.shard.state.BatchCodec;
import dev.headstart.broker.shard.state.LogEntry;
import dev.headstart.broker.shard.state.ScoreTimes;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.task.LoopGuard;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.NotLeaderException;
import dev.headstart.replication.ReplicatedGroup;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Packs the commands and scores of one leadership into few, large log entries, because the cost of
 * replication follows the entry count.
 *
 * <p>An entry is appended as soon as there is work, the {@link EntryPacer} allows it or the entry
 * is full, and fewer than {@link #MAX_ENTRIES_IN_FLIGHT} are uncommitted. So a single batch waits
 * for nothing, and entries grow when the disk is slow. An idle shard gets an empty entry at the
 * start of each second, which advances the clocks and makes a row of the series final. Thread-safe;
 * no method blocks.
 */
final class EntryBatcher implements AutoCloseable {
  static final int MAX_ENTRIES_IN_FLIGHT = 4;
  private static final int TARGET_ENTRY_BYTES = 2 << 20;

  /** From this size on, the fixed cost of an entry is too small to be worth a wait. */
  private static final int FULL_ENTRY_BYTES = TARGET_ENTRY_BYTES / 2;

  private static final long MAX_QUEUED_BYTES = 64L << 20;
  private static final long CLOCK_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long IDLE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private record Submission(
      ShardCommand command, int lengthBytes, CompletableFuture<Registration> result) {
    Submission(ShardCommand command) {
      this(command, command.getEncodedBytes(), new CompletableFuture<>());
    }
  }

  private final GroupId group;
  private final Function<LogEntry, CompletableFuture<byte[]>> appendToLog;
  private final EntryPacer pacer;
  private final ScoreEntrySizer sizer;
  private final LeaderClock clock;
  private final LongSupplier scoredCount;
  private final StageTracker stages;
  private final Supplier<List<Long>> uncommittedLossIds;
  private final Thread thread;
  private final Deque<Submission> queue = new ArrayDeque<>();
  private final PendingScores scores = new PendingScores();
  private long queuedBytes;
  private int entriesInFlight;

  /** False while the thread will look for work by itself when the pacer allows the next entry. */
  private boolean isIdle;

  private volatile boolean isClosed;

  EntryBatcher(
      GroupId group,
      Function<LogEntry, CompletableFuture<byte[]>> appendToLog,
      EntryPacer pacer,
      ScoreEntrySizer sizer,
      LeaderClock clock,
      LongSupplier scoredCount,
      StageTracker stages,
      Supplier<List<Long>> uncommittedLossIds) {
    this.group = group;
    this.appendToLog = appendToLog;
    this.pacer = pacer;
    this.sizer = sizer;
    this.clock = clock;
    this.scoredCount = scoredCount;
    this.stages = stages;
    this.uncommittedLossIds = uncommittedLossIds;
    thread = LoopGuard.createThread(group + "-batcher", this::runLoop, () -> isClosed);
    thread.start();
  }

  /** Returns the command's result after its commit. After a failure the outcome is unknown. */
  CompletableFuture<Registration> submit(ShardCommand command) {
    Submission submission = new Submission(command);
    synchronized (this) {
      if (isClosed) {
        return failedFuture(new NotLeaderException(group));
      }
      if (queuedBytes > MAX_QUEUED_BYTES) {
        return failedFuture(
            new ShardUnavailableException(
                group + " has " + queuedBytes + " bytes queued for its log"));
      }
      queue.add(submission);
      queuedBytes += submission.lengthBytes();
      wakeIfDue();
    }
    return submission.result();
  }

  synchronized void addScores(long firstOffset, float[] values, String[] models) {
    scores.add(new ShardCommand.Scores(firstOffset, values, models));
    wakeIfDue();
  }

  @Override
  public void close() {
    List<Submission> abandoned;
    synchronized (this) {
      isClosed = true;
      abandoned = List.copyOf(queue);
      queue.clear();
    }
    LockSupport.unpark(thread);
    failAll(abandoned, new NotLeaderException(group));
  }

  private void wakeIfDue() {
    if (isIdle || (isEntryFull() && entriesInFlight < MAX_ENTRIES_IN_FLIGHT)) {
      isIdle = false;
      LockSupport.unpark(thread);
    }
  }

  private boolean isEntryFull() {
    return queuedBytes >= FULL_ENTRY_BYTES || scores.fillsEntry();
  }

  private boolean hasWork() {
    return !queue.isEmpty() || scores.hasUnproposed();
  }

  private void runLoop() {
    while (!isClosed) {
      long nowNs = System.nanoTime();
      long delayNs = getDelayNs(nowNs);
      if (delayNs > 0) {
        LockSupport.parkNanos(delayNs);
      } else {
        appendEntry(takeSubmissions(nowNs));
      }
    }
  }

  private synchronized long getDelayNs(long nowNs) {
    if (entriesInFlight >= MAX_ENTRIES_IN_FLIGHT) {
      return IDLE_INTERVAL_NS;
    }
    if (!clock.canCreateEntry()) {
      return CLOCK_POLL_INTERVAL_NS;
    }
    long delayNs = isEntryFull() ? 0 : pacer.getDelayNs(nowNs);
    isIdle = delayNs == 0 && !hasWork();
    return isIdle ? clock.getIdleDelayNs() : delayNs;
  }

  private synchronized List<Submission> takeSubmissions(long nowNs) {
    List<Submission> submissions = new ArrayList<>();
    // Every entry repeats these until they are applied, because any entry can fail.
    uncommittedLossIds
        .get()
        .forEach(lossId -> submissions.add(new Submission(new ShardCommand.CommitGap(lossId))));
    long entryBytes = 0;
    pacer.recordCommandCount(queue.size());
    while (!queue.isEmpty()
        && (entryBytes == 0 || entryBytes + queue.element().lengthBytes() <= TARGET_ENTRY_BYTES)) {
      entryBytes += queue.element().lengthBytes();
      submissions.add(queue.remove());
    }
    queuedBytes -= entryBytes;
    if (scores.hasUnproposed()
        && entryBytes <= ReplicatedGroup.MAX_ENTRY_BYTES - 2 * TARGET_ENTRY_BYTES) {
      ShardCommand.Scores proposal = scores.takeProposal(sizer.getMaxScoreCount());
      List<ScoreTimes> times = stages.listTimes(proposal.firstOffset(), proposal.getEndOffset());
      if (!times.isEmpty()) {
        submissions.add(new Submission(new ShardCommand.AddScoreTimes(times)));
      }
      submissions.add(new Submission(proposal));
    }
    entriesInFlight++;
    pacer.recordEntry(nowNs);
    return submissions;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // completeEntry passes a failure on.
  private void appendEntry(List<Submission> submissions) {
    LogEntry entry = clock.createEntry(submissions.stream().map(Submission::command).toList());
    long startNs = System.nanoTime();
    appendToLog
        .apply(entry)
        .whenComplete(
            (results, failure) ->
                completeEntry(submissions, System.nanoTime() - startNs, results, failure));
  }

  private void completeEntry(
      List<Submission> submissions, long latencyNs, byte[] results, @Nullable Throwable failure) {
    synchronized (this) {
      pacer.recordCommitLatency(latencyNs);
      clock.recordOutcome(failure == null);
      scores.discardCommitted(scoredCount.getAsLong());
      boolean mustRequeue = failure != null || hasIgnoredScores(submissions);
      if (mustRequeue) {
        scores.requeueProposed();
      }
      if (entriesInFlight-- == MAX_ENTRIES_IN_FLIGHT || mustRequeue) {
        LockSupport.unpark(thread);
      }
    }
    if (failure != null) {
      failAll(submissions, failure);
      return;
    }
    BinaryReader reader = new BinaryReader(results);
    submissions.forEach(
        submission -> submission.result().complete(BatchCodec.readRegistration(reader)));
  }

  /** Directly after a gap, the state ignores scores whose offsets would exceed their bound. */
  private boolean hasIgnoredScores(List<Submission> submissions) {
    return !submissions.isEmpty()
        && submissions.get(submissions.size() - 1).command() instanceof ShardCommand.Scores proposal
        && proposal.getEndOffset() > scoredCount.getAsLong();
  }

  private static void failAll(List<Submission> submissions, Throwable failure) {
    submissions.forEach(submission -> submission.result().completeExceptionally(failure));
  }
}
