package dev.headstart.connect;

import dev.headstart.client.BatchLengths;
import dev.headstart.client.LatencyBaseline;
import dev.headstart.client.RequestRejectedException;
import dev.headstart.connect.PartitionBuffer.Entry;
import dev.headstart.core.message.ChunkBodies;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.connect.errors.ConnectException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves one partition's messages exactly once, and in order.
 *
 * <p>The partition is one producer, and a batch's sequence is its first offset plus one. A broker
 * registers one body for each sequence. So when several tasks continue from the same offset, one
 * batch wins, and no task needs fencing. A task sends a sequence only after it has completed the
 * previous batch, so everything before the producer's latest sequence is saved.
 *
 * <p>The latest batch may be partly saved, and only the same body completes it. A task that gets
 * 409 finds that body by trying each of the {@link BatchLengths}, which the client sends in both
 * formats. See journal/kafka-connect.md.
 */
final class MessageForwarder implements TaskThreads.Loop {
  static final int INITIAL_BATCH_COUNT = 512;
  static final int MAX_BATCH_COUNT = 16_384;
  static final int MAX_BATCH_BYTES = 4 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(MessageForwarder.class);
  private static final int MIN_REFUSED_BATCH_COUNT = 64;
  private static final long SLOW_SAVE_NS = TimeUnit.SECONDS.toNanos(1);
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(1);

  interface RequestSender {
    void sendBatch(long sequence, String target, byte[] body)
        throws RequestRejectedException, InterruptedException;
  }

  interface EndOffsetSource {
    long fetchEndOffset() throws InterruptedException;
  }

  private final String producerId;
  private final PartitionBuffer buffer;
  private final DemandLedger demand;
  private final RequestSender sender;
  private final DeadLetterQueue deadLetters;
  private final CommitWatermark watermark;
  private final EndOffsetSource partitionEnd;
  private final LatencyBaseline baseline = new LatencyBaseline();
  private int maxCount = INITIAL_BATCH_COUNT;

  /** This task's first offset. Earlier records are done, or the operator has skipped them. */
  private long startOffset;

  /** The unsaved records before this offset were refused at {@code refusedMs}, and are counted. */
  private long refusedEndOffset;

  private long refusedMs;

  MessageForwarder(
      String producerId,
      PartitionBuffer buffer,
      DemandLedger demand,
      RequestSender sender,
      DeadLetterQueue deadLetters,
      CommitWatermark watermark,
      EndOffsetSource partitionEnd) {
    this.producerId = producerId;
    this.buffer = buffer;
    this.demand = demand;
    this.sender = sender;
    this.deadLetters = deadLetters;
    this.watermark = watermark;
    this.partitionEnd = partitionEnd;
  }

  @Override
  public void run() throws RequestRejectedException, InterruptedException, ExecutionException {
    startOffset = waitForBatch().get(0).getOffset();
    completeBatchBeforeStart();
    while (true) {
      List<Entry> batch = waitForBatch();
      try {
        saveNewBatch(batch);
      } catch (RequestRejectedException e) {
        buffer.setRefused(false);
        completeRegisteredBatch(getSequence(batch), e.findLatestSequence().orElseThrow(() -> e));
      }
    }
  }

  private List<Entry> waitForBatch() throws InterruptedException {
    if (buffer.isEmpty()) {
      demand.recordEmptyBuffer();
    }
    List<Entry> entries;
    do {
      entries = buffer.peekEntries(1, maxCount, WAIT_TIMEOUT);
    } while (entries.isEmpty());
    // A batch's refused_ms applies to all of its records.
    int refusedCount =
        (int) entries.stream().takeWhile(entry -> entry.getOffset() < refusedEndOffset).count();
    return selectBatch(refusedCount == 0 ? entries : entries.subList(0, refusedCount));
  }

  /**
   * A start inside the latest batch has a higher sequence, so a broker would save its rest again.
   * The watermark proves where that batch ends; otherwise only rebuilding it does.
   */
  private void completeBatchBeforeStart()
      throws RequestRejectedException, InterruptedException, ExecutionException {
    long committedEnd = watermark.fetchOffset();
    long latestSequence = raiseSequence(sender, producerId, 0);
    if (latestSequence == 0 && startOffset < committedEnd) {
      // Headstart has evicted the idle partition's producer, so no 409 would reveal the rewind.
      buffer.skipToOffset(committedEnd);
      return;
    }
    if (latestSequence == 0
        || startOffset < latestSequence
        || (latestSequence <= committedEnd && committedEnd <= startOffset)) {
      return;
    }
    try {
      completeRegisteredBatch(startOffset + 1, latestSequence);
    } catch (ConnectException e) {
      // The task commits no partition while this one is before its start.
      buffer.skipToOffset(startOffset);
      buffer.waitForSeek();
      throw e;
    }
    if (buffer.findSavedOffset().orElseThrow() < startOffset) {
      buffer.skipToOffset(startOffset);
    }
  }

