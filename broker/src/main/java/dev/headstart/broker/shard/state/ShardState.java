package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.ByteStringTable;
import dev.headstart.broker.shard.CorrectionPage;
import dev.headstart.broker.shard.CorrectionQuery;
import dev.headstart.broker.shard.OffsetGap;
import dev.headstart.broker.shard.OffsetRange;
import dev.headstart.broker.shard.OffsetTimeline;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.RetentionOverride;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.core.history.LateCommit;
import dev.headstart.core.history.LatencyPage;
import dev.headstart.core.history.LatencyQuery;
import dev.headstart.core.record.ScoredCursor;
import dev.headstart.core.record.SegmentRecord;
import dev.headstart.core.record.StoredRecords;
import dev.headstart.replication.StateSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The state of one shard, as a function of its log: it reads no clock and no configuration, and
 * starts no thread. This class fixes the order in which the parts see an entry, and each part keeps
 * its own state and checkpoint sections. One thread calls {@link #apply} and {@link
 * #captureSnapshot}; the getters are thread-safe.
 */
public final class ShardState {
  private static final Registration APPLIED = new Registration(Registration.Outcome.NEW, -1);

  private final ShardLogs logs;
  private final ShardClocks clocks = new ShardClocks();
  private volatile int clusterVersion;
  private final ShardRetention retention;
  private final ProducerState producers;
  private final ExpiredTimes expiredTimes = new ExpiredTimes();
  private final KeyTable keys = new KeyTable();
  private final MatchIndex matchIndex = new MatchIndex();
  private final SeriesLog series;
  private final ArrivalTimes arrivalTimes = new ArrivalTimes();
  private final IngressLog ingress;
  private final ProducerActivity activity;
  private final CombinedApplier combinedApplier;
  private final ParkedList parked = new ParkedList();
  private final LaneFloors laneFloors = new LaneFloors();
  private final CorrectionLog corrections;
  private final MessageScanner scanner;
  private final ScoreApplier scoreApplier;
  private volatile OffsetTimeline timeline = OffsetTimeline.WITHOUT_GAPS;
  private long previousTimeMs;
  private volatile long oldestUnscoredClockMs = Long.MAX_VALUE;

  /** Restores {@code snapshot}, whose files are in {@code directory}, or the initial state. */
  public ShardState(
      Path directory, long cacheBytes, FileRepairer repairer, Optional<StateSnapshot> snapshot) {
    logs = ShardLogs.createLogs(directory, cacheBytes);
    series = new SeriesLog(logs.series(), keys.getDictionary());
    ingress = new IngressLog(logs.ingress());
    activity = new ProducerActivity(ingress);
    retention = new ShardRetention(logs, series, clocks);
    producers = new ProducerState(logs, repairer, clocks, retention);
    combinedApplier = new CombinedApplier(producers, activity, arrivalTimes);
    corrections = new CorrectionLog(logs.corrections(), parked);
    snapshot.ifPresent(restored -> restoreState(Checkpoint.decode(restored.checkpoint())));
    scanner = new MessageScanner(logs.messages(), repairer, keys.getDictionary(), getScoredCount());
    scoreApplier =
        new ScoreApplier(scanner, arrivalTimes, logs.scores(), keys, matchIndex, series, parked);
  }

  /**
   * Applies {@code entry} and returns one result for each command. It reads the disk only to score
   * a backlog that exceeds the cache, and to find an archived producer.
   */
  public List<Registration> apply(LogEntry entry) throws IOException {
    arrivalTimes.beginEntry(entry, getScoredCount());
    scoreApplier.getEntryCohorts().beginEntry();
    previousTimeMs = getTimeMs();
    clusterVersion = Math.max(clusterVersion, entry.clusterVersion());
    clocks.advanceClocks(entry);

    long seriesRetentionMs = retention.getSeriesRetentionMs(entry.settings());
    series.beginEntry(entry, ShardRetention.createRollPolicy(entry.settings(), seriesRetentionMs));
    if (entry.getRules().recordsActivity()) {
      ingress.openSecond(
          getTimeMs(),
          getClockMs(),
          ShardRetention.createRollPolicy(entry.settings(), seriesRetentionMs));
      activity.advanceTime(
          getTimeMs(),
          retention.getStateRetentionMs(entry.settings()),
          entry.settings().idempotencyWindowMs());
      producers.getRequests().beginEntry(entry);
    }
    List<Registration> results = new ArrayList<>(entry.commands().size());
    for (ShardCommand command : entry.commands()) {
      long firstOffset = getAdmittedCount();
      Registration result = applyCommand(command, entry);
      if (entry.getRules().recordsActivity()) {
        recordActivity(command, result, firstOffset);
      }
      results.add(result);
    }
    boolean hasBacklog = getScoredCount() < getAdmittedCount();
    oldestUnscoredClockMs = hasBacklog ? scanner.peekClockMs() : Long.MAX_VALUE;
    retention.expireRecords(entry);
    expiredTimes.recordEntry(getTimeMs(), retention.getEarliestOffset(), getScoredCount());
    matchIndex.expireRanges(retention.getEarliestOffset());
    parked.expireBefore(retention.getEarliestOffset());
    corrections.expireThrough(
        clocks.computeRecordCutoffMs(retention.getRecordRetentionMs(entry.settings())));
    producers.boundTables(entry);
    expireKeys(entry);
    series.openSecond(hasBacklog ? scanner.peekTimeMs() : getTimeMs(), getClockMs());
    retention.expireSeriesAndHistory(entry);
    return results;
  }

  /**
   * Captures the state. The supplier encodes it, on any thread. The snapshot is valid once all logs
   * have written their pending records.
   */
  public Supplier<StateSnapshot> captureSnapshot() {
    Checkpoint.Builder checkpoint = new Checkpoint.Builder();
    clocks.captureState(checkpoint);
    checkpoint.addSection(
        CheckpointSection.CLUSTER_VERSION, writer -> writer.writeByte(clusterVersion));
    retention.captureState(checkpoint);
    producers.captureState(checkpoint);
    checkpoint.addSection(CheckpointSection.OFFSET_GAPS, timeline::writeTo);
    expiredTimes.captureState(checkpoint);
    ByteStringTable capturedKeys = keys.getDictionary().getKeys().captureStrings();
    keys.captureState(checkpoint, capturedKeys);
    series.captureState(checkpoint, capturedKeys);
    arrivalTimes.captureState(checkpoint);
    ingress.captureState(checkpoint);
    activity.captureState(checkpoint);
    parked.captureState(checkpoint);
    laneFloors.captureState(checkpoint);
    corrections.captureState(checkpoint);
    logs.captureState(checkpoint);
    checkpoint.addDeferredContent(CheckpointSection.MATCH_INDEX, matchIndex.captureRanges());
    checkpoint.restrictToVersion(clusterVersion);
    List<StateSnapshot.FilePrefix> files = logs.listFilesForSnapshot();
    return () -> new StateSnapshot(checkpoint.encode(), files);
  }

  private void restoreState(Checkpoint checkpoint) {
    clocks.restoreState(checkpoint);
    checkpoint.readSection(
        CheckpointSection.CLUSTER_VERSION, reader -> clusterVersion = reader.readByte());
    retention.restoreState(checkpoint);
    producers.restoreState(checkpoint);
    checkpoint.readSection(
        CheckpointSection.OFFSET_GAPS, reader -> timeline = OffsetTimeline.readFrom(reader));
    expiredTimes.restoreState(checkpoint);
    keys.restoreState(checkpoint);
    series.restoreState(checkpoint);
    arrivalTimes.restoreState(checkpoint);
    ingress.restoreState(checkpoint);
    activity.restoreState(checkpoint);
    logs.restoreState(checkpoint);
    parked.restoreState(checkpoint);
    laneFloors.restoreState(checkpoint);
    corrections.restoreState(checkpoint);
    matchIndex.restore(checkpoint.getContent(CheckpointSection.MATCH_INDEX), getScoredCount());
  }

  private Registration applyCommand(ShardCommand command, LogEntry entry) throws IOException {
    LogEntry.Settings settings = entry.settings();
    if (command instanceof ShardCommand.ChunkCarrier carrier
        && !laneFloors.admitChunks(carrier.chunks())) {
      return new Registration(Registration.Outcome.BELOW_FLOOR, -1);
    } else if (command instanceof ShardCommand.Register register) {
      return producers.registerBatch(register.attempt(), entry);
    } else if (command instanceof ShardCommand.DelayedAppend delayed) {
      long firstOffset = getAdmittedCount();
      Registration registration = applyCommand(delayed.append(), entry);
      if (delayed.append() instanceof ShardCommand.CombinedAppend combined
          && getAdmittedCount() > firstOffset) {
        combinedApplier.addArrivals(combined, firstOffset, delayed.arrivalTimeMs());
      } else {
        arrivalTimes.addRange(firstOffset, getAdmittedCount(), delayed.arrivalTimeMs());
      }
      return registration;
    } else if (command instanceof ShardCommand.CombinedAppend combined) {
      return combinedApplier.applyCommand(combined, entry, getTimeMs());
    } else if (command instanceof ShardCommand.RegisterAndAppend both) {
      return producers.registerAndAppend(both, entry);
    } else if (command instanceof ShardCommand.Append append) {
      return producers.appendBlock(append, entry);
    } else if (command instanceof ShardCommand.AppendPart part) {
      return producers.appendPart(part, entry);
    } else if (command instanceof ShardCommand.Scores newScores
        && newScores.getEndOffset() <= getAdmittedCount()
        && timeline.allowsScoredCount(newScores.getEndOffset(), getTimeMs())) {
      SegmentLog.RollPolicy policy =
          ShardRetention.createRollPolicy(settings, retention.getRecordRetentionMs(settings));
      scoreApplier.applyScores(
          newScores, getClockMs(), getTimeMs(), policy, entry.getRules().writesCompactRecords());
    } else if (command instanceof ShardCommand.RetryResults results) {
      SegmentLog.RollPolicy policy =
          ShardRetention.createRollPolicy(settings, retention.getRecordRetentionMs(settings));
      corrections.applyResults(results, getClockMs(), getTimeMs(), policy);
    } else if (command instanceof ShardCommand.AddScoreTimes added) {
      arrivalTimes.addScoreTimes(added.times());
    } else if (command instanceof ShardCommand.Refuse refusal) {
      return new Registration(
          producers.getRequests().isRegistered(refusal.attempt().id())
              ? Registration.Outcome.CONFLICT
              : activity.addRefusal(refusal, getTimeMs()),
          -1);
    } else if (command instanceof ShardCommand.RecordWait wait) {
      activity.addAcknowledgement(wait, getTimeMs());
    } else if (command instanceof ShardCommand.AddLateCommits late) {
      late.rows().forEach(ingress::addLateCommit);
    } else if (command instanceof ShardCommand.AddNotes notes) {
      SegmentLog.RollPolicy policy =
          ShardRetention.createRollPolicy(settings, retention.getSeriesRetentionMs(settings));
      logs.history().append(1, getClockMs(), getTimeMs(), notes.payload(), policy);
    } else if (command instanceof ShardCommand.AgreeTagValues agreement) {
      agreement.valuesByTag().forEach(series.getTagValues()::applyAgreement);
    } else if (command instanceof ShardCommand.SetRetention change) {
      retention.updateOverride(change.retention());
    } else if (command instanceof ShardCommand.RaiseFloor raise) {
      laneFloors.raiseFloor(
          raise, new OffsetRange(retention.getEarliestOffset(), getAdmittedCount()), getClockMs());
    } else if (command instanceof ShardCommand.CommitGap gap) {
      commitGap(gap.lossId());
    }
    return APPLIED;
  }

  private void commitGap(long lossId) {
    if (!timeline.hasLoss(lossId)) {
      corrections.recordLoss(getTimeMs());
    }
    timeline =
        timeline.withGap(
            lossId, getScoredCount(), series.getOpenSecond(), previousTimeMs, getTimeMs());
  }

  /**
   * Notes a registration, and whether the messages from {@code firstOffset} were refused before.
   */
  private void recordActivity(ShardCommand applied, Registration result, long firstOffset) {
    ShardCommand command =
        applied instanceof ShardCommand.DelayedAppend delayed ? delayed.append() : applied;
    long refusedMs = 0;
    if (command instanceof ShardCommand.Register register && result.isAccepted()) {
      activity.addRegistration(register.attempt(), getTimeMs());
    } else if (command instanceof ShardCommand.RegisterAndAppend both && result.isAccepted()) {
      activity.addRegistration(both.attempt(), getTimeMs());
      refusedMs = activity.findRefusalMs(both.attempt().id());
    } else if (command instanceof ShardCommand.Append append) {
      refusedMs = append.receipt().refusedMs();
    } else if (command instanceof ShardCommand.AppendPart part) {
      refusedMs = part.receipt().refusedMs();
    }
    arrivalTimes.addRefusal(firstOffset, getAdmittedCount(), refusedMs);
  }

  private void expireKeys(LogEntry entry) {
    // A key is not idle while one of its messages waits for a score.
    long backlogAgeMs =
        !entry.getRules().keepsKeysWithBacklog()
            ? 0
            : Math.max(0, getClockMs() - oldestUnscoredClockMs);
    keys.expireRows(
        clocks.computeKeyCutoffMs(retention.getStateRetentionMs(entry.settings()) + backlogAgeMs),
        retention.getEarliestOffset());
  }

  public ProducerState getProducers() {
    return producers;
  }

  /**
   * Returns when the message at {@code offset} first reached a broker, or {@code Long.MAX_VALUE} if
   * it did not wait, or was scored before the latest entry. Only the apply thread may call it.
   */
  public long getArrivalTimeMs(long offset) {
    return arrivalTimes.getTimeMs(offset);
  }

  /**
   * All other getters use dense indexes, which this translates to offsets. Call it after them, so
   * that it has every gap before their records.
   */
  public OffsetTimeline getTimeline() {
    return timeline;
  }

  /** Returns a Unix time after that of every expired record, or 0 if there is none. */
  public long getExpiredEndMs() {
    return expiredTimes.getExpiredEndMs();
  }

  public KeyTable getKeys() {
    return keys;
  }

  public List<OffsetGap> findMatchGaps(String match) {
    return matchIndex.findGaps(match, getScoredCount());
  }

  /**
   * Returns the latest entry's messages that are late only because it was committed at the Unix
   * time {@code committedMs}. Only the apply thread may call it.
   */
  public List<LateCommit> findLateCommits(long committedMs, long deadlineMs) {
    return scoreApplier.getEntryCohorts().findLateCommits(committedMs - getTimeMs(), deadlineMs);
  }

  public ProducerActivity getActivity() {
    return activity;
  }

  /** Reads the counts of final seconds. It blocks on the disk for old ones. */
  public LatencyPage readLatencies(LatencyQuery query) throws IOException {
    LatencyPage latencies = series.readLatencies(query);
    long firstSecond = Math.max(query.fromSecond(), latencies.firstSecond());
    return LatencyPage.merge(
        List.of(latencies, ingress.readPage(firstSecond, latencies.nextSecond())));
  }

  public LaneFloors getLaneFloors() {
    return laneFloors;
  }

  public ParkedList getParkedList() {
    return parked;
  }

  /** Returns the count of all corrections, including the expired ones. */
  public long getCorrectionCount() {
    return corrections.getCount();
  }

  /** It may block on the disk. The texts that are in lanes are null. */
  public CorrectionPage readCorrections(CorrectionQuery query) throws IOException {
    return corrections.readPage(
        query,
        offset -> {
          StoredRecords stored = StoredRecordReader.readRecord(this, offset);
          ScoredCursor record = stored.openCursor();
          return !stored.hasReference() && record.next()
              ? record.getMessage().getText().toString()
              : null;
        });
  }

  public SeriesLog getSeries() {
    return series;
  }

  public List<SegmentLog> getLogs() {
    return logs.listLogs();
  }

  public SegmentLog getMessageLog() {
    return logs.messages();
  }

  public long getEarliestHistoryOffset() {
    return retention.getEarliestHistoryOffset();
  }

  public SegmentLog getHistoryLog() {
    return logs.history();
  }

  public SegmentLog getScoreLog() {
    return logs.scores();
  }

  public long getAdmittedCount() {
    return logs.messages().getEndOffset();
  }

  public long getScoredCount() {
    return logs.scores().getEndOffset();
  }

  public OffsetRange getOffsets() {
    return new OffsetRange(retention.getEarliestOffset(), getScoredCount());
  }

  /** Returns the Unix time of the latest entry, or {@link SegmentRecord#NO_TIME}. */
  public long getTimeMs() {
    return clocks.getTimeMs();
  }

  public long getProducerClockMs() {
    return clocks.getProducerClockMs();
  }

  /** Returns {@link LogEntry#outageMs}. Only the apply thread may call it. */
  public long getOutageMs() {
    return clocks.getOutageMs();
  }

  /** Returns the {@link LogEntry#clusterVersion} of the latest entry. */
  public int getClusterVersion() {
    return clusterVersion;
  }

  public long getClockMs() {
    return clocks.getClockMs();
  }

  /** Returns the log clock of the oldest unscored message, or {@code Long.MAX_VALUE}. */
  public long getOldestUnscoredClockMs() {
    return oldestUnscoredClockMs;
  }

  public RetentionOverride getRetentionOverride() {
    return retention.getOverride();
  }
}
