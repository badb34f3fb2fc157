package dev.headstart.broker.shard.state;

import static dev.headstart.broker.shard.state.ShardRetention.SEGMENTS_PER_RETENTION;

import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.Receipt;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.RequestIds;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.segment.SegmentLog;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Registers batches, and appends their messages once. The apply thread writes; the public methods
 * are thread-safe.
 *
 * <p>A producer's rows never expire. A full table evicts its oldest row, if that has been idle for
 * the state retention, and an attempt that such a row may have recorded is {@code EVICTED}. The ids
 * of {@link RequestIds} go to the {@link RequestTable} instead.
 */
public final class ProducerState {
  private static final Logger LOG = LoggerFactory.getLogger(ProducerState.class);

  /** Bounds the work of one entry after the limit was lowered. */
  private static final int MAX_EXTRA_EVICTION_COUNT = 1024;

  /** Only its size closes an archive file, because no row expires. */
  private static final long MAX_ARCHIVE_SPAN_MS = Long.MAX_VALUE / 2;

  /** The producers whose home is this shard. */
  private final ProducerTable registeredBatches;

  /** The producers that have messages on this shard. */
  private final ProducerTable appendedBatches;

  private final ActiveProducerCounter activeProducers = new ActiveProducerCounter();
  private final ProducerShares shares = new ProducerShares(activeProducers);
  private final BlockAppender appender;
  private final RequestTable requests;
  private final SegmentLog messages;
  private final ShardClocks clocks;
  private final ShardRetention retention;

  /** The latest log clock at which an evicted or expired registration can have been made. */
  private volatile long forgottenThroughMs = -1;

  ProducerState(
      ShardLogs logs, FileRepairer repairer, ShardClocks clocks, ShardRetention retention) {
    registeredBatches = new ProducerTable(new ProducerArchive(logs.registered(), repairer));
    appendedBatches = new ProducerTable(new ProducerArchive(logs.appended(), repairer));
    appender = new BlockAppender(appendedBatches);
    requests = new RequestTable(logs, repairer, clocks);
    messages = logs.messages();
    this.clocks = clocks;
    this.retention = retention;
  }

  public RequestTable getRequests() {
    return requests;
  }

  /** Returns the producer's latest batch, unless it is archived. */
  public Optional<BatchId> findResidentBatch(String producer) {
    return RequestIds.isRequest(producer)
        ? requests.findResidentRequest(producer)
        : registeredBatches.findResidentBatch(producer);
  }

  public ProducerTable getRegisteredBatches() {
    return registeredBatches;
  }

  public ProducerTable getAppendedBatches() {
    return appendedBatches;
  }

  /**
   * Returns the count of the registered producers that cannot be evicted yet. Only these can make
   * the shard refuse a new one. Rows of releases before 0.5 are not counted.
   */
  public int getActiveProducerCount() {
    return activeProducers.getCount();
  }

  /**
   * Returns whether a producer's batch with {@code sequence} may have been registered, in an
   * attempt {@code ageMs} ago or later.
   */
  public CompletableFuture<Boolean> mayBeRegistered(
      String producer, long sequence, long ageMs, Executor diskExecutor) {
    if (RequestIds.isRequest(producer)) {
      return requests.mayBeRegistered(producer, sequence, ageMs, diskExecutor);
    }
    return registeredBatches
        .findLatestBatch(producer, diskExecutor)
        .thenApply(
            latest ->
                latest.filter(batch -> batch.sequence() >= sequence).isPresent()
                    || mayBeForgotten(latest, ageMs));
  }

  /** A probe with sequence 0 creates a row for an evicted producer, so that row proves nothing. */
  private boolean mayBeForgotten(Optional<BatchId> latest, long ageMs) {
    return ageMs != BatchAttempt.NO_AGE
        && latest.filter(batch -> batch.sequence() > 0).isEmpty()
        && Math.max(0, clocks.getClockMs() - ageMs) <= forgottenThroughMs;
  }

  private static boolean isRequest(BatchId batch, LogEntry entry) {
    return entry.getRules().hasRequestIds() && RequestIds.isRequest(batch.producer());
  }