  /** Saves {@code batch}, or changes {@code maxCount} for the next attempt at its sequence. */
  private void saveNewBatch(List<Entry> batch)
      throws RequestRejectedException, InterruptedException, ExecutionException {
    try {
      long startNs = System.nanoTime();
      BatchBody body = createBody(batch);
      if (deadLetters.hasTopic()) {
        saveBatch(batch, body);
      } else if (body.sendAllLines(createSender(batch))) {
        buffer.removeSavedEntries(batch.size());
      } else {
        endBeforeInvalidRecord(batch, body.getErrorsByIndex().firstEntry());
        return;
      }
      adjustMaxCount(batch.size(), System.nanoTime() - startNs);
    } catch (RequestRejectedException e) {
      if (e.getStatus() == 429) {
        buffer.setRefused(true);
        if (e.getRefusedMs() != 0) {
          refusedMs = e.getRefusedMs();
          refusedEndOffset =
              Math.max(refusedEndOffset, batch.get(batch.size() - 1).getOffset() + 1);
        }
        maxCount = Math.max(MIN_REFUSED_BATCH_COUNT, batch.size() / 2);
        buffer.waitForRetry(e.getRetryAfterMs());
        return;
      }
      int firstLine = e.getLineNumbers().stream().min(Integer::compare).orElse(0);
      if (e.getStatus() != 413) {
        throw e;
      } else if (batch.size() > 1) {
        // A limit depends on the cluster's state, so a successor could not tell which lines to
        // exclude. A rejected record therefore becomes a batch of its own.
        maxCount = Math.max(1, firstLine > 0 ? firstLine - 1 : batch.size() / 2);
      } else if (firstLine > 0
          || e.exceedsBodyLimit()
          || batch.get(0).json().length > MAX_BATCH_BYTES) {
        if (!deadLetters.hasTopic()) {
          throw DeadLetterQueue.createMissingTopicError(batch.get(0).record(), e.getDetail());
        }
        // After a conflict, the next attempt gets the same 409.
        tryBody(batch, createExcludedBody(batch, e.getDetail()));
      } else {
        throw e;
      }
    }
    buffer.setRefused(false);
  }

  private void adjustMaxCount(int savedCount, long durationNs) {
    long excessNs = baseline.recordSave(durationNs, maxCount <= INITIAL_BATCH_COUNT);
    maxCount = computeMaxCount(maxCount, savedCount, durationNs, excessNs);
  }

  /**
   * Keeps a save near {@link #SLOW_SAVE_NS} at most, whatever the link's bandwidth.
   *
   * @param excessNs the part of {@code durationNs} above the {@link LatencyBaseline}
   */
  static int computeMaxCount(int maxCount, int savedCount, long durationNs, long excessNs) {
    if (durationNs < SLOW_SAVE_NS / 2) {
      return Math.min(MAX_BATCH_COUNT, Math.max(maxCount, 2 * savedCount));
    } else if (durationNs > SLOW_SAVE_NS) {
      return Math.max(MIN_REFUSED_BATCH_COUNT, maxCount / 2);
    }
    int nextCount = Math.max(maxCount, LatencyBaseline.computeNextLineCount(savedCount, excessNs));
    return Math.min(MAX_BATCH_COUNT, Math.max(MIN_REFUSED_BATCH_COUNT, nextCount));
  }

  /** The task will fail, so nothing after the record may be saved: it could not be committed. */
  private void endBeforeInvalidRecord(List<Entry> batch, Map.Entry<Integer, String> firstError) {
    if (firstError.getKey() == 0) {
      throw DeadLetterQueue.createMissingTopicError(batch.get(0).record(), firstError.getValue());
    }
    maxCount = firstError.getKey();
  }

  private void completeRegisteredBatch(long ownSequence, long latestSequence)
      throws RequestRejectedException, InterruptedException, ExecutionException {
    long sequence = ownSequence;
    for (long latest = latestSequence; ; ) {
      if (latest != sequence) {
        LOG.info(
            "{} continues at offset {}, which another task has reached", producerId, latest - 1);
        sequence = latest;
        buffer.skipToOffset(sequence - 1);
      }
      try {
        searchRegisteredBody(sequence);
        return;
      } catch (RequestRejectedException e) {
        latest = e.findLatestSequence().orElseThrow(() -> e);
      }
    }
  }

