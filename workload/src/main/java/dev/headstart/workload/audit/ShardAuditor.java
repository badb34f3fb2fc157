package dev.headstart.workload.audit;

import dev.headstart.client.ScoredMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks one shard's records in offset order. Records of other producers take part in the checks of
 * offsets and key state only. Not thread-safe, except for {@link #inspectRecords}.
 */
public final class ShardAuditor {
  /** Returned for a record that does not count as a scored message of this run. */
  public static final long NOT_COUNTED = -1;

  final OutputDigest digest;
  private final RecordInspector inspector;
  private final long retentionMs;
  private final SendLedger ledger;
  private final @Nullable ExpectedMessages expected;
  private final SharedOrder sharedOrder = new SharedOrder();
  private final Findings findings;
  private long nextOffset;
  private long lastArrivalUs;

  /** The longest time without output since this run's last record. Another's record may end it. */
  private long pauseStartUs;

  private long pauseEndUs;
  private long longestStallUs;
  private long longestStallOffset;

  ShardAuditor(
      int shard,
      int shardCount,
      long startOffset,
      long retentionMs,
      SendLedger ledger,
      @Nullable ExpectedMessages expected,
      Findings findings) {
    this.retentionMs = retentionMs;
    this.expected = expected;
    this.ledger = ledger;
    this.findings = findings;
    inspector =
        new RecordInspector(shard, shardCount, startOffset == 0, ledger, expected, findings);
    nextOffset = startOffset;
    digest = new OutputDigest(startOffset);
  }

  /**
   * Runs the checks that need no order. Each record must then pass {@link #checkRecord} in order.
   */
  public InspectedRecords inspectRecords(List<ScoredMessage> messages) {
    return inspector.inspectRecords(messages);
  }

  /** Runs all checks of the next record. */
  public long checkRecord(ScoredMessage message, long arrivalUs) {
    return checkRecord(inspectRecords(List.of(message)), 0, arrivalUs);
  }

  /** Checks the next record, and returns its scheduled send time or {@link #NOT_COUNTED}. */
  public long checkRecord(InspectedRecords records, int index, long arrivalUs) {
    if (records.offsets[index] != nextOffset) {
      findings.addViolation(
          Violation.OFFSET, records.messages.get(index), "expected offset " + nextOffset);
    }
    nextOffset = records.offsets[index] + 1;
    digest.addHash(records.hashes[index]);
    records.keys[index].checkRecord(records, index, retentionMs, findings);
    SentBatch batch = records.batches[index];
    long scheduledUs =
        batch == null ? checkSharedRecord(records, index) : checkOwnRecord(records, index, batch);
    if (arrivalUs - lastArrivalUs >= pauseEndUs - pauseStartUs) {
      pauseStartUs = lastArrivalUs;
      pauseEndUs = arrivalUs;
    }
    if (scheduledUs != NOT_COUNTED) {
      long stallUs = pauseEndUs - Math.max(pauseStartUs, scheduledUs);
      if (stallUs > longestStallUs) {
        longestStallUs = stallUs;
        longestStallOffset = records.offsets[index];
      }
      pauseStartUs = pauseEndUs;
    }
    lastArrivalUs = arrivalUs;
    return Float.isNaN(records.scores[index]) ? NOT_COUNTED : scheduledUs;
  }

  long getLongestStallMs() {
    return longestStallUs / 1000;
  }

  /** Returns the first offset after the longest stall, where a failover is most likely. */
  long getLongestStallOffset() {
    return longestStallOffset;
  }

  private long checkSharedRecord(InspectedRecords records, int recordIndex) {
    SharedId id = records.sharedIds[recordIndex];
    ExpectedMessages.Line line = records.lines[recordIndex];
    if (expected == null || id == null || line == null) {
      return NOT_COUNTED;
    }
    int index = records.batchIndexes[recordIndex];
    int lineIndex = (int) (id.baseNumber() + index - line.span.firstId());
    if (!expected.recordAppearance(line, lineIndex)) {
      addViolation(Violation.DUPLICATED, records.messages.get(recordIndex));
      return NOT_COUNTED;
    }
    Violation violation = sharedOrder.findViolation(id, index, records.keys[recordIndex]);
    if (violation != null) {
      addViolation(violation, records.messages.get(recordIndex));
    }
    return line.span.getScheduledTimeUs(lineIndex);
  }

  private long checkOwnRecord(InspectedRecords records, int recordIndex, SentBatch batch) {
    int index = records.batchIndexes[recordIndex];
    if (batch.seen[index]) {
      addViolation(Violation.DUPLICATED, records.messages.get(recordIndex));
      return NOT_COUNTED;
    }
    checkOrder(records, recordIndex, batch);
    ledger.recordAppearance(batch, index);
    return batch.scheduledTimesUs[index];
  }

  /** A producer sends a batch only after its previous one's outcome, so ticks order those too. */
  private void checkOrder(InspectedRecords records, int recordIndex, SentBatch batch) {
    int index = records.batchIndexes[recordIndex];
    KeyHistory key = records.keys[recordIndex];
    SentBatch.KeyPosition position = batch.keys[index];
    if (index < position.highestSeenIndex) {
      addViolation(Violation.PRODUCER_ORDER, records.messages.get(recordIndex));
    } else if (batch.acknowledgementTick < key.latestSendTick) {
      addViolation(
          batch.producer == key.latestProducer
              ? Violation.PRODUCER_ORDER
              : Violation.ACKNOWLEDGEMENT_ORDER,
          records.messages.get(recordIndex));
    }
    position.highestSeenIndex = Math.max(position.highestSeenIndex, index);
    if (batch.sendTick > key.latestSendTick) {
      key.latestSendTick = batch.sendTick;
      key.latestProducer = batch.producer;
    }
  }

  private void addViolation(Violation kind, ScoredMessage message) {
    findings.addViolation(kind, message, "id " + message.id());
  }
}