  Registration registerBatch(BatchAttempt attempt, LogEntry entry) throws IOException {
    BatchId batch = attempt.id();
    if (isRequest(batch, entry)) {
      return requests.registerRequest(attempt, entry);
    }
    Optional<ProducerTable.Row> latestRow = registeredBatches.readLatestRow(batch.producer());
    Optional<BatchId> latest = latestRow.map(ProducerTable.Row::batch);
    if (!latest.equals(Optional.of(batch)) && mayBeForgotten(latest, attempt.ageMs())) {
      return new Registration(Registration.Outcome.EVICTED, -1);
    }
    long retentionMs = retention.getStateRetentionMs(entry.settings());
    if (latest.isEmpty()
        && entry.getRules().evictsProducers()
        && shares.isExhausted(
            batch.producer(),
            entry.settings().maxProducers(),
            clocks.getProducerClockMs() - retentionMs)) {
      return new Registration(Registration.Outcome.PRODUCER_LIMIT, -1);
    }
    if (latest.isEmpty()
        && registeredBatches.countProducers(entry.getRules()) >= entry.settings().maxProducers()
        && (!entry.getRules().evictsProducers() || !evictRegistration(entry.settings()))) {
      return new Registration(Registration.Outcome.PRODUCER_LIMIT, -1);
    }
    long timeMs = !entry.getRules().evictsProducers() ? Receipt.NONE.timeMs() : clocks.getTimeMs();
    Registration registration =
        registeredBatches.register(
            new ProducerTable.Row(batch, clocks.getProducerClockMs(), attempt.keyRules(), timeMs),
            row -> false,
            entry.getRules());
    if (entry.getRules().evictsProducers() && registration.outcome() == Registration.Outcome.NEW) {
      Optional<Long> replacedClockMs =
          latestRow
              .filter(row -> row.timeMs() != Receipt.NONE.timeMs())
              .map(ProducerTable.Row::clockMs);
      replacedClockMs.ifPresent(activeProducers::removeRow);
      activeProducers.addRow(clocks.getProducerClockMs(), retentionMs);
      shares.addRow(batch.producer(), replacedClockMs, clocks.getProducerClockMs(), retentionMs);
    }
    return registration;
  }

  private boolean evictRegistration(LogEntry.Settings settings) throws IOException {
    long retentionMs = retention.getStateRetentionMs(settings);
    boolean isFirstEviction = registeredBatches.getEvictedThroughMs() < 0;
    ProducerTable.Row evicted =
        registeredBatches.evictOldestRow(clocks.getProducerClockMs() - retentionMs).orElse(null);
    if (evicted == null) {
      return false;
    }
    if (isFirstEviction) {
      LOG.warn(
          "A shard has reached storage.max_producers_per_shard ({}), and now evicts idle producers; a later retry by one of them can be saved twice unless it has age_ms",
          settings.maxProducers());
    }
    long idleMs = clocks.getProducerClockMs() - evicted.clockMs();
    // An age does not include the time from the producer to this entry.
    long maxTransitMs = retentionMs / SEGMENTS_PER_RETENTION;
    forgottenThroughMs = Math.max(forgottenThroughMs, clocks.getClockMs() - idleMs + maxTransitMs);
    return true;
  }

  Registration registerAndAppend(ShardCommand.RegisterAndAppend command, LogEntry entry)
      throws IOException {
    BatchAttempt attempt = command.attempt();
    Registration registration = registerBatch(attempt, entry);
    if (!registration.isAccepted() || registration.receipt().keyRules() != attempt.keyRules()) {
      return registration;
    }
    return appendBlock(
                new ShardCommand.Append(attempt.id(), command.chunks(), registration.receipt()),
                entry)
            .isAccepted()
        ? registration
        : new Registration(Registration.Outcome.INCOMPLETE, registration.latestSequence());
  }

  Registration appendBlock(ShardCommand.Append append, LogEntry entry) throws IOException {
    int messageCount = ShardBlock.countMessages(append.chunks());
    return appendPart(
        new ShardCommand.AppendPart(
            0, messageCount, append.batch(), append.chunks(), append.receipt()),
        entry);
  }

  /** See {@link BlockAppender#predictAppend}. */
  Registration.Outcome predictAppend(ShardCommand.Append append) throws IOException {
    return RequestIds.isRequest(append.batch().producer())
        ? requests.predictAppend(append)
        : appender.predictAppend(append.batch(), append.receipt());
  }

  Registration appendPart(ShardCommand.AppendPart part, LogEntry entry) throws IOException {
    LogEntry.Settings settings = entry.settings();
    SegmentLog.RollPolicy policy =
        ShardRetention.createRollPolicy(settings, retention.getRecordRetentionMs(settings));
    BlockAppender.ChunkSink sink =
        chunk ->
            messages.append(
                chunk.messageCount(),
                clocks.getClockMs(),
                clocks.getTimeMs(),
                chunk.compressedMessages(),
                policy);
    if (isRequest(part.batch(), entry)) {
      return requests.appendPart(part, entry, sink);
    }
    long idleClockMs = clocks.getProducerClockMs() - retention.getStateRetentionMs(settings);
    return appender.appendPart(
        part,
        clocks.getProducerClockMs(),
        row ->
            entry.getRules().evictsProducers()
                ? row.timeMs() <= part.receipt().evictedThroughMs()
                : entry.getRules().hasProducerExpiryMargins() && row.clockMs() <= idleClockMs,
        entry.getRules(),
        sink);
  }

