package dev.headstart.system.fault;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * A batch while it is recorded: its producer adds attempts, and consumers add deliveries.
 * Thread-safe.
 */
final class Batch {
  private static final long DEADLINE_MS = 2000;

  private final BatchContent content;
  private final long scheduledMs;
  private final long createdMs;
  private final List<History.Attempt> attempts = new ArrayList<>();
  private final BitSet deliveredIndexes = new BitSet();
  private final int[] offeredByMatch = new int[BatchContent.MATCH_COUNT];
  private final int[] onTimeByMatch = new int[BatchContent.MATCH_COUNT];
  private volatile long acknowledgedMs = Long.MAX_VALUE;
  private volatile String producer = "";
  private long firstDeliveryMs = Long.MAX_VALUE;
  private long maxLatencyMs;
  private int failureCount;

  Batch(BatchContent content, long scheduledMs, long createdMs) {
    this.content = content;
    this.scheduledMs = scheduledMs;
    this.createdMs = createdMs;
    for (int index = 0; index < content.messageCount(); index++) {
      offeredByMatch[content.getKey(index) / BatchContent.PLAYER_COUNT]++;
    }
  }

  BatchContent getContent() {
    return content;
  }

  String getProducer() {
    return producer;
  }

  void setProducer(String producer) {
    this.producer = producer;
  }

  synchronized int getAttemptCount() {
    return attempts.size();
  }

  /** Returns this batch without deliveries, and with the attempts that ended before the time. */
  synchronized Batch copyUntil(long timeMs) {
    Batch copy = new Batch(content, scheduledMs, createdMs);
    copy.setProducer(producer);
    attempts.stream().filter(attempt -> attempt.endMs() < timeMs).forEach(copy::addAttempt);
    return copy;
  }

  /** Returns a time just before the first attempt. */
  long getCreatedMs() {
    return createdMs;
  }

  /** Returns the time of the first 200, or {@code Long.MAX_VALUE}. */
  long getAcknowledgedMs() {
    return acknowledgedMs;
  }

  /** Returns the index after the last attempt's broker, from which the rotation continues. */
  synchronized int getNextBroker() {
    return attempts.isEmpty() ? content.sequence() : attempts.get(attempts.size() - 1).broker() + 1;
  }

  /** Returns the number of attempts since the last 200 or 409. */
  synchronized int getFailureCount() {
    return failureCount;
  }

  synchronized void addAttempt(History.Attempt attempt) {
    failureCount = attempt.status() == 200 || attempt.status() == 409 ? 0 : failureCount + 1;
    attempts.add(attempt);
    if (attempt.body() == History.Body.MESSAGES && attempt.status() == 200) {
      acknowledgedMs = Math.min(acknowledgedMs, attempt.endMs());
    }
  }

  /** Records that the last attempt's 409 proves the whole batch saved. */
  synchronized void replaceConflictWithAcknowledgement() {
    History.Attempt last = attempts.remove(attempts.size() - 1);
    addAttempt(
        new History.Attempt(
            last.body(),
            last.broker(),
            last.startMs(),
            last.endMs(),
            200,
            content.messageCount(),
            last.reason(),
            false));
  }

  /** Returns false if message {@code index} was delivered before. An unscored message is late. */
  synchronized boolean addDelivery(int index, boolean scored, long nowMs) {
    if (deliveredIndexes.get(index)) {
      return false;
    }
    deliveredIndexes.set(index);
    firstDeliveryMs = Math.min(firstDeliveryMs, nowMs);
    maxLatencyMs = Math.max(maxLatencyMs, nowMs - scheduledMs);
    if (scored && nowMs - scheduledMs <= DEADLINE_MS) {
      onTimeByMatch[content.getKey(index) / BatchContent.PLAYER_COUNT]++;
    }
    return true;
  }

  synchronized boolean isDelivered() {
    return deliveredIndexes.cardinality() == content.messageCount();
  }

  synchronized History.BatchOutcome getOutcome() {
    return new History.BatchOutcome(
        content.sequence(),
        content.format(),
        scheduledMs,
        List.copyOf(attempts),
        content.messageCount(),
        deliveredIndexes.cardinality(),
        firstDeliveryMs,
        Arrays.stream(offeredByMatch).boxed().toList(),
        Arrays.stream(onTimeByMatch).boxed().toList(),
        maxLatencyMs);
  }
}
