package dev.headstart.autoscaler.admission;

import dev.headstart.core.control.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Decides which batches enter the window, and holds those that may still do so. Not thread-safe.
 *
 * <p>A batch for which the fleet has no room is refused at once, because waiting would not make it
 * any earlier. That also bounds the queue. A batch waits in two cases:
 *
 * <ul>
 *   <li>The measured drain rate leaves no room. That may be a failover, or the start of a slowdown.
 *       Waiting here is no slower than waiting in the log, and keeps the option to refuse.
 *   <li>The room would not suffice if every gate admitted as much at this instant, as when
 *       producers flush on one clock tick. The gate then announces a claim, and decides once the
 *       others' claims and admissions have arrived. Those with a lower id come first.
 * </ul>
 */
final class FairQueue {
  /** The time for two notices, one after the other. */
  private static final long CLAIM_MS = 30;

  /** Higher ranks yield to other gates, and in an overload do not wait for the drain rate. */
  private static final double MAX_LIGHT_RANK = 0.5;

  /** A batch overtakes one that waits for the drain rate only if its rank is this much lower. */
  private static final double OVERTAKING_RANK_GAP = 0.25;

  /** A batch may overtake the waiting batches of other gates by this much. */
  private static final long MAX_REORDERING_MS = 50;

  /** An older notice says nothing about the batches that wait now. */
  private static final long MAX_NOTICE_AGE_MS = 100;

  private static final long NO_CLAIM = Long.MAX_VALUE;

  enum Decision {
    ADMIT,
    WAIT,
    REFUSE
  }

  /** A batch from its arrival to its decision. */
  static final class Entry {
    final RankedBatch batch;
    final long arrivalMs;
    final CompletableFuture<Optional<Refusal>> result = new CompletableFuture<>();
    private long claimedMs = NO_CLAIM;

    Entry(RankedBatch batch, long arrivalMs) {
      this.batch = batch;
      this.arrivalMs = arrivalMs;
    }
  }

  /** Learns each decision before the next batch is judged. */
  interface Listener {
    void acceptDecision(Entry entry, boolean isAdmitted);
  }

  private final AdmissionWindow window;
  private final GateTable gates;
  private final long maxWaitMs;
  private List<Entry> entries = new ArrayList<>();
  private double waitingCount;
  private long claimedCount;

  /** The lowest rank that waits for the drain rate. */
  private double blockedRank = Double.POSITIVE_INFINITY;

  /** The arrival of the oldest batch that does so, and the longest such wait at another gate. */
  private long blockedArrivalMs;

  private long peerWaitMs;

  /** What this gate has admitted unclaimed, in the current and the previous {@link #CLAIM_MS}. */
  private double currentCount;

  private double previousCount;
  private long periodIndex;

  /** A failover stops scoring for {@code stallMs}, and producers then catch up for half of that. */
  FairQueue(AdmissionWindow window, GateTable gates, long stallMs) {
    this.window = window;
    this.gates = gates;
    maxWaitMs = stallMs * 3 / 2 + DrainMeter.PERIOD_MS;
  }

  double getWaitingCount() {
    return waitingCount;
  }

  /** See {@link AdmissionNotice#claimedCount}. */
  long getClaimedCount() {
    return claimedCount;
  }

  /** See {@link AdmissionNotice#waitMs}. In an overload, the order of arrival does not count. */
  long getBlockedWaitMs(long nowMs) {
    return Double.isFinite(blockedRank) && !window.isOverloaded() ? nowMs - blockedArrivalMs : 0;
  }

  /** Judges a batch behind those that are waiting, and keeps it if it has to wait. */
  Decision offerBatch(Entry entry, long nowMs) {
    Decision decision = decideBatch(entry, nowMs);
    if (decision == Decision.WAIT) {
      entries.add(entry);
      waitingCount += (double) entry.batch.messageCount();
      claimedCount += entry.claimedMs == NO_CLAIM ? 0 : entry.batch.messageCount();
    }
    return decision;
  }

  /** Judges the waiting batches again, oldest first. */
  void reviewBatches(Listener listener, long nowMs) {
    peerWaitMs = gates.findLongestWaitMs(MAX_NOTICE_AGE_MS, nowMs);
    if (entries.isEmpty()) {
      return;
    }
    List<Entry> waiting = entries;
    entries = new ArrayList<>();
    waitingCount = 0;
    claimedCount = 0;
    blockedRank = Double.POSITIVE_INFINITY;
    for (Entry entry : waiting) {
      Decision decision = offerBatch(entry, nowMs);
      if (decision != Decision.WAIT) {
        listener.acceptDecision(entry, decision == Decision.ADMIT);
      }
    }
  }

  private Decision decideBatch(Entry entry, long nowMs) {
    double count = (double) entry.batch.messageCount();
    double rank = entry.batch.rank();
    long waitedMs = nowMs - entry.arrivalMs;
    double fleetRoom = window.getFleetRoom(count, rank, waitedMs, nowMs);
    double drainRoom = window.getDrainRoom(count, rank, waitedMs, nowMs);
    boolean isOverloaded = window.isOverloaded();
    if (drainRoom < 0 && (waitedMs >= maxWaitMs || (isOverloaded && rank > MAX_LIGHT_RANK))) {
      window.recordDrainRefusal(nowMs);
      return Decision.REFUSE;
    }
    if (fleetRoom < (Double.isFinite(blockedRank) && mayOvertake(rank) ? 0 : waitingCount)) {
      return Decision.REFUSE;
    }
    // Until refusals are certain, a new batch must not take the room that an older one waits for.
    boolean isBehindPeer = rank > MAX_LIGHT_RANK && waitedMs < peerWaitMs - MAX_REORDERING_MS;
    if (drainRoom < 0 || (!isOverloaded && (isBehindPeer || !mayOvertake(rank)))) {
      blockedArrivalMs = Double.isFinite(blockedRank) ? blockedArrivalMs : entry.arrivalMs;
      blockedRank = Math.min(blockedRank, rank);
      entry.claimedMs = NO_CLAIM;
      return Decision.WAIT;
    }
    return claimRoom(entry, Math.min(fleetRoom, drainRoom), nowMs);
  }

  private boolean mayOvertake(double rank) {
    return rank <= blockedRank - OVERTAKING_RANK_GAP;
  }

  private Decision claimRoom(Entry entry, double room, long nowMs) {
    long index = Math.floorDiv(nowMs, CLAIM_MS);
    if (index != periodIndex) {
      previousCount = index == periodIndex + 1 ? currentCount : 0;
      currentCount = 0;
      periodIndex = index;
    }
    int gateCount = gates.getGateCount();
    double count = (double) entry.batch.messageCount();
    if ((gateCount - 1) * (Math.max(previousCount, currentCount) + count) <= room) {
      currentCount += count;
      return Decision.ADMIT;
    }
    entry.claimedMs = Math.min(entry.claimedMs, nowMs);
    return nowMs - entry.claimedMs >= CLAIM_MS
            && gates.sumPrecedingClaims(MAX_NOTICE_AGE_MS, nowMs) <= room
        ? Decision.ADMIT
        : Decision.WAIT;
  }
}