  /**
   * Bounds the tables after an entry. An append is never refused, so active producers can exceed
   * the limit in the table of appends, by at most the limits of their home shards.
   */
  void boundTables(LogEntry entry) throws IOException {
    LogEntry.Settings settings = entry.settings();
    long retentionMs = retention.getStateRetentionMs(settings);
    if (!entry.getRules().evictsProducers()) {
      expireProducers(entry, retentionMs);
      return;
    }
    long idleClockMs = clocks.getProducerClockMs() - retentionMs;
    activeProducers.updateCount(idleClockMs);
    int excessCount =
        Math.min(
            appendedBatches.countProducers(entry.getRules()) - settings.maxProducers(),
            entry.commands().size() + MAX_EXTRA_EVICTION_COUNT);
    while (excessCount > 0 && appendedBatches.evictOldestRow(idleClockMs).isPresent()) {
      excessCount--;
    }
    appender.removeRows(
        settings.maxResidentProducers(), idleClockMs, appendedBatches::recordEviction);
    SegmentLog.RollPolicy policy =
        new SegmentLog.RollPolicy(settings.segmentBytes(), MAX_ARCHIVE_SPAN_MS);
    for (ProducerTable producers : List.of(registeredBatches, appendedBatches)) {
      producers.compactAndArchiveRows(
          settings.maxResidentProducers(), clocks.getProducerClockMs(), policy);
    }
    requests.boundTables(settings, policy);
  }

  /** Expires rows by time, as the release that wrote an entry before version 6 did. */
  private void expireProducers(LogEntry entry, long retentionMs) throws IOException {
    LogEntry.Settings settings = entry.settings();
    long registeredCutoffMs = clocks.getProducerClockMs() - retentionMs;
    long appendedCutoffMs = registeredCutoffMs;
    if (entry.getRules().hasProducerExpiryMargins()) {
      registeredCutoffMs -= Math.min(5000, settings.minStateRetentionMs() / SEGMENTS_PER_RETENTION);
      appendedCutoffMs = registeredCutoffMs - retentionMs / SEGMENTS_PER_RETENTION * 2;
      forgottenThroughMs = Math.max(forgottenThroughMs, clocks.computeKeyCutoffMs(retentionMs));
    }
    registeredBatches.expireRows(registeredCutoffMs);
    appendedBatches.expireRows(appendedCutoffMs);
    appender.removeRows(0, appendedCutoffMs, unused -> {});
    for (ProducerTable producers : List.of(registeredBatches, appendedBatches)) {
      producers.archiveRows(
          settings.maxResidentProducers(),
          ProducerTable.Row::clockMs,
          ShardRetention.createRollPolicy(settings, retentionMs));
    }
  }

  void captureState(Checkpoint.Builder checkpoint) {
    checkpoint.addRows(
        CheckpointSection.REGISTERED_BATCHES,
        registeredBatches.copyRows(),
        ProducerTable.Row::writeTo);
    checkpoint.addRows(
        CheckpointSection.APPENDED_BATCHES, appendedBatches.copyRows(), ProducerTable.Row::writeTo);
    checkpoint.addRows(
        CheckpointSection.INCOMPLETE_BLOCKS, appender.copyRows(), BlockAppender.Row::writeTo);
    checkpoint.addSection(
        CheckpointSection.PRODUCER_EXPIRY, writer -> writer.writeLong(forgottenThroughMs));
    checkpoint.addSection(
        CheckpointSection.REGISTERED_EVICTIONS, registeredBatches::writeEvictions);
    checkpoint.addSection(CheckpointSection.APPENDED_EVICTIONS, appendedBatches::writeEvictions);
    checkpoint.addSection(CheckpointSection.ACTIVE_PRODUCERS, activeProducers::writeTo);
    shares.captureState(checkpoint);
    requests.captureState(checkpoint);
  }

  void restoreState(Checkpoint checkpoint) {
    checkpoint.readSection(CheckpointSection.REGISTERED_BATCHES, registeredBatches::restoreRows);
    checkpoint.readSection(CheckpointSection.APPENDED_BATCHES, appendedBatches::restoreRows);
    checkpoint.readSection(CheckpointSection.INCOMPLETE_BLOCKS, appender::restoreRows);
    checkpoint.readSection(
        CheckpointSection.PRODUCER_EXPIRY, reader -> forgottenThroughMs = reader.readLong());
    checkpoint.readSection(
        CheckpointSection.REGISTERED_EVICTIONS, registeredBatches::restoreEvictions);
    checkpoint.readSection(CheckpointSection.APPENDED_EVICTIONS, appendedBatches::restoreEvictions);
    checkpoint.readSection(CheckpointSection.ACTIVE_PRODUCERS, activeProducers::restoreFrom);
    shares.restoreState(checkpoint);
    requests.restoreState(checkpoint);
  }
}
