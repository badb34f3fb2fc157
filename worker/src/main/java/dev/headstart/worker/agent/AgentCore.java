package dev.headstart.worker.agent;

import dev.headstart.core.control.AgentCommand;
import dev.headstart.core.control.AgentReport;
import dev.headstart.core.control.DrainRequest;
import dev.headstart.core.control.LaunchFailures;
import dev.headstart.core.control.LogPosition;
import dev.headstart.core.control.WorkerIds;
import dev.headstart.core.control.WorkerIntent;
import dev.headstart.core.control.WorkerReport;
import dev.headstart.core.control.WorkerTarget;
import dev.headstart.core.version.AgentVersions;
import dev.headstart.worker.process.InstanceId;
import dev.headstart.worker.process.WorkerStatus;
import dev.headstart.worker.provision.WorkerDriver;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The agent's decisions: the fence, the workers' states and the two-minute rule, which needs no
 * controller. It is deterministic and has no I/O, thread or clock, so a simulation drives the same
 * code as the agent process.
 *
 * <p>One thread reports events, and calls {@link #runCycle} after each group of events and several
 * times a second.
 */
public final class AgentCore {
  private static final Logger LOG = LoggerFactory.getLogger(AgentCore.class);
  private static final long MIN_CHANGE_REPORT_INTERVAL_MS = 20;
  private static final long PAUSE_THRESHOLD_MS = 2_000;

  /** A broker refuses each report of a duplicate agent, so a few reports without one clear it. */
  private static final long REFUSAL_TIMEOUT_MS = 3 * AgentReport.INTERVAL.toMillis();

  private static final long CONTROLLER_TIMEOUT_MS = 5 * DrainRequest.HEARTBEAT_INTERVAL.toMillis();

  private final AgentSettings settings;
  private final int slotCount;
  private final FenceStore fenceStore;
  private final WorkerDriver driver;
  private final Consumer<AgentReport> allBrokers;
  private final Consumer<AgentEvent> history;
  private final InventoryPoller inventory;
  private final Set<String> initialIds;
  private final Fence initialFence;
  private final AgentHealth health = new AgentHealth();
  private final Map<String, ManagedWorker> workers = new LinkedHashMap<>();
  private Consumer<AgentReport> controller = report -> {};
  private List<WorkerReport> workersKnownToController = List.of();
  private @Nullable String clusterId;

  /** The fence of the latest command that passed the checks, whether or not it could be saved. */
  private Fence checkedFence = Fence.INITIAL;

  private long reportSequence;
  private long rejectedCommands;
  private long nextPeriodicReportMs = Long.MIN_VALUE;
  private long nextChangeReportMs = Long.MIN_VALUE;
  private long lastEventMs;

  /** Listed instances that this agent does not manage, from the latest listing. */
  private Set<String> orphanIds;

  /** Whether another agent may have this id, as far as this one knows. */
  private boolean ownershipUnknown;

  private long orphanHoldEndMs;
  private long isolationEndMs = Long.MIN_VALUE;
  private long lastRefusalMs = Long.MIN_VALUE;
  private boolean started;
  private DrainRequest drain = DrainRequest.NONE;
  private boolean isStopping;
  private long controllerDeadlineMs;
  private boolean hasLoggedForeignInstance;

  /** {@code allBrokers} sends a report to every connected broker. */
  public AgentCore(
      AgentSettings settings,
      FenceStore fenceStore,
      WorkerDriver driver,
      Consumer<AgentReport> allBrokers,
      Consumer<AgentEvent> history) {
    this.settings = settings;
    this.slotCount = settings.config().getSlotCount();
    this.fenceStore = fenceStore;
    this.clusterId = fenceStore.getFence().clusterId();
    this.driver = driver;
    this.allBrokers = allBrokers;
    this.history = history;
    this.inventory = new InventoryPoller(driver);
    this.initialIds = driver.getInitialWorkerIds();
    this.initialFence = fenceStore.getFence();
    this.orphanIds = initialIds;
    this.ownershipUnknown = fenceStore.getFence().epoch() == 0;
  }

  /**
   * Sets the cluster of all further commands. Recreated brokers count their epochs from 1 again.
   */
  void followCluster(String followedId) {
    clusterId = followedId;
  }

  /** Handles {@code command} as {@link AgentCommand} specifies, and replies to {@code sender}. */
  public void onCommand(AgentCommand command, Consumer<AgentReport> sender, long nowMs) {
    detectPause(nowMs);
    controllerDeadlineMs = nowMs + CONTROLLER_TIMEOUT_MS;
    // A controller assigns no worker before the agent has accepted its epoch, so the first command
    // to an agent without a fence lists only workers that another data directory had launched.
    LogPosition previousPosition =
        getFence().epoch() == 0 ? command.position() : getFence().position();
    String rejection = advanceFence(command);
    long hotCount =
        command.workers().stream().filter(intent -> intent.target() == WorkerTarget.HOT).count();
    history.accept(
        new AgentEvent.Command(
            command.epoch(),
            command.position().term(),
            command.position().index(),
            rejection == null,
            rejection,
            hotCount,
            command.workers().size() - hotCount));
    if (rejection == null) {
      controller = sender;
      ownershipUnknown = false;
      applyIntents(command, previousPosition, nowMs);
      driver.setAbandonedWorkers(command.abandonedWorkerIds());
      advanceWorkers(nowMs);
      workersKnownToController = getWorkerReports();
    } else {
      rejectedCommands++;
    }
    sender.accept(createReport(nowMs));
  }

  /**
   * Records that a broker uses another agent with this id, whose workers are no orphans. If {@code
   * ownerPosition} is later than this agent's, the controller has replaced this agent's workers.
   */
  void onRefusal(LogPosition ownerPosition, long nowMs) {
    if (ownerPosition.isAfter(getFence().position())) {
      workers.values().forEach(ManagedWorker::clearTarget);
    }
    // The brokers do not all accept a successor at the same moment.
    ownershipUnknown |= nowMs > lastRefusalMs + REFUSAL_TIMEOUT_MS;
    lastRefusalMs = nowMs;
    orphanHoldEndMs = nowMs + REFUSAL_TIMEOUT_MS;
  }

  /** Starts or ends a drain. A controller's refusal applies only to a strict one. */
  public void onDrainRequest(DrainRequest request, long nowMs) {
    if (!isStopping && (request.refusal() == null || drain.mode() == DrainRequest.Mode.STRICT)) {
      drain = request;
      sendReport(allBrokers, nowMs);
    }
  }

  /** Starts a forced drain that no request ends. */
  void beginStop(long nowMs) {
    onDrainRequest(new DrainRequest(DrainRequest.Mode.FORCED, null), nowMs);
    isStopping = true;
    controllerDeadlineMs = nowMs + CONTROLLER_TIMEOUT_MS;
  }

  /** Returns whether a stopping agent has no worker left, or no controller to replace them. */
  boolean isReadyToStop(boolean hasBrokerMajority, long nowMs) {
    return isStopping && (workers.isEmpty() || !hasBrokerMajority || nowMs >= controllerDeadlineMs);
  }

  /** Records that most brokers are unreachable, and so could not refuse this agent. */
  void onBrokersUnreachable(long nowMs) {
    isolationEndMs = nowMs + REFUSAL_TIMEOUT_MS;
  }

  public void onWorkerStatus(String workerId, WorkerStatus status, long nowMs) {
    detectPause(nowMs);
    ManagedWorker worker = workers.get(workerId);
    if (worker != null) {
      worker.recordStatus(status, nowMs);
    }
  }

  /** Forgets a worker that no longer exists. */
  public void onWorkerExit(String workerId, String reason, long nowMs) {
    ManagedWorker worker = workers.remove(workerId);
    if (worker != null) {
      worker.recordExit(reason, nowMs);
    }
  }

  /** Applies timeouts and completed provisioner calls, and sends the reports that are due. */
  public void runCycle(long nowMs) {
    detectPause(nowMs);
    inventory
        .pollInventory(workers.keySet(), nowMs)
        .ifPresent(result -> reconcileInventory(result, nowMs));
    terminateOrphans(nowMs);
    advanceWorkers(nowMs);
    if (nowMs >= nextPeriodicReportMs) {
      nextPeriodicReportMs = nowMs + AgentReport.INTERVAL.toMillis();
      sendReport(allBrokers, nowMs);
    } else if (nowMs >= nextChangeReportMs) {
      nextChangeReportMs = nowMs + MIN_CHANGE_REPORT_INTERVAL_MS;
      if (!getWorkerReports().equals(workersKnownToController)) {
        sendReport(controller, nowMs);
      }
    }
  }

  public AgentReport createReport(long nowMs) {
    Fence fence = getFence();
    return new AgentReport(
        settings.agentId(),
        settings.machineId(),
        settings.incarnation(),
        ++reportSequence,
        slotCount,
        fence.epoch(),
        fence.position(),
        rejectedCommands,
        workers.values().stream()
            .map(worker -> worker.getRetriedLaunch(nowMs))
            .reduce(health.getLaunchFailures(nowMs), LaunchFailures::plus),
        getWorkerReports(),
        AgentVersions.ofWorkers(
            workers.values().stream()
                .flatMap(worker -> worker.findMaxVersion().stream())
                .collect(Collectors.toMap(version -> version, version -> 1, Integer::sum))),
        drain,
        settings.zone());
  }

  private Fence getFence() {
    return isStoredFenceForeign()
        ? fenceStore.listEarlierFences().stream()
            .filter(earlier -> Objects.equals(earlier.clusterId(), clusterId))
            .findFirst()
            .orElse(Fence.INITIAL)
        : fenceStore.getFence();
  }

  private boolean isStoredFenceForeign() {
    String storedId = fenceStore.getFence().clusterId();
    return storedId != null && !storedId.equals(clusterId);
  }

  /** Saves the command's fence, or returns the reason to reject the command. */
  private @Nullable String advanceFence(AgentCommand command) {
    List<Fence> fences =
        Objects.equals(checkedFence.clusterId(), clusterId)
            ? List.of(getFence(), checkedFence)
            : List.of(getFence());
    if (fences.stream().anyMatch(fence -> command.epoch() < fence.epoch())) {
      return "stale_epoch";
    }
    if (fences.stream().anyMatch(fence -> fence.position().isAfter(command.position()))) {
      return "stale_position";
    }
    if (!command.workers().stream()
        .map(WorkerIntent::workerId)
        .allMatch(InstanceId.WORKER_ID.asMatchPredicate())) {
      return "invalid_worker_id";
    }
    Fence next = new Fence(clusterId, command.epoch(), command.position());
    checkedFence = next;
    boolean clusterChanged = isStoredFenceForeign();
    try {
      if (!next.equals(fenceStore.getFence())) {
        fenceStore.saveFence(next);
      }
      if (clusterChanged) {
        history.accept(new AgentEvent.Reset(clusterId));
      }
      return null;
    } catch (IOException e) {
      releaseUnlistedWorkers(command);
      return "fence_write_failure: " + e.getMessage();
    }
  }

  /** No later intent lists a worker again, and a restart ends them all, so this needs no disk. */
  private void releaseUnlistedWorkers(AgentCommand command) {
    Set<String> unlistedIds = new HashSet<>(workers.keySet());
    command.workers().forEach(intent -> unlistedIds.remove(intent.workerId()));
    unlistedIds.forEach(workerId -> Objects.requireNonNull(workers.get(workerId)).clearTarget());
  }

  private void applyIntents(AgentCommand command, LogPosition previousPosition, long nowMs) {
    workers.values().forEach(ManagedWorker::clearTarget);
    for (WorkerIntent intent : command.workers()) {
      ManagedWorker worker = workers.get(intent.workerId());
      if (worker == null
          && intent.launchPosition().isAfter(previousPosition)
          && !orphanIds.contains(intent.workerId())
          && workers.size() < slotCount) {
        worker = addWorker(intent.workerId());
        worker.launch(nowMs);
      }
      if (worker != null) {
        worker.setTarget(intent.target(), command.resolveTier(intent.tier()));
      }
    }
  }

  private void reconcileInventory(InventoryPoller.Inventory result, long nowMs) {
    Set<String> listedIds = result.listedIds();
    // An answer that is empty or omits a responding worker says nothing about the silent ones.
    if (!listedIds.isEmpty()
        && workers.values().stream()
            .noneMatch(worker -> worker.contradictsList(listedIds, nowMs))) {
      workers.forEach(
          (workerId, worker) -> worker.listings.recordListing(listedIds.contains(workerId)));
    }
    orphanIds = result.orphanIds();
  }

  /**
   * Orphans may be the workers of another agent with this id. So a new or refused agent waits for a
   * command, and any agent waits for a refusal after its start or a pause. An isolated agent may
   * have a successor, so it terminates only the instances of its own previous run.
   */
  private void terminateOrphans(long nowMs) {
    if (!ownershipUnknown && nowMs >= orphanHoldEndMs) {
      for (String workerId : orphanIds) {
        boolean isForeign = WorkerIds.namesOtherCluster(workerId, clusterId);
        if (isFromPreviousRun(workerId)
            || (isForeign ? isFromFormerCluster(workerId) : nowMs >= isolationEndMs)) {
          addWorker(workerId).terminate("orphan", nowMs);
        } else if (isForeign && !hasLoggedForeignInstance) {
          hasLoggedForeignInstance = true;
          LOG.warn(
              "Another cluster launched instances with agent id {}, such as worker {}. If that cluster no longer exists, terminate them yourself",
              settings.agentId(),
              workerId);
        }
      }
      orphanIds = Set.of();
    }
  }

  private boolean isFromPreviousRun(String workerId) {
    return initialIds.contains(workerId) && isLaunchCovered(workerId, initialFence);
  }

  private boolean isFromFormerCluster(String workerId) {
    return isLaunchCovered(workerId, fenceStore.getFence())
        || fenceStore.listEarlierFences().stream()
            .anyMatch(earlier -> isLaunchCovered(workerId, earlier));
  }

  /** A successor's launches come after every position that this agent has applied. */
  private static boolean isLaunchCovered(String workerId, Fence fence) {
    return !WorkerIds.namesOtherCluster(workerId, fence.clusterId())
        && WorkerIds.parseLaunchPosition(workerId)
            .filter(position -> !position.isAfter(fence.position()))
            .isPresent();
  }

  private ManagedWorker addWorker(String workerId) {
    ManagedWorker worker = new ManagedWorker(workerId, settings, driver, health, history);
    workers.put(workerId, worker);
    return worker;
  }

  private void advanceWorkers(long nowMs) {
    List<ManagedWorker> runningWorkers =
        workers.values().stream().filter(ManagedWorker::isStatusExpected).toList();
    if (2 * runningWorkers.stream().filter(worker -> worker.isSilent(nowMs)).count()
        > runningWorkers.size()) {
      health.recordMajoritySilence(nowMs);
    }
    List<String> terminatedIds = new ArrayList<>();
    workers.forEach(
        (workerId, worker) -> {
          worker.advanceState(nowMs);
          if (worker.isTerminated()) {
            terminatedIds.add(workerId);
          }
        });
    terminatedIds.forEach(workerId -> onWorkerExit(workerId, "terminated", nowMs));
  }

  private void detectPause(long nowMs) {
    long gapMs = nowMs - lastEventMs;
    lastEventMs = nowMs;
    if (gapMs > PAUSE_THRESHOLD_MS || !started) {
      started = true;
      workers.values().forEach(worker -> worker.discountPause(gapMs));
      orphanHoldEndMs = nowMs + REFUSAL_TIMEOUT_MS;
    }
  }

  private void sendReport(Consumer<AgentReport> destination, long nowMs) {
    AgentReport report = createReport(nowMs);
    workersKnownToController = report.workers();
    destination.accept(report);
  }

  List<WorkerReport> getWorkerReports() {
    return workers.values().stream().map(ManagedWorker::getReport).toList();
  }
}
