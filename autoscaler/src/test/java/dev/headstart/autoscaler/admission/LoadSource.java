package dev.headstart.autoscaler.admission;

import dev.headstart.core.control.Refusal;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;

/** Offers batches to a {@link ModelCluster} at a fixed rate, and counts their outcomes. */
final class LoadSource {
  private static final long DEADLINE_MS = 2000;

  double rate;
  boolean splitsLargeBatches;
  long admittedCount;
  long refusedCount;
  long scoredCount;
  long lateCount;
  long maxWaitMs;
  long lastRefusalMs;
  long retryAfterMs;
  final Set<Refusal.Reason> reasons = new HashSet<>();
  final Set<Refusal.Resource> resources = new HashSet<>();

  private IntFunction<String> matchByBatch;
  private IntUnaryOperator gateByBatch = index -> index;
  private IntUnaryOperator sizeByBatch = index -> 200;
  private long flushPeriodMs = 1;
  private double dueCount;
  private int batchIndex;

  /** Sends batches of 200 messages evenly, to all gates in turn. */
  LoadSource(String match, double rate) {
    this.rate = rate;
    matchByBatch = index -> match;
  }

  LoadSource toGate(int gateIndex) {
    gateByBatch = index -> gateIndex;
    return this;
  }

  LoadSource toFirstGates(int gateCount) {
    gateByBatch = index -> index % gateCount;
    return this;
  }

  LoadSource withBatchSize(int size) {
    return withBatchSizes(index -> size);
  }

  LoadSource withBatchSizes(IntUnaryOperator sizes) {
    sizeByBatch = sizes;
    return this;
  }

  /** Appends a number below {@code matchCount} to the match of each batch. */
  LoadSource overMatches(int matchCount) {
    String prefix = matchByBatch.apply(0);
    matchByBatch = index -> prefix + index % matchCount;
    return this;
  }

  /** Holds its batches, and sends them together once per period. */
  LoadSource withFlushPeriod(long periodMs) {
    flushPeriodMs = periodMs;
    return this;
  }

  LoadSource withLargeBatches() {
    splitsLargeBatches = true;
    return this;
  }

  void resetCounts() {
    admittedCount = 0;
    refusedCount = 0;
    scoredCount = 0;
    lateCount = 0;
    maxWaitMs = 0;
    reasons.clear();
    resources.clear();
  }

  void offerDueBatches(ModelCluster cluster) {
    dueCount += rate / 1000;
    while (cluster.nowMs % flushPeriodMs == 0
        && dueCount + 1e-3 >= sizeByBatch.applyAsInt(batchIndex)) {
      int index = batchIndex++;
      int size = sizeByBatch.applyAsInt(index);
      dueCount -= size;
      cluster.offerBatch(gateByBatch.applyAsInt(index), matchByBatch.apply(index), size, this);
    }
  }

  void countDecision(int messageCount, Optional<Refusal> refusal, long waitMs, long nowMs) {
    maxWaitMs = Math.max(maxWaitMs, waitMs);
    if (refusal.isEmpty()) {
      admittedCount += messageCount;
      return;
    }
    refusedCount += messageCount;
    lastRefusalMs = nowMs;
    retryAfterMs = refusal.get().retryAfterMs();
    reasons.add(refusal.get().reason());
    Optional.ofNullable(refusal.get().resource()).ifPresent(resources::add);
  }

  void countScored(int messageCount, long latencyMs) {
    scoredCount += messageCount;
    lateCount += latencyMs > DEADLINE_MS ? messageCount : 0;
  }
}
