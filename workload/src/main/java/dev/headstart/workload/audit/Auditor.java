package dev.headstart.workload.audit;

import static java.util.Objects.requireNonNull;

import dev.headstart.client.OffsetSequenceException;
import dev.headstart.client.ScoredMessage;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares what producers sent and were told with what a consumer received. Producers use the
 * ledger from any thread; each shard's auditor belongs to one thread until {@link #finishAudit}.
 */
public final class Auditor {
  private static final Logger LOG = LoggerFactory.getLogger(Auditor.class);
  private static final int RECHECKED_BLOCKS_PER_SHARD = 16;

  /** A second consumer, which reads from one broker. */
  @FunctionalInterface
  public interface RangeReader {
    /** Returns up to {@code count} records, or nothing if retention has removed them. */
    Optional<List<ScoredMessage>> readRange(int shard, long firstOffset, int count)
        throws IOException;
  }

  private final Findings findings = new Findings();
  private final SendLedger ledger = new SendLedger(findings);
  private final Map<Integer, ShardAuditor> shards = new TreeMap<>();

  /** Audits the shards in {@code startOffsets}, of a cluster with {@code shardCount} shards. */
  public Auditor(int shardCount, Map<Integer, Long> startOffsets) {
    this(shardCount, startOffsets, null, Long.MAX_VALUE);
  }

  /**
   * With {@code expected}, it audits the messages of all parts that share one shard. A key that has
   * been idle for {@code retentionMs} may start anew.
   */
  public Auditor(
      int shardCount,
      Map<Integer, Long> startOffsets,
      @Nullable ExpectedMessages expected,
      long retentionMs) {
    startOffsets.forEach(
        (shard, offset) ->
            shards.put(
                shard,
                new ShardAuditor(
                    shard, shardCount, offset, retentionMs, ledger, expected, findings)));
  }

  public SendLedger getLedger() {
    return ledger;
  }

  public ShardAuditor getShardAuditor(int shard) {
    return requireNonNull(shards.get(shard));
  }

  /** Records a violation that the consumer itself detected. */
  public void recordOffsetViolation(OffsetSequenceException failure) {
    findings.addViolations(Violation.OFFSET, 1, String.valueOf(failure.getMessage()));
  }

  /**
   * Counts what is still missing as lost, and compares each of {@code readers} with the first
   * consumer: on all of a shard's records up to 65,536, and on a sample of that size beyond.
   */
  public AuditResult finishAudit(List<RangeReader> readers) {
    long unknownCount = ledger.settleOpenBatches();
    long recheckedCount = readers.parallelStream().mapToLong(this::recheckOutput).sum();
    Map<Integer, Long> stallsMs = new TreeMap<>();
    shards.forEach((shard, auditor) -> stallsMs.put(shard, auditor.getLongestStallMs()));
    return new AuditResult(
        ledger.getAcknowledgedCount(),
        unknownCount,
        recheckedCount,
        findings.getCounts(),
        findings.getExamples(),
        stallsMs);
  }

  private long recheckOutput(RangeReader reader) {
    long recordCount = 0;
    try {
      for (Map.Entry<Integer, ShardAuditor> entry : shards.entrySet()) {
        ShardAuditor auditor = entry.getValue();
        for (OutputDigest.Block block :
            auditor.digest.sampleBlocks(
                RECHECKED_BLOCKS_PER_SHARD, auditor.getLongestStallOffset())) {
          recordCount += recheckBlock(reader, entry.getKey(), block);
        }
      }
    } catch (IOException e) {
      LOG.warn("The second read of the output skips an unavailable broker: {}", e.getMessage());
    }
    return recordCount;
  }

  private int recheckBlock(RangeReader reader, int shard, OutputDigest.Block block)
      throws IOException {
    Optional<List<ScoredMessage>> records =
        reader.readRange(shard, block.firstOffset(), block.recordCount());
    if (records.isEmpty()) {
      return 0;
    }
    OutputDigest digest = new OutputDigest(block.firstOffset());
    records.get().forEach(digest::addRecord);
    if (!digest.listBlocks().equals(List.of(block))) {
      findings.addViolations(
          Violation.CONSUMER_ORDER,
          1,
          "shard "
              + shard
              + ": a second read of "
              + block.recordCount()
              + " records from offset "
              + block.firstOffset()
              + " differs");
    }
    return block.recordCount();
  }
}
