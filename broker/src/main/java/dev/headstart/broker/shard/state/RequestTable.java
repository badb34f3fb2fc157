package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.Receipt;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.Registration.Outcome;
import dev.headstart.broker.shard.RequestIds;
import dev.headstart.broker.shard.segment.SegmentLog;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Registers the requests that have no producer, and appends their messages once; see {@link
 * RequestIds}. Unlike a producer's, their rows expire, and count against no limit on producers.
 *
 * <p>Only a key's home shard decides whether the key has expired. The time of each registration
 * numbers the key's uses, and is the sequence of its rows in the tables of appends. The apply
 * thread writes; the public methods are thread-safe.
 */
public final class RequestTable {
  /** Bounds the work of one entry. Busy shards have about 40 entries a second. */
  private static final int MAX_EXPIRED_ROWS_PER_ENTRY = 8192;

  /** The shards' clocks differ a little, so an append's row outlasts its registration. */
  private static final int APPEND_MARGIN_DIVISOR = 8;

  private final ProducerTable registeredRequests;
  private final ProducerTable appendedRequests;
  private final BlockAppender appender;
  private final IdempotencyKeyCounts keyCounts = new IdempotencyKeyCounts();
  private final ShardClocks clocks;

  /** The latest entry's window. From a restore until the next entry, no key counts as expired. */
  private volatile long windowMs = Long.MAX_VALUE;

  RequestTable(ShardLogs logs, FileRepairer repairer, ShardClocks clocks) {
    registeredRequests = new ProducerTable(new ProducerArchive(logs.requests(), repairer));
    appendedRequests = new ProducerTable(new ProducerArchive(logs.requestBlocks(), repairer));
    appender = new BlockAppender(appendedRequests);
    this.clocks = clocks;
  }

  /** Returns the most idempotency keys that one tenant has within the window. */
  public int getLargestKeyCount() {
    return keyCounts.getLargestCount();
  }

  /** Returns the latest request with {@code id}, unless it has expired or is archived. */
  public Optional<BatchId> findResidentRequest(String id) {
    return registeredRequests
        .findResidentRow(id)
        .filter(row -> !isExpired(row, windowMs))
        .map(ProducerTable.Row::batch);
  }

  /** See {@link ProducerState#mayBeRegistered}. */
  CompletableFuture<Boolean> mayBeRegistered(
      String id, long sequence, long ageMs, Executor diskExecutor) {
    return registeredRequests
        .findLatestRow(id, diskExecutor)
        .thenApply(
            row ->
                row.filter(latest -> includesSequence(latest, sequence)).isPresent()
                    || mayBeForgotten(id, ageMs, windowMs));
  }

  boolean isRegistered(BatchId request) throws IOException {
    return registeredRequests
        .readLatestRow(request.producer())
        .filter(latest -> includesSequence(latest, request.sequence()))
        .isPresent();
  }

  private boolean includesSequence(ProducerTable.Row row, long sequence) {
    return row.batch().sequence() >= sequence && !isExpired(row, windowMs);
  }

  private boolean isExpired(ProducerTable.Row row, long currentWindowMs) {
    return RequestIds.isKey(row.batch().producer())
        && clocks.getProducerClockMs() - row.clockMs() >= currentWindowMs;
  }

  private static boolean mayBeForgotten(String id, long ageMs, long currentWindowMs) {
    return RequestIds.isKey(id) && ageMs >= currentWindowMs;
  }

  /** Must be called before the commands of {@code entry}. */
  void beginEntry(LogEntry entry) {
    windowMs = entry.settings().idempotencyWindowMs();
  }

  Registration registerRequest(BatchAttempt attempt, LogEntry entry) throws IOException {
    String id = attempt.id().producer();
    long clockMs = clocks.getProducerClockMs();
    ProducerTable.Row row =
        new ProducerTable.Row(attempt.id(), clockMs, attempt.keyRules(), clocks.getTimeMs());
    if (RequestIds.isKey(id)) {
      Optional<ProducerTable.Row> earlier = registeredRequests.readLatestRow(id);
      if (earlier.isEmpty() || isExpired(earlier.get(), windowMs)) {
        if (mayBeForgotten(id, attempt.ageMs(), windowMs)) {
          return new Registration(Outcome.EVICTED, -1);
        } else if (!keyCounts.tryAddKey(RequestIds.getTenantName(id), clockMs, entry.settings())) {
          return new Registration(Outcome.PRODUCER_LIMIT, -1);
        }
        earlier.ifPresent(registeredRequests::recordEviction);
        return registeredRequests.replaceRow(row);
      }
    }
    return registeredRequests.register(row, unused -> false, entry.getRules());
  }

