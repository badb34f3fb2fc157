package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.OffsetGap;
import dev.headstart.broker.shard.OffsetRange;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.RestartMark;
import dev.headstart.broker.shard.RetentionOverride;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.record.SegmentRecord;
import dev.headstart.replication.StateSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The state of one shard, as a function of its log: it reads no clock and no configuration, and
 * starts no thread. One thread calls {@link #apply} and {@link #captureSnapshot}; the getters are
 * thread-safe.
 */
public final class ShardState {
  /** A segment spans this fraction of the retention at most, which bounds how late it expires. */
  private static final int SEGMENTS_PER_RETENTION = 8;

  /** For at most this long after an attempt, a retry is answered without a log entry. */
  private static final long MAX_RECENT_BATCH_MS = 5000;

  /** A smaller difference between the steps of the Unix time and the log clock is drift. */
  private static final long MIN_DOWNTIME_MS = 2000;

  private static final int SCORE_CACHE_DIVISOR = 8;
  private static final int PRODUCER_CACHE_BYTES = 1 << 20;
  private static final int SERIES_CACHE_BYTES = 4 << 20;
  private static final Registration APPLIED = new Registration(Registration.Outcome.NEW, -1);

  /** The producers whose home is this shard. */
  private final ProducerTable registeredBatches;

  /** The producers that have messages on this shard. */
  private final ProducerTable appendedBatches;

  private final BlockAppender appender;
  private final KeyTable keys = new KeyTable();
  private final MatchIndex matchIndex = new MatchIndex();
  private final SegmentLog messages;
  private final SegmentLog scores;
  private final SeriesLog series;
  private final SegmentLog history;
  private final List<SegmentLog> logs;
  private final MessageScanner scanner;
  private final ScoreApplier scoreApplier;
  private final ArrivalTimes arrivalTimes = new ArrivalTimes();
  private final ExpiryClock recordClock = new ExpiryClock();

  /** Stops with the producer clock, because any shard's outage keeps a key's messages away. */
  private final ExpiryClock keyClock = new ExpiryClock();

  private final ExpiryMarks scoreMarks = new ExpiryMarks();
  private final RestartMarks restartMarks = new RestartMarks();
  private final UnconfirmedTails unconfirmedTails = new UnconfirmedTails();

  /** The latest log clock at which an attempt can have been made that the shard has forgotten. */
  private volatile long forgottenThroughMs = -1;

  /**
   * Unix time that the log clock has missed since {@code downtimeClockMs}, while no replica ran.
   */
  private volatile long downtimeMs;

  /** Records up to these producer clocks could expire between a retry's check and its entry. */
  private volatile long unusableRegistrationClockMs = Long.MIN_VALUE;

  private volatile long unusableAppendClockMs = Long.MIN_VALUE;
  private long downtimeClockMs;
  private int leaderId = LogEntry.NO_LEADER_ID;
  private volatile long clockMs;
  private volatile long producerClockMs;
  private volatile long timeMs = SegmentRecord.NO_TIME;
  private volatile RetentionOverride retention = RetentionOverride.NONE;
  private volatile long oldestUnscoredClockMs = Long.MAX_VALUE;

  /** Restores {@code snapshot}, whose files are in {@code directory}, or the initial state. */
  public ShardState(
      Path directory, long cacheBytes, FileRepairer repairer, Optional<StateSnapshot> snapshot) {
    long scoreCacheBytes = cacheBytes / SCORE_CACHE_DIVISOR;
    messages = new SegmentLog(directory, "messages", cacheBytes - scoreCacheBytes);
    scores = new SegmentLog(directory, "scores", scoreCacheBytes);
    SegmentLog registered = new SegmentLog(directory, "registered", PRODUCER_CACHE_BYTES);
    SegmentLog appended = new SegmentLog(directory, "appended", PRODUCER_CACHE_BYTES);
    SegmentLog seconds = new SegmentLog(directory, "series", SERIES_CACHE_BYTES);
    history = new SegmentLog(directory, "history", SERIES_CACHE_BYTES);
    logs = List.of(messages, scores, registered, appended, seconds, history);
    series = new SeriesLog(seconds);
    registeredBatches = new ProducerTable(new ProducerArchive(registered, repairer));
    appendedBatches = new ProducerTable(new ProducerArchive(appended, repairer));
    appender = new BlockAppender(appendedBatches);
    if (snapshot.isPresent()) {
      Checkpoint checkpoint = Checkpoint.decode(snapshot.get().checkpoint());
      clockMs = checkpoint.clockMs();
      producerClockMs = checkpoint.producerClockMs();
      timeMs = checkpoint.timeMs();
      retention = checkpoint.retention();
      series.restore(checkpoint.series());
      restoreExpiry(checkpoint.expiry());
      checkpoint
          .arrivals()
          .forEach(
              range ->
                  arrivalTimes.addRange(range.firstOffset(), range.endOffset(), range.timeMs()));
      checkpoint.registeredBatches().forEach(registeredBatches::putRow);
      checkpoint.appendedBatches().forEach(appendedBatches::putRow);
      checkpoint.incompleteBlocks().forEach(appender::putRow);
      checkpoint.keys().forEach(keys::putRow);
      for (int index = 0; index < checkpoint.logIndexes().size(); index++) {
        logs.get(index).restoreIndex(checkpoint.logIndexes().get(index));
      }
      matchIndex.restore(checkpoint.matchIndex(), scores.getEndOffset());
    }
    scanner = new MessageScanner(messages, repairer, scores.getEndOffset());
    scoreApplier = new ScoreApplier(scanner, scores, keys, matchIndex, series);
  }

  /**
   * Applies {@code entry} and returns one result for each command. It reads the disk only to score
   * a backlog that exceeds the cache, and to find an archived producer.
   */
  public List<Registration> apply(LogEntry entry) throws IOException {
    arrivalTimes.removeThrough(getScoredCount());
    advanceClocks(entry);
    long seriesRetentionMs = getSeriesRetentionMs(entry.settings());
    series.setRollPolicy(createRollPolicy(entry.settings(), seriesRetentionMs));
    List<Registration> results = new ArrayList<>(entry.commands().size());
    for (ShardCommand command : entry.commands()) {
      results.add(applyCommand(command, entry));
    }
    boolean hasBacklog = getScoredCount() < getAdmittedCount();
    oldestUnscoredClockMs = hasBacklog ? scanner.peekClockMs() : Long.MAX_VALUE;
    expireData(entry);
    series.openSecond(hasBacklog ? scanner.peekTimeMs() : timeMs, clockMs);
    long seriesCutoffMs = recordClock.computeCutoffMs(clockMs, seriesRetentionMs);
    series.expireSeconds(seriesCutoffMs);
    history.dropThroughClock(seriesCutoffMs);
    return results;
  }

  /**
   * Captures the state. The supplier encodes it, on any thread. The snapshot is valid once all logs
   * have written their pending records.
   */
  public Supplier<StateSnapshot> captureSnapshot() {
    Checkpoint checkpoint =
        new Checkpoint(
            clockMs,
            producerClockMs,
            retention,
            registeredBatches.copyRows(),
            appendedBatches.copyRows(),
            appender.copyRows(),
            keys.copyRows(),
            matchIndex.encode(),
            logs.stream().map(SegmentLog::encodeIndex).toList(),
            timeMs,
            series.encode(),
            encodeExpiry(),
            arrivalTimes.copyRanges());
    List<StateSnapshot.FilePrefix> files =
        logs.stream().flatMap(log -> log.listFilesForSnapshot().stream()).toList();
    return () -> new StateSnapshot(checkpoint.encode(), files);
  }

  public ProducerTable getRegisteredBatches() {
    return registeredBatches;
  }

  public ProducerTable getAppendedBatches() {
    return appendedBatches;
  }

  /** Returns whether the record of an attempt {@code ageMs} before the latest entry may be gone. */
  public boolean mayHaveExpired(long ageMs) {
    return Math.max(0, clockMs - Math.max(0, ageMs - downtimeMs)) <= forgottenThroughMs;
  }

  /**
   * Returns whether this shard has a record of {@code producer} that will still exist when a retry
   * reaches the log: its registration if {@code isHome}, or else its append. Any thread may call
   * it.
   */
  public CompletableFuture<Boolean> hasUsableRecord(
      String producer, boolean isHome, Executor diskExecutor) {
    long unusableThroughMs = isHome ? unusableRegistrationClockMs : unusableAppendClockMs;
    // In this order, because a block enters the table before it loses its row.
    if (!isHome && hasIncompleteBlock(producer)) {
      return CompletableFuture.completedFuture(true);
    }
    return (isHome ? registeredBatches : appendedBatches)
        .findLatestRow(producer, diskExecutor)
        // A probe with sequence 0 creates a registration for a forgotten producer.
        .thenApply(latest -> latest.filter(row -> !isHome || row.batch().sequence() > 0))
        .thenApply(latest -> latest.filter(row -> row.clockMs() > unusableThroughMs).isPresent());
  }

  /** Returns whether a part of {@code batch} or of a later one is saved. Any thread may call it. */
  public CompletableFuture<Boolean> hasAppended(BatchId batch, Executor diskExecutor) {
    Predicate<BatchId> isReached = saved -> saved.sequence() >= batch.sequence();
    // In this order, because a block enters the table before it loses its row.
    return appender
            .findRow(batch.producer())
            .map(BlockAppender.Row::batch)
            .filter(isReached)
            .isPresent()
        ? CompletableFuture.completedFuture(true)
        : appendedBatches
            .findLatestBatch(batch.producer(), diskExecutor)
            .thenApply(latest -> latest.filter(isReached).isPresent());
  }

  /**
   * Returns when the message at {@code offset} first reached a broker, or {@code Long.MAX_VALUE} if
   * it did not wait, or was scored before the latest entry. Only the apply thread may call it.
   */
  public long getArrivalTimeMs(long offset) {
    return arrivalTimes.getTimeMs(offset);
  }

  public RestartMarks getRestartMarks() {
    return restartMarks;
  }

  public UnconfirmedTails getUnconfirmedTails() {
    return unconfirmedTails;
  }

  boolean hasIncompleteBlock(String producer) {
    return appender
        .findRow(producer)
        .filter(row -> row.clockMs() > unusableAppendClockMs)
        .isPresent();
  }

  public KeyTable getKeys() {
    return keys;
  }

  public List<OffsetGap> findMatchGaps(String match) {
    return matchIndex.findGaps(match, getScoredCount());
  }

  public SeriesLog getSeries() {
    return series;
  }

  /** Returns the Unix time of the latest entry, or {@link SegmentRecord#NO_TIME}. */
  public long getTimeMs() {
    return timeMs;
  }

  public List<SegmentLog> getLogs() {
    return logs;
  }

  public SegmentLog getMessageLog() {
    return messages;
  }

  public SegmentLog getHistoryLog() {
    return history;
  }

  public SegmentLog getScoreLog() {
    return scores;
  }

  public long getAdmittedCount() {
    return messages.getEndOffset();
  }

  public long getScoredCount() {
    return scores.getEndOffset();
  }

  public OffsetRange getOffsets() {
    return new OffsetRange(
        Math.max(scores.getFirstOffset(), scoreMarks.getExpiredEndOffset()), scores.getEndOffset());
  }

  public long getProducerClockMs() {
    return producerClockMs;
  }

  /** Returns {@link LogEntry#outageMs}. Only the apply thread may call it. */
  public long getOutageMs() {
    return recordClock.getOutageMs();
  }

  public long getClockMs() {
    return clockMs;
  }

  /** Returns the log clock of the oldest unscored message, or {@code Long.MAX_VALUE}. */
  public long getOldestUnscoredClockMs() {
    return oldestUnscoredClockMs;
  }

  public RetentionOverride getRetentionOverride() {
    return retention;
  }

  private long getRetentionMs(LogEntry.Settings settings) {
    return retention.resolveRetentionMs(settings.retentionMs());
  }

  private long getStateRetentionMs(LogEntry.Settings settings) {
    return Math.max(getRetentionMs(settings), settings.minStateRetentionMs());
  }

  private long getSeriesRetentionMs(LogEntry.Settings settings) {
    return Math.max(getRetentionMs(settings), settings.seriesRetentionMs());
  }

  private void advanceClocks(LogEntry entry) {
    long stepMs = Math.max(0, entry.clockMs() - clockMs);
    long producerStepMs = Math.max(0, entry.producerClockMs() - producerClockMs);
    clockMs = Math.max(clockMs, entry.clockMs());
    producerClockMs = Math.max(producerClockMs, entry.producerClockMs());
    long missedMs = timeMs == SegmentRecord.NO_TIME ? 0 : entry.timeMs() - timeMs - stepMs;
    long previousTimeMs = timeMs;
    timeMs = Math.max(timeMs, entry.timeMs());
    if (entry.outageMs() != LogEntry.NO_OUTAGE_TOTAL) {
      if (missedMs > MIN_DOWNTIME_MS) {
        restartMarks.addMark(new RestartMark(getAdmittedCount(), timeMs));
      }
      if (entry.isNewTerm() && missedMs > MIN_DOWNTIME_MS) {
        downtimeClockMs = downtimeMs == 0 ? clockMs : downtimeClockMs;
        downtimeMs = Math.addExact(downtimeMs, missedMs);
      }
      // The log clock misses a downtime, but not a pause of the leader.
      if (entry.leaderId() == leaderId
          && getScoredCount() < getAdmittedCount()
          && timeMs - MIN_DOWNTIME_MS > previousTimeMs) {
        unconfirmedTails.addTail(getScoredCount(), previousTimeMs, timeMs);
      }
      leaderId = entry.leaderId();
      recordClock.addOutage(clockMs, Math.min(stepMs, entry.outageMs() - getOutageMs()));
      keyClock.addOutage(clockMs, stepMs - producerStepMs);
    }
  }

  private byte[] encodeExpiry() {
    BinaryWriter writer = new BinaryWriter(1024);
    recordClock.writeTo(writer);
    keyClock.writeTo(writer);
    scoreMarks.writeTo(writer);
    writer.writeLong(forgottenThroughMs);
    writer.writeLong(downtimeMs);
    writer.writeLong(downtimeClockMs);
    restartMarks.writeTo(writer);
    unconfirmedTails.writeTo(writer);
    writer.writeInt(leaderId);
    return writer.toByteArray();
  }

  private void restoreExpiry(byte[] bytes) {
    if (bytes.length > 0) {
      BinaryReader reader = new BinaryReader(bytes);
      recordClock.restoreFrom(reader);
      keyClock.restoreFrom(reader);
      scoreMarks.restoreFrom(reader);
      forgottenThroughMs = reader.readLong();
      downtimeMs = reader.readLong();
      downtimeClockMs = reader.readLong();
      restartMarks.restoreFrom(reader);
      unconfirmedTails.restoreFrom(reader);
      leaderId = reader.readInt();
    }
  }

  private Registration applyCommand(ShardCommand command, LogEntry entry) throws IOException {
    LogEntry.Settings settings = entry.settings();
    SegmentLog.RollPolicy policy = createRollPolicy(settings, getRetentionMs(settings));
    if (command instanceof ShardCommand.Register register) {
      return registeredBatches.register(
          register.batch(),
          producerClockMs,
          settings.maxProducers(),
          /* limitsRows= */ entry.outageMs() == LogEntry.NO_OUTAGE_TOTAL,
          /* replaceableThroughMs= */ Long.MIN_VALUE);
    } else if (command instanceof ShardCommand.DelayedAppend delayed) {
      long firstOffset = getAdmittedCount();
      Registration registration = applyCommand(delayed.append(), entry);
      arrivalTimes.addRange(firstOffset, getAdmittedCount(), delayed.arrivalTimeMs());
      return registration;
    } else if (command instanceof ShardCommand.RegisterAndAppend both) {
      Registration registration =
          applyCommand(new ShardCommand.Register(both.append().batch()), entry);
      return !registration.isAccepted() || applyCommand(both.append(), entry).isAccepted()
          ? registration
          : new Registration(Registration.Outcome.INCOMPLETE, registration.latestSequence());
    } else if (command instanceof ShardCommand.Append append) {
      return applyCommand(
          new ShardCommand.AppendPart(
              0, ShardBlock.countMessages(append.chunks()), append.batch(), append.chunks()),
          entry);
    } else if (command instanceof ShardCommand.AppendPart part) {
      return appender.appendPart(
          part,
          producerClockMs,
          entry.outageMs() == LogEntry.NO_OUTAGE_TOTAL
              ? Long.MIN_VALUE
              : producerClockMs - getStateRetentionMs(settings),
          chunk ->
              messages.append(
                  chunk.messageCount(), clockMs, timeMs, chunk.compressedMessages(), policy));
    } else if (command instanceof ShardCommand.Scores newScores
        && newScores.getEndOffset() <= getAdmittedCount()) {
      scoreApplier.applyScores(newScores, clockMs, timeMs, policy);
    } else if (command instanceof ShardCommand.AddNotes notes) {
      history.append(
          1,
          clockMs,
          timeMs,
          notes.payload(),
          createRollPolicy(settings, getSeriesRetentionMs(settings)));
    } else if (command instanceof ShardCommand.SetRetention change
        && !retention.version().isAfter(change.retention().version())) {
      retention = change.retention();
    }
    return APPLIED;
  }

  private static SegmentLog.RollPolicy createRollPolicy(
      LogEntry.Settings settings, long retentionMs) {
    return new SegmentLog.RollPolicy(settings.segmentBytes(), retentionMs / SEGMENTS_PER_RETENTION);
  }

  private void expireData(LogEntry entry) throws IOException {
    LogEntry.Settings settings = entry.settings();
    boolean isBeforeVersion5 = entry.outageMs() == LogEntry.NO_OUTAGE_TOTAL;
    long retentionMs = getRetentionMs(settings);
    long cutoffMs = recordClock.computeCutoffMs(clockMs, retentionMs);
    scores.dropThroughClock(cutoffMs);
    if (!isBeforeVersion5) {
      scoreMarks.addMark(clockMs, scores.getEndOffset());
      scoreMarks.expireThrough(cutoffMs);
    }
    messages.dropBeforeOffset(scores.getFirstOffset());
    long earliestOffset = getOffsets().earliest();
    matchIndex.expireRanges(earliestOffset);

    long stateRetentionMs = getStateRetentionMs(settings);
    expireProducers(settings, stateRetentionMs, !isBeforeVersion5);
    if (!isBeforeVersion5) {
      long throughMs = keyClock.computeCutoffMs(clockMs, stateRetentionMs);
      if (throughMs >= downtimeClockMs) {
        downtimeMs = 0;
      }
      forgottenThroughMs = Math.max(forgottenThroughMs, throughMs);
    }
    // A key is not idle while one of its messages waits for a score.
    long backlogAgeMs = isBeforeVersion5 ? 0 : Math.max(0, clockMs - oldestUnscoredClockMs);
    keys.expireRows(
        keyClock.computeCutoffMs(clockMs, stateRetentionMs + backlogAgeMs), earliestOffset);
  }

  /**
   * A registration outlives the retries that bypass the log. The record of an append outlives the
   * registration, although the archive expires whole files and the shards' clocks drift apart.
   */
  private void expireProducers(LogEntry.Settings settings, long retentionMs, boolean hasMargins)
      throws IOException {
    long recentMs =
        hasMargins
            ? Math.min(MAX_RECENT_BATCH_MS, settings.minStateRetentionMs() / SEGMENTS_PER_RETENTION)
            : 0;
    long registeredCutoffMs = producerClockMs - retentionMs - recentMs;
    long appendedCutoffMs =
        registeredCutoffMs - (hasMargins ? retentionMs / SEGMENTS_PER_RETENTION * 2 : 0);
    unusableRegistrationClockMs = registeredCutoffMs + recentMs;
    unusableAppendClockMs = appendedCutoffMs + retentionMs / SEGMENTS_PER_RETENTION;
    registeredBatches.expireRows(registeredCutoffMs, producerClockMs - recentMs);
    appendedBatches.expireRows(appendedCutoffMs, producerClockMs - recentMs);
    appender.expireRows(appendedCutoffMs);
    for (ProducerTable producers : List.of(registeredBatches, appendedBatches)) {
      producers.archiveRows(
          settings.maxResidentProducers(), createRollPolicy(settings, retentionMs));
    }
  }
}
