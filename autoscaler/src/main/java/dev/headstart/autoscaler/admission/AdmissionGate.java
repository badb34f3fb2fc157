package dev.headstart.autoscaler.admission;

import dev.headstart.core.config.AdmissionConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Tenants;
import dev.headstart.core.control.Refusal;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Admits or refuses the batches offered to one broker. Thread-safe.
 *
 * <p>A batch gets a rank from {@link FairRanking}, and must then pass the {@link RateLimits} and,
 * through the {@link FairQueue}, the {@link AdmissionWindow}. Each gate keeps a replica of these,
 * and the gates exchange their counts directly, so the limits hold without a controller.
 *
 * <p>The gate has no clock and no thread. Its owner calls {@link #advanceTime} every {@link
 * #TICK_MS}, {@link #recordProgress} every {@link #PROGRESS_INTERVAL_MS}, and {@link #createReport}
 * once per digest interval.
 */
public final class AdmissionGate {
  public static final long TICK_MS = 10;
  public static final long PROGRESS_INTERVAL_MS = 50;

  /** A gate announces its counts when they have grown by this many seconds of a limit's rate. */
  static final double NOTICE_SECONDS = 0.01;

  /** The share of the capacity that a started large batch gets while other batches are refused. */
  private static final double LARGE_BATCH_OVERLOAD_SHARE = 0.25;

  private static final long MAX_PART_INTERVAL_MS = 100;
  private static final double OVERLOAD_OF_CEILING = 1.1;
  private static final long CAPACITY_RETRY_AFTER_MS = 500;

  private final String brokerId;
  private final boolean usesWindow;
  private final GateTable gates;
  private final FairRanking ranking = new FairRanking();
  private final RateLimits limits;
  private final AdmissionWindow window;
  private final FairQueue queue;
  private AdmissionNotice announced;
  private long admittedCount;
  private long finishedCount;

  private long intervalStartMs;
  private double intervalOfferedCount;
  private double intervalAdmittedCount;
  private Map<Refusal.Reason, Double> refusedCounts = new EnumMap<>(Refusal.Reason.class);
  private double brokerRefusedCount;
  private double clusterOfferedRate;
  private long lastPartMs;

  /** Creates a gate that assumes the configured worker rate until it gets an outlook. */
  public AdmissionGate(String brokerId, HeadstartConfig config, long nowMs) {
    this.brokerId = brokerId;
    usesWindow = config.admission().refuseOverCapacity();
    announced = new AdmissionNotice(brokerId, nowMs, nowMs, 0, 0, 0, 0, 0, 0, Map.of());
    gates = new GateTable(brokerId);
    limits = new RateLimits(config.admission(), nowMs);
    window =
        new AdmissionWindow(
            config.admission(), config.autoscaler().workerRate().perSecond(), nowMs);
    queue = new FairQueue(window, gates, config.autoscaler().failoverStall().toMillis());
    intervalStartMs = nowMs;
    lastPartMs = nowMs;
    Tenants tenants = Tenants.of(config.tenants());
    ranking.setTenants(tenants);
    limits.setTenants(tenants, nowMs);
  }

  /** Returns {@link AdmissionReport#maxWaitMs} before any measurement. */
  public static long getMaxWaitMs(AdmissionConfig config) {
    return new QueueBudget(config.deadline().toMillis()).getMaxWaitMs();
  }

  public synchronized long getMaxWaitMs() {
    return window.getMaxWaitMs();
  }

  /**
   * Admits a whole batch (empty), given its message count per match, or refuses it. The result is
   * complete unless the batch has to wait; {@link #advanceTime} then completes it. The caller must
   * pass an admitted batch to {@link #finishBatch}, and a 429 to {@link #recordRefusal}.
   */
  public synchronized CompletableFuture<Optional<Refusal>> admitBatch(
      Map<String, ? extends Number> countsByMatch, long nowMs) {
    RankedBatch batch = ranking.rankBatch(countsByMatch);
    FairQueue.Entry entry = new FairQueue.Entry(batch, nowMs);
    Optional<Refusal> refusal = limits.checkQuotas(batch.parts(), nowMs);
    if (refusal.isEmpty()) {
      intervalOfferedCount += (double) batch.messageCount();
      refusal = limits.checkCeiling(batch, nowMs);
    }
    FairQueue.Decision decision =
        refusal.isPresent()
            ? FairQueue.Decision.REFUSE
            : usesWindow ? queue.offerBatch(entry, nowMs) : FairQueue.Decision.ADMIT;
    ranking.countBatch(batch, /* isOffered= */ true, decision == FairQueue.Decision.REFUSE);
    if (decision == FairQueue.Decision.REFUSE) {
      entry.result.complete(refusal.or(this::createWindowRefusal));
      return entry.result;
    }
    limits.chargeBatch(batch, 1, nowMs);
    if (decision == FairQueue.Decision.ADMIT) {
      addToWindow(batch.messageCount(), nowMs);
      entry.result.complete(Optional.empty());
    }
    return entry.result;
  }

  /** Records that the save of an admitted batch has ended, whatever its outcome. */
  public synchronized void finishBatch(long messageCount) {
    finishedCount += messageCount;
    window.finishMessages((double) messageCount);
  }

  /**
   * Decides on waiting batches, and completes their results on this thread. The caller sends the
   * returned notice to every other broker's gate.
   */
  public Optional<AdmissionNotice> advanceTime(long clusterTimeMs, long nowMs) {
    List<Runnable> completions = new ArrayList<>();
    Optional<AdmissionNotice> notice;
    synchronized (this) {
      window.advanceTime(clusterTimeMs, nowMs);
      queue.reviewBatches(
          (entry, isAdmitted) -> {
            Optional<Refusal> result = settleBatch(entry.batch, isAdmitted, nowMs);
            completions.add(() -> entry.result.complete(result));
          },
          nowMs);
      notice = needsNotice(nowMs) ? Optional.of(createNotice(false, nowMs)) : Optional.empty();
    }
    completions.forEach(Runnable::run);
    return notice;
  }

  /** Measures the drain rate from the latest counts of all shards. */
  public synchronized void recordProgress(List<ShardProgress> shards, long nowMs) {
    double unsavedCount = (double) (admittedCount - finishedCount);
    long waitMs = queue.getBlockedWaitMs(nowMs);
    for (AdmissionNotice peer : gates.listNotices(nowMs)) {
      unsavedCount += (double) (peer.admittedCount() - peer.finishedCount());
      waitMs = Math.max(waitMs, peer.waitMs());
    }
    window.addProgress(shards, unsavedCount, waitMs > 0, nowMs);
  }

  /** Returns whether a batch must be admitted in parts, to leave capacity for other batches. */
  public synchronized boolean isLargeBatch(int messageCount) {
    return limits.getCeiling().isLargeBatch(messageCount)
        || (usesWindow && messageCount > window.getLargeBatchLimit());
  }

  /**
   * Returns the refusal of a large batch, or else charges its tenants: {@link #admitPart} then
   * admits it.
   */
  public synchronized Optional<Refusal> admitLargeBatch(
      Map<String, ? extends Number> countsByMatch, long nowMs) {
    RankedBatch batch = ranking.rankBatch(countsByMatch);
    Optional<Refusal> refusal =
        limits.checkQuotas(batch.parts(), nowMs).or(() -> reserveLargeBatch(batch, nowMs));
    ranking.countBatch(batch, /* isOffered= */ true, refusal.isPresent());
    if (refusal.isEmpty()) {
      limits.chargeQuotas(batch, 1, nowMs);
    }
    return refusal;
  }

  /** Returns the tenant that owns most of a batch's messages. */
  public synchronized String findMainTenant(Map<String, ? extends Number> countsByMatch) {
    return ranking.rankBatch(countsByMatch).findMainTenant();
  }

  /** Admits up to {@code remainingCount} messages of a large batch, and returns their number. */
  public synchronized int admitPart(int remainingCount, long nowMs) {
    // Other gates may be admitting parts too.
    double room =
        usesWindow ? window.getLargeBatchRoom(1, nowMs) / gates.getGateCount() : remainingCount;
    if (window.hasRefusedRecently()) {
      // An overload keeps the window more than half full, and a registered batch cannot be refused.
      double seconds = Math.min(MAX_PART_INTERVAL_MS, nowMs - lastPartMs) / 1000.0;
      double endRoom =
          Math.min(window.getFleetRoom(0, 0, 0, nowMs), window.getDrainRoom(0, 0, 0, nowMs));
      room =
          Math.max(
              room, Math.min(LARGE_BATCH_OVERLOAD_SHARE * window.getCapacity() * seconds, endRoom));
    }
    int count = (int) Math.max(0, Math.min(remainingCount, Math.ceil(room)));
    lastPartMs = nowMs;
    limits.chargePart(count, nowMs);
    addToWindow(count, nowMs);
    // The next part waits for this one's save, so unsaved parts cannot pile up.
    finishBatch(count);
    return count;
  }

  /**
   * Reverses the charge to the ceiling for messages of {@link #admitPart} that were not saved. The
   * window is corrected by the shards' readings.
   */
  public synchronized void refundPart(int messageCount, long nowMs) {
    limits.chargePart(-messageCount, nowMs);
    intervalAdmittedCount -= messageCount;
  }

  /** Counts messages that got a 429, whichever check refused them. */
  public synchronized void recordRefusal(Refusal refusal, double messageCount) {
    refusedCounts.merge(refusal.reason(), messageCount, Double::sum);
    brokerRefusedCount += refusal.resource() == Refusal.Resource.BROKERS ? messageCount : 0;
  }

  /**
   * Ends a report interval. The caller sends the result to every other broker's gate.
   *
   * @param connectedWorkerCount healthy workers that accept tasks from this broker
   */
  public synchronized AdmissionReport createReport(
      PipelineReading pipeline, int connectedWorkerCount, long nowMs) {
    AdmissionReport report =
        new AdmissionReport(
            createNotice(true, nowMs),
            Math.max(1, nowMs - intervalStartMs),
            ranking.drainTenantCounts(),
            ranking.drainMatchCounts(),
            intervalOfferedCount,
            Math.max(0, intervalAdmittedCount),
            refusedCounts,
            brokerRefusedCount,
            pipeline,
            window.getMaxWaitMs(),
            connectedWorkerCount);
    intervalStartMs = nowMs;
    intervalOfferedCount = 0;
    intervalAdmittedCount = Math.min(0, intervalAdmittedCount);
    refusedCounts = new EnumMap<>(Refusal.Reason.class);
    brokerRefusedCount = 0;
    gates.addReport(report, nowMs);
    ranking.finishInterval(report.durationMs());
    clusterOfferedRate = gates.sumRates(AdmissionReport::offeredCount);
    window.finishInterval(
        gates,
        clusterOfferedRate > OVERLOAD_OF_CEILING * limits.getCeiling().getRate(),
        report.durationMs(),
        nowMs);
    return report;
  }

  /** Accounts for another broker's notice. This broker's own notice is ignored. */
  public synchronized void acceptPeerNotice(AdmissionNotice notice, long nowMs) {
    if (!notice.brokerId().equals(brokerId)) {
      var unused = applyNotice(notice, nowMs);
    }
  }

  /** Accounts for another broker's report. This broker's own report is ignored. */
  public synchronized void acceptPeerReport(AdmissionReport report, long nowMs) {
    if (!report.getBrokerId().equals(brokerId)) {
      ranking.addPeerReport(report, applyNotice(report.totals(), nowMs).share());
      gates.addReport(report, nowMs);
      window.correctBacklog(gates, nowMs);
    }
  }

  public synchronized void acceptOutlook(CapacityOutlook outlook, long nowMs) {
    window.setOutlook(outlook, nowMs);
  }

  /** Replaces the configured ceiling with {@code ceiling} messages per second. */
  public synchronized void setCeiling(double ceiling) {
    limits.getCeiling().setRate(ceiling);
  }

  /** Replaces the configured tenants. An unchanged tenant keeps its tokens and its usage. */
  public synchronized void setTenants(Tenants tenants) {
    ranking.setTenants(tenants);
    limits.setTenants(tenants, intervalStartMs);
  }

  /** Returns whether {@link #advanceTime} may be omitted until the next batch is offered. */
  public synchronized boolean isIdle() {
    return queue.getWaitingCount() == 0
        && announced.waitMs() == 0
        && admittedCount == finishedCount
        && window.isEmpty();
  }

  public synchronized WindowStatus getStatus(long nowMs) {
    return window.getStatus(queue.getWaitingCount(), nowMs);
  }

  /**
   * Checks the cluster's limits. One large batch keeps the window half full and the ceiling in
   * debt, which must not get the large batches of other tenants refused.
   */
  private Optional<Refusal> reserveLargeBatch(RankedBatch batch, long nowMs) {
    String tenant = batch.findMainTenant();
    boolean sharesLimits =
        window.isOverloaded() ? ranking.hasHeavierTenant(tenant) : ranking.hasOtherTenant(tenant);
    boolean isWindowFull =
        usesWindow
            && (window.isOutputBlocked()
                || (!sharesLimits && window.getLargeBatchRoom(0.5, nowMs) <= 0));
    Optional<Refusal> refusal = limits.checkCeilingForLargeBatch(batch, nowMs);
    if (isWindowFull) {
      Refusal.Resource resource = window.getShortResource();
      return refusal.or(() -> Optional.of(Refusal.ofCapacity(resource, CAPACITY_RETRY_AFTER_MS)));
    }
    return refusal.isPresent() && sharesLimits && limits.tryChargeAheadOfDebt(batch, nowMs)
        ? Optional.empty()
        : refusal;
  }

  private Optional<Refusal> settleBatch(RankedBatch batch, boolean isAdmitted, long nowMs) {
    if (isAdmitted) {
      addToWindow(batch.messageCount(), nowMs);
      return Optional.empty();
    }
    limits.chargeBatch(batch, -1, nowMs);
    ranking.countBatch(batch, /* isOffered= */ false, /* isRefused= */ true);
    return createWindowRefusal();
  }

  private Optional<Refusal> createWindowRefusal() {
    double ceiling = limits.getCeiling().getRate();
    Refusal.Resource resource = window.getShortResource();
    // Workers that cover the ceiling are backlogged only by traffic above the ceiling.
    return Optional.of(
        resource == Refusal.Resource.WORKERS
                && !window.isOutputBlocked()
                && window.getFleetCapacity() >= ceiling
                && clusterOfferedRate > ceiling
            ? new Refusal(Refusal.Reason.CEILING, CAPACITY_RETRY_AFTER_MS)
            : Refusal.ofCapacity(resource, CAPACITY_RETRY_AFTER_MS));
  }

  private void addToWindow(long messageCount, long nowMs) {
    admittedCount += messageCount;
    intervalAdmittedCount += (double) messageCount;
    window.addMessages((double) messageCount, nowMs);
  }

  private GateTable.Change applyNotice(AdmissionNotice notice, long nowMs) {
    GateTable.Change change = gates.addNotice(notice, nowMs);
    limits.debitPeerMessages(change, nowMs);
    window.addMessages(change.admittedCount(), nowMs);
    window.finishMessages(change.finishedCount());
    return change;
  }

  private boolean needsNotice(long nowMs) {
    long changedCount =
        Math.max(
            admittedCount
                - announced.admittedCount()
                + Math.max(0, queue.getClaimedCount() - announced.claimedCount()),
            window.hasDrainRate() ? finishedCount - announced.finishedCount() : 0);
    return gates.getGateCount() > 1
        && ((usesWindow && changedCount > NOTICE_SECONDS * window.getCapacity())
            || queue.getBlockedWaitMs(nowMs) != announced.waitMs()
            || limits.needsNotice(gates.getGateCount(), nowMs));
  }

  private AdmissionNotice createNotice(boolean includesAllTenants, long nowMs) {
    announced =
        new AdmissionNotice(
            brokerId,
            announced.startMs(),
            nowMs,
            admittedCount,
            finishedCount,
            queue.getClaimedCount(),
            queue.getBlockedWaitMs(nowMs),
            limits.announceCeilingCount(),
            limits.getLargeBatchCount(),
            limits.announceQuotaCounts(includesAllTenants));
    return announced;
  }
}
