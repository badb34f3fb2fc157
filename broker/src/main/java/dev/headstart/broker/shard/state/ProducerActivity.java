package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.RequestIds;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.control.Refusal;
import dev.headstart.core.history.ProducerWait;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the producers whose home is this shard, and writes each batch's first refusal and each
 * wait to the {@link IngressLog}. Every attempt reaches this one log, whichever broker took it. The
 * apply thread writes; {@link #findRefusalMs} is thread-safe.
 *
 * <p>It serves only reports. Forgetting a producer can count a refusal twice, and loses no message.
 */
public final class ProducerActivity {
  /** A shorter wait or silence is not recorded. */
  public static final long MIN_WAIT_MS = 1000;

  private static final int MAX_PRODUCER_COUNT = 1 << 14;
  private static final int MAX_NEW_PRODUCER_COUNT = 1 << 11;
  private static final long IDLE_TIMEOUT_MS = 3_600_000;
  private static final long RATE_WINDOW_MS = 10_000;

  /** One producer. Times are Unix times, and 0 if there is none. */
  private static final class Row {
    long seenMs;
    long intervalMs;

    long sequence = -1;
    long registeredMs;
    long previousSequence = -1;

    long refusedSequence = -1;
    long refusedBodyHash;
    long refusedMs;
    long waitStartMs;

    /** Whether the latest attempt has cancelled a refused batch. */
    boolean isRefusalCancelled;

    // Both are halved in each rate window, and the older mask is dropped.
    long messageCount;
    long spanMs;
    long matchMask;
    long previousMatchMask;

    static Row readFrom(BinaryReader reader) {
      Row row = new Row();
      row.seenMs = reader.readLong();
      row.intervalMs = reader.readLong();
      row.sequence = reader.readLong();
      row.registeredMs = reader.readLong();
      row.previousSequence = reader.readLong();
      row.refusedSequence = reader.readLong();
      row.refusedBodyHash = reader.readLong();
      row.refusedMs = reader.readLong();
      row.waitStartMs = reader.readLong();
      row.messageCount = reader.readLong();
      row.spanMs = reader.readLong();
      row.matchMask = reader.readLong();
      row.previousMatchMask = reader.readLong();
      row.isRefusalCancelled = reader.readByte() != 0;
      return row;
    }

    void writeTo(BinaryWriter writer) {
      LongStream.of(
              seenMs,
              intervalMs,
              sequence,
              registeredMs,
              previousSequence,
              refusedSequence,
              refusedBodyHash,
              refusedMs,
              waitStartMs,
              messageCount,
              spanMs,
              matchMask,
              previousMatchMask)
          .forEach(writer::writeLong);
      writer.writeByte(isRefusalCancelled ? 1 : 0);
    }

    /** The hash of a body that was not read is 0, and matches any. */
    boolean isRefused(BatchId batch) {
      return refusedSequence == batch.sequence()
          && (refusedBodyHash == batch.bodyHash() || refusedBodyHash == 0 || batch.bodyHash() == 0);
    }

    void setRefusal(BatchId batch, long timeMs) {
      waitStartMs = timeMs == refusedMs ? waitStartMs : 0;
      refusedSequence = batch.sequence();
      refusedBodyHash = batch.bodyHash();
      refusedMs = timeMs;
    }

    void addMessages(int count, long elapsedMs) {
      messageCount += count;
      spanMs += Math.min(elapsedMs, RATE_WINDOW_MS);
      if (spanMs > RATE_WINDOW_MS) {
        // Rounding up keeps the rate of a sparse producer above 0.
        messageCount = (messageCount + 1) / 2;
        spanMs /= 2;
        previousMatchMask = matchMask;
        matchMask = 0;
      }
    }
  }

  private final IngressLog log;
  private final RequestActivity requests;

  // Both are in order of seenMs. A producer moves to the second when its silence is recorded.
  private final Map<String, Row> activeRows = new LinkedHashMap<>();
  private final Map<String, Row> silentRows = new LinkedHashMap<>();

  /**
   * The producers with one accepted attempt. Clients that use each id once fill only this table.
   */
  private final Map<String, Row> newRows = new LinkedHashMap<>();

  ProducerActivity(IngressLog log) {
    this.log = log;
    requests = new RequestActivity(log);
  }

  /** Returns when the messages of {@code batch} got their first 429, or 0. */
  public synchronized long findRefusalMs(BatchId batch) {
    if (RequestIds.isRequest(batch.producer())) {
      return requests.findRefusalMs(batch);
    }
    Row row = findRow(batch.producer());
    return row != null && row.isRefused(batch) ? row.refusedMs : 0;
  }

  /**
   * Records the silences that have begun, and forgets producers after {@code retentionMs} at most.
   */
  synchronized void advanceTime(long nowMs, long retentionMs, long idempotencyWindowMs) {
    requests.expireRefusals(nowMs - (idempotencyWindowMs > 0 ? idempotencyWindowMs : retentionMs));
    for (Iterator<Map.Entry<String, Row>> rows = activeRows.entrySet().iterator();
        rows.hasNext(); ) {
      Map.Entry<String, Row> entry = rows.next();
      Row row = entry.getValue();
      if (nowMs - row.seenMs <= MIN_WAIT_MS) {
        break;
      }
      // A producer with one batch may never send another.
      if (row.spanMs > 0) {
        addWait(
            ProducerWait.Kind.SILENT,
            entry.getKey(),
            row,
            row.seenMs,
            row.seenMs + row.intervalMs + MIN_WAIT_MS);
      }
      silentRows.put(entry.getKey(), row);
      rows.remove();
    }
    for (Map<String, Row> table : List.of(silentRows, activeRows, newRows)) {
      Iterator<Row> rows = table.values().iterator();
      while (rows.hasNext()
          && (nowMs - rows.next().seenMs > Math.min(IDLE_TIMEOUT_MS, retentionMs)
              || silentRows.size() + activeRows.size() > MAX_PRODUCER_COUNT)) {
        rows.remove();
      }
    }
  }

  /** Records an accepted registration. */
  synchronized void addRegistration(BatchAttempt attempt, long nowMs) {
    BatchId batch = attempt.id();
    if (RequestIds.isRequest(batch.producer())) {
      requests.addRegistration(attempt, nowMs);
      return;
    }
    boolean isNew = findRow(batch.producer()) == null;
    Row row = recordAttempt(attempt, nowMs);
    if (row.sequence != batch.sequence()) {
      if (row.registeredMs > 0) {
        row.addMessages(attempt.summary().messageCount(), nowMs - row.registeredMs);
      }
      row.previousSequence = row.sequence;
      row.sequence = batch.sequence();
      row.registeredMs = nowMs;
    }
    recordBlockage(attempt, row, nowMs);
    if (attempt.summary().messageCount() > 0) {
      row.waitStartMs = 0;
    }
    if (isNew && row.refusedMs == 0) {
      activeRows.remove(batch.producer());
      addNewRow(batch.producer(), row);
    }
  }

  /** Keeps recent rows in a full table, so that some of many new producers reach a second batch. */
  private void addNewRow(String producer, Row row) {
    if (newRows.size() >= MAX_NEW_PRODUCER_COUNT) {
      Iterator<Row> rows = newRows.values().iterator();
      if (row.seenMs - rows.next().seenMs <= RATE_WINDOW_MS) {
        return;
      }
      rows.remove();
    }
    newRows.put(producer, row);
  }

  /** Returns {@code NEW} if it has counted the messages, and {@code RETRY} if it had before. */
  synchronized Registration.Outcome addRefusal(ShardCommand.Refuse refusal, long nowMs) {
    BatchAttempt attempt = refusal.attempt();
    BatchId batch = attempt.id();
    if (RequestIds.isRequest(batch.producer())) {
      return countRefusal(refusal, requests.addRefusal(attempt, refusal.reason(), nowMs));
    }
    Row known = findRow(batch.producer());
    if (known != null
        && (batch.sequence() <= known.sequence || batch.sequence() < known.refusedSequence)) {
      return Registration.Outcome.CONFLICT;
    }
    Row row = recordAttempt(attempt, nowMs);
    boolean isFirst = !row.isRefused(batch);
    if (isFirst) {
      row.setRefusal(batch, nowMs);
      row.waitStartMs = 0;
    }
    Registration.Outcome outcome = countRefusal(refusal, isFirst);
    // A tenant above its quota may have to wait, and a wait's mask can match any tenant's matches.
    if (refusal.reason() == Refusal.Reason.QUOTA) {
      row.waitStartMs = 0;
      return outcome;
    }
    recordBlockage(attempt, row, nowMs);
    // Above a ceiling a producer may have to wait, so only the time since then counts.
    if (row.waitStartMs == 0 || refusal.reason() == Refusal.Reason.CEILING) {
      row.waitStartMs = nowMs;
    }
    return outcome;
  }

  private Registration.Outcome countRefusal(ShardCommand.Refuse refusal, boolean isFirst) {
    refusal
        .countsByMatch()
        .forEach(
            (match, count) ->
                log.addRefusal(
                    match, refusal.tenantPrefixes(), refusal.reason(), isFirst ? count : 0));
    return isFirst ? Registration.Outcome.NEW : Registration.Outcome.RETRY;
  }

  /** Records a slow acknowledgement, until the producer's next batch if that came first. */
  synchronized void addAcknowledgement(ShardCommand.RecordWait wait, long nowMs) {
    if (RequestIds.isRequest(wait.batch().producer())) {
      requests.addAcknowledgement(wait, nowMs);
      return;
    }
    Row row = findRow(wait.batch().producer());
    long sequence = wait.batch().sequence();
    if (row != null && (sequence == row.sequence || sequence == row.previousSequence)) {
      long endMs = Math.min(wait.endMs(), sequence == row.sequence ? nowMs : row.registeredMs);
      if (endMs - wait.startMs() > MIN_WAIT_MS) {
        addWait(ProducerWait.Kind.BLOCKED, wait.batch().producer(), row, wait.startMs(), endMs);
      }
    }
  }

  private Row recordAttempt(BatchAttempt attempt, long nowMs) {
    String producer = attempt.id().producer();
    Row row = Objects.requireNonNullElseGet(findRow(producer), Row::new);
    boolean wasSilent =
        silentRows.remove(producer) != null
            || (newRows.remove(producer) != null && nowMs - row.seenMs > MIN_WAIT_MS);
    activeRows.remove(producer);
    activeRows.put(producer, row);
    boolean hadMessages = (row.matchMask | row.previousMatchMask) != 0;
    row.matchMask |= attempt.summary().matchMask();
    boolean hasAge = attempt.ageMs() != BatchAttempt.NO_AGE;
    if (!hadMessages && !hasAge && row.matchMask != 0) {
      addWait(ProducerWait.Kind.FIRST, producer, row, nowMs, nowMs);
    }
    if (wasSilent && (row.spanMs > 0 || !hasAge)) {
      addWait(
          hasAge ? ProducerWait.Kind.EXPLAINED : ProducerWait.Kind.UNEXPLAINED,
          producer,
          row,
          row.seenMs,
          nowMs);
    }
    row.intervalMs = row.seenMs == 0 ? 0 : Math.min(nowMs - row.seenMs, RATE_WINDOW_MS);
    row.seenMs = nowMs;
    boolean isEmpty = attempt.summary().messageCount() == 0;
    if (row.isRefusalCancelled && !isEmpty && attempt.summary().refusedMs() == 0) {
      addWait(ProducerWait.Kind.UNMARKED, producer, row, nowMs, nowMs);
    }
    row.isRefusalCancelled = isEmpty && row.refusedSequence == attempt.id().sequence();
    if (attempt.summary().refusedMs() > 0) {
      row.setRefusal(attempt.id(), Math.min(attempt.summary().refusedMs(), nowMs));
    }
    return row;
  }

  private void recordBlockage(BatchAttempt attempt, Row row, long nowMs) {
    long startMs = nowMs - Math.min(Math.max(0, attempt.ageMs()), IDLE_TIMEOUT_MS);
    if (row.waitStartMs > 0 && row.refusedSequence == attempt.id().sequence()) {
      startMs = row.waitStartMs;
    }
    if (nowMs - startMs > MIN_WAIT_MS) {
      addWait(ProducerWait.Kind.BLOCKED, attempt.id().producer(), row, startMs, nowMs);
    }
  }

  private void addWait(ProducerWait.Kind kind, String producer, Row row, long startMs, long endMs) {
    double rate = row.spanMs < MIN_WAIT_MS ? 0 : 1000.0 * row.messageCount / row.spanMs;
    log.addWait(
        new ProducerWait(
            kind,
            producer.hashCode(),
            startMs,
            endMs,
            rate,
            row.matchMask | row.previousMatchMask));
  }

  private @Nullable Row findRow(String producer) {
    return activeRows.getOrDefault(
        producer, silentRows.getOrDefault(producer, newRows.get(producer)));
  }

  synchronized void captureState(Checkpoint.Builder checkpoint) {
    requests.captureState(checkpoint);
    checkpoint.addSection(
        CheckpointSection.PRODUCER_ACTIVITY,
        writer -> {
          for (Map<String, Row> table : List.of(silentRows, activeRows, newRows)) {
            writer.writeInt(table.size());
            table.forEach(
                (producer, row) -> {
                  writer.writeString(producer);
                  row.writeTo(writer);
                });
          }
        });
  }

  synchronized void restoreState(Checkpoint checkpoint) {
    requests.restoreState(checkpoint);
    checkpoint.readSection(
        CheckpointSection.PRODUCER_ACTIVITY,
        reader -> {
          for (Map<String, Row> table : List.of(silentRows, activeRows, newRows)) {
            for (int count = reader.readInt(); count > 0; count--) {
              table.put(reader.readString(), Row.readFrom(reader));
            }
          }
        });
  }
}