  /** Throws a 409 only if another task has registered a later sequence. */
  private void searchRegisteredBody(long sequence)
      throws RequestRejectedException, InterruptedException, ExecutionException {
    long endOffset = partitionEnd.fetchEndOffset();
    long maxLength = Math.min(MAX_BATCH_COUNT, endOffset - (sequence - 1));
    for (int count = 1; count <= maxLength; count = BatchLengths.getNextLength(count)) {
      List<Entry> batch = waitForEntries(count, endOffset);
      if (selectBatch(batch).size() < count || getSequence(batch) != sequence) {
        break;
      }
      if (tryBody(batch, createBody(batch))
          || (count == 1
              && tryBody(
                  batch,
                  createExcludedBody(batch, "the record exceeded a limit of the cluster")))) {
        return;
      }
    }
    throw new ConnectException(
        "the records from offset %d differ from the batch that producer %s saved there: the topic was recreated, truncated or compacted, or a transformation changed; check the connector's offsets, and change %s; but if a proxy now rejects %s, only let that type pass, because a new prefix can repeat the batch"
            .formatted(
                sequence - 1,
                producerId,
                HeadstartSinkConnector.PRODUCER_PREFIX,
                ChunkBodies.MEDIA_TYPE));
  }

  /**
   * Returns the first {@code count} entries; fewer if no more precede {@code endOffset}, or fit.
   */
  private List<Entry> waitForEntries(int count, long endOffset) throws InterruptedException {
    while (true) {
      boolean isComplete = buffer.hasConsumedUpTo(endOffset) || buffer.needsPause();
      List<Entry> entries =
          buffer.peekEntries(count, count, isComplete ? Duration.ZERO : WAIT_TIMEOUT);
      if (isComplete || entries.size() == count) {
        return entries;
      }
    }
  }

  /** Returns false if the batch's sequence is registered with another body. */
  private boolean tryBody(List<Entry> batch, BatchBody body)
      throws RequestRejectedException, InterruptedException, ExecutionException {
    while (true) {
      try {
        saveBatch(batch, body);
        return true;
      } catch (RequestRejectedException e) {
        if (e.getStatus() == 413 || e.findLatestSequence().orElse(-1) == getSequence(batch)) {
          return false;
        } else if (e.getStatus() != 429) {
          throw e;
        }
        buffer.waitForRetry(e.getRetryAfterMs());
      }
    }
  }

  /** The dead letters precede the next batch, after which no task reads these records again. */
  private void saveBatch(List<Entry> batch, BatchBody body)
      throws RequestRejectedException, InterruptedException, ExecutionException {
    body.sendValidLines(createSender(batch));
    Map<Integer, String> errorsByIndex = new TreeMap<>(body.getErrorsByIndex());
    errorsByIndex.keySet().removeIf(index -> batch.get(index).getOffset() < startOffset);
    deadLetters.writeRecords(batch, errorsByIndex);
    buffer.removeSavedEntries(batch.size());
  }

  private BatchBody.Sender createSender(List<Entry> batch) {
    boolean reported =
        demand.recordBatch(batch.get(0).getOffset(), batch.get(batch.size() - 1).getOffset() + 1);
    StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
    if (reported) {
      query.add("reported=true");
    }
    if (batch.get(batch.size() - 1).getOffset() < refusedEndOffset) {
      query.add("refused_ms=" + refusedMs);
    }
    String target = formatTarget(producerId, getSequence(batch)) + query;
    return lines -> sender.sendBatch(getSequence(batch), target, lines);
  }

  /** Sends an empty batch, and returns the maximum of {@code sequence} and the latest sequence. */
  static long raiseSequence(RequestSender sender, String producerId, long sequence)
      throws RequestRejectedException, InterruptedException {
    try {
      sender.sendBatch(sequence, formatTarget(producerId, sequence), new byte[0]);
      return sequence;
    } catch (RequestRejectedException e) {
      return e.findLatestSequence().orElseThrow(() -> e);
    }
  }

  static String formatTarget(String producerId, long sequence) {
    return "/v1/producers/"
        + ClusterConnection.encodeComponent(ClusterConnection.shortenIdentifier(producerId))
        + "/batches/"
        + sequence;
  }

  /** Returns the longest prefix that has a possible length and fits {@link #MAX_BATCH_BYTES}. */
  private static List<Entry> selectBatch(List<Entry> entries) {
    int count = 0;
    for (long byteCount = 0; count < entries.size(); count++) {
      byteCount += entries.get(count).json().length + 1;
      if (count > 0 && byteCount > MAX_BATCH_BYTES) {
        break;
      }
    }
    return entries.subList(0, BatchLengths.roundDown(count));
  }

  private static long getSequence(List<Entry> batch) {
    return batch.get(0).getOffset() + 1;
  }

  private static BatchBody createBody(List<Entry> batch) {
    return new BatchBody(batch.stream().map(Entry::json).toList());
  }

  private static BatchBody createExcludedBody(List<Entry> singleEntry, String error) {
    BatchBody body = createBody(singleEntry);
    body.excludeLine(0, error);
    return body;
  }
}