  /** See {@link BlockAppender#predictAppend}. */
  Outcome predictAppend(ShardCommand.Append append) throws IOException {
    return appender.predictAppend(identifyUse(append.batch(), append.receipt()), append.receipt());
  }

  Registration appendPart(
      ShardCommand.AppendPart part, LogEntry entry, BlockAppender.ChunkSink sink)
      throws IOException {
    return appender.appendPart(
        new ShardCommand.AppendPart(
            part.firstIndex(),
            part.totalCount(),
            identifyUse(part.batch(), part.receipt()),
            part.chunks(),
            part.receipt()),
        clocks.getProducerClockMs(),
        unused -> false,
        entry.getRules(),
        sink);
  }

  /**
   * Gives a key's request the sequence of its use. A registration continues this shard's earlier
   * use if the home shard has not expired that one, and so must have lost it in a recovery.
   */
  private BatchId identifyUse(BatchId request, Receipt receipt) throws IOException {
    if (!RequestIds.isKey(request.producer())) {
      return request;
    }
    return appender
        .findLatestRow(request.producer())
        .map(ProducerTable.Row::batch)
        .filter(
            use ->
                use.bodyHash() == request.bodyHash()
                    && use.sequence() > receipt.evictedThroughMs()
                    && use.sequence() <= receipt.timeMs())
        .orElseGet(() -> new BatchId(request.producer(), receipt.timeMs(), request.bodyHash()));
  }

  /** Rows outlast a short window, because a broker's own delayed command must still find them. */
  void boundTables(LogEntry.Settings settings, SegmentLog.RollPolicy policy) throws IOException {
    long clockMs = clocks.getProducerClockMs();
    keyCounts.expireKeys(clockMs - windowMs);
    long retentionMs = Math.max(windowMs, settings.minStateRetentionMs());
    long appendedCutoffMs = clockMs - retentionMs - retentionMs / APPEND_MARGIN_DIVISOR;
    expireRows(registeredRequests, clockMs - retentionMs);
    expireRows(appendedRequests, appendedCutoffMs);
    appender.removeRows(0, appendedCutoffMs, appendedRequests::recordEviction);
    for (ProducerTable table : List.of(registeredRequests, appendedRequests)) {
      table.compactAndArchiveRows(settings.maxResidentProducers(), clockMs, policy);
    }
  }

  private static void expireRows(ProducerTable table, long throughClockMs) throws IOException {
    int remainingCount = MAX_EXPIRED_ROWS_PER_ENTRY;
    while (remainingCount > 0 && table.evictOldestRow(throughClockMs).isPresent()) {
      remainingCount--;
    }
  }

  void captureState(Checkpoint.Builder checkpoint) {
    checkpoint.addRows(
        CheckpointSection.REGISTERED_REQUESTS,
        registeredRequests.copyRows(),
        ProducerTable.Row::writeTo);
    checkpoint.addRows(
        CheckpointSection.APPENDED_REQUESTS,
        appendedRequests.copyRows(),
        ProducerTable.Row::writeTo);
    checkpoint.addRows(
        CheckpointSection.INCOMPLETE_REQUESTS, appender.copyRows(), BlockAppender.Row::writeTo);
    checkpoint.addSection(
        CheckpointSection.REQUEST_EVICTIONS,
        writer -> {
          registeredRequests.writeEvictions(writer);
          appendedRequests.writeEvictions(writer);
        });
    keyCounts.captureState(checkpoint);
  }

  void restoreState(Checkpoint checkpoint) {
    checkpoint.readSection(CheckpointSection.REGISTERED_REQUESTS, registeredRequests::restoreRows);
    checkpoint.readSection(CheckpointSection.APPENDED_REQUESTS, appendedRequests::restoreRows);
    checkpoint.readSection(CheckpointSection.INCOMPLETE_REQUESTS, appender::restoreRows);
    checkpoint.readSection(
        CheckpointSection.REQUEST_EVICTIONS,
        reader -> {
          registeredRequests.restoreEvictions(reader);
          appendedRequests.restoreEvictions(reader);
        });
    keyCounts.restoreState(checkpoint);
  }
}
