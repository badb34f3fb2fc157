package dev.headstart.broker.control;

import static java.util.Objects.requireNonNull;

import dev.headstart.autoscaler.admission.AdmissionGate;
import dev.headstart.autoscaler.admission.AdmissionReport;
import dev.headstart.autoscaler.forecast.MatchForecast;
import dev.headstart.autoscaler.forecast.Phase;
import dev.headstart.autoscaler.signal.TrafficDigest;
import dev.headstart.autoscaler.signal.TrafficSampler;
import dev.headstart.broker.BrokerContext;
import dev.headstart.broker.control.controller.ControllerUpdate;
import dev.headstart.broker.control.controller.LoadReport;
import dev.headstart.broker.control.shadow.ScoringModel;
import dev.headstart.broker.dispatch.DispatchStatistics;
import dev.headstart.broker.dispatch.Dispatcher;
import dev.headstart.broker.dispatch.FunctionAllowance;
import dev.headstart.broker.dispatch.FunctionCalls;
import dev.headstart.broker.dispatch.WorkerStatistics;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.broker.ingress.IngressGate;
import dev.headstart.broker.rpc.ClusterClock;
import dev.headstart.broker.rpc.PeerRpc;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.broker.shard.ShardStatistics;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.TenantSettings;
import dev.headstart.core.control.AgentMessages;
import dev.headstart.core.control.AgentReport;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.Readiness;
import dev.headstart.core.membership.ClusterLayout;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.NotLeaderException;
import dev.headstart.replication.ReplicatedGroup;
import dev.headstart.replication.Replication;
import dev.headstart.replication.StateSnapshot;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The control plane of one broker. Every broker samples, admits, reports and serves status; a
 * broker with a replica of the control group also runs a controller, which acts while that replica
 * leads.
 */
public final class ControlService implements AutoCloseable {
  private static final long INTERVALS_PER_SECOND = 1000 / TrafficDigest.INTERVAL_MS;

  private final BrokerContext context;
  private final ShardService shards;
  private final ClusterClock clock;
  private final Dispatcher dispatcher;
  private final IntervalTimer reportTimer = new IntervalTimer("control-report");
  private final IntervalTimer diskTimer = new IntervalTimer("control-disk");
  private final AgentConnections agents = new AgentConnections();
  private final HistoryRecorder history;

  private final ScoringModel scoring;

  private final EpochFence fence;
  private final CeilingOverride ceilingOverride;
  private final TenantTracker tenants;
  private final UpdateFreshness freshness = new UpdateFreshness(IntervalTimer.getNowMs());
  private final AdmissionGate admission;
  private final AdmissionDriver admissionDriver;
  private final ReportExchange reports;
  private final AdmissionLimiter limiter;
  private final IngressGate gate;
  private final BrokerReporter reporter;
  private final ReadinessLogger readinessLogger = new ReadinessLogger();
  private final StatusSource status;
  private final ControlClient client;
  private final RetentionReconciler retention;
  private volatile @Nullable ControllerRunner runner;
  private volatile @Nullable FunctionCalls functionCalls;
  private volatile boolean workerConnected;
  private volatile boolean startUpFinished;
  private long intervalCount;

  private ControlService(
      BrokerContext context,
      Replication replication,
      Supplier<ClusterLayout> layout,
      ShardService shards,
      ClusterClock clock,
      Dispatcher dispatcher)
      throws IOException {
    this.context = context;
    this.shards = shards;
    this.clock = clock;
    this.dispatcher = dispatcher;
    HeadstartConfig config = context.config();
    int brokerId = context.address().id();
    reports = new ReportExchange(context, replication);
    client = new ControlClient(context.rpc(), replication);
    retention =
        new RetentionReconciler(
            shards, config.storage().retention().toMillis(), client::appendRetention);
    fence =
        new EpochFence(
            config.node().dataDirectory().resolve("controller-epoch"), diskTimer::executeTask);
    TrafficSampler sampler = new TrafficSampler(Integer.toString(brokerId), true);
    long nowMs = IntervalTimer.getNowMs();
    admission = new AdmissionGate(Integer.toString(brokerId), config, nowMs);
    ceilingOverride =
        new CeilingOverride(
            config.node().dataDirectory().resolve("ceiling-override"),
            config.admission().ceiling().perSecond(),
            diskTimer::executeTask);
    tenants =
        new TenantTracker(
            config,
            client,
            clock,
            diskTimer::executeTask,
            current -> {
              context.tenants().set(current);
              sampler.setTenants(current);
              admission.setTenants(current);
            });
    double initialCeiling = ceilingOverride.getCeiling();
    admission.setCeiling(initialCeiling);

    admissionDriver = new AdmissionDriver(context, admission, shards, clock);
    history = new HistoryRecorder(brokerId, shards.getHistory(), clock);

    scoring = ScoringModel.create(config, nowMs);
    limiter =
        new AdmissionLimiter(
            admission,
            admissionDriver::startTicking,
            () -> replication.getBrokers().stream().anyMatch(broker -> broker.id() == brokerId));
    gate = new IngressGate(new DetectorFeed(sampler), limiter, history);
    reporter = new BrokerReporter(brokerId, sampler, admission, nowMs);

    status = new StatusSource(config, initialCeiling, replication, shards, clock, layout, agents);
    status.recordPid(brokerId, ProcessHandle.current().pid());
  }

  public static ControlService start(
      BrokerContext context,
      Replication replication,
      Supplier<ClusterLayout> layout,
      ShardService shards,
      ClusterClock clock,
      Dispatcher dispatcher,
      HttpRouter router)
      throws IOException {
    ControlService service =
        new ControlService(context, replication, layout, shards, clock, dispatcher);
    ReadinessLogger.checkConfiguredCeiling(context.config());
    service.registerHandlers(context.rpc());
    ControlClient client = service.client;
    router.setTenantSource(service::getTenants, service::hasCurrentTenants);
    StatusRoutes.registerRoutes(router, service.status, client);
    AgentRoutes.registerRoutes(router, service.agents);
    EventRoute.registerRoute(router, client, context.config(), clock);
    new SettingsRoutes(context.config(), client, shards, service.retention, service.tenants)
        .registerRoutes(router);
    replication.register(
        GroupId.Kind.CONTROL, (group, directory, snapshot) -> service.openReplica(group, snapshot));
    service.reportTimer.scheduleRepeating(0, service::finishInterval);
    service.admissionDriver.start();
    return service;
  }

  /** Call it after the last request, while the shards still run. */
  public void saveHistory() {
    history.saveLastCounts();
  }

  public CompletableFuture<?> restoreSettings(SavedSettings saved, boolean resetsOthers) {
    return saved.applySettings(client, resetsOthers);
  }

  /** Adds the readiness reasons of another subsystem. {@code source} must not block. */
  public void addReadinessSource(Supplier<List<Readiness.Reason>> source) {
    status.addReasonSource(source);
  }

  /** Returns the tenants in force: the same instance until they change. Thread-safe. */
  public TenantSettings getTenants() {
    return tenants.getSettings();
  }

  /** Returns false while a change of the tenants may be about to arrive. Thread-safe. */
  public boolean hasCurrentTenants() {
    return !context.config().security().isEnabled()
        || freshness.isCurrent(IntervalTimer.getNowMs());
  }

  /** Has {@code calls} follow the controller, and report to it. */
  public void connectFunctions(FunctionCalls calls) {
    functionCalls = calls;
  }

  public IngressGate getIngressGate() {
    return gate;
  }

  /** Returns the number of agents that are reporting to this broker. Thread-safe. */
  public int countReachableAgents() {
    return agents.countReachableAgents(IntervalTimer.getNowMs());
  }

  /** Returns the latest report of each of those agents. Thread-safe. */
  public List<AgentReport> listAgentReports() {
    return agents.listReports(IntervalTimer.getNowMs());
  }

  /** Returns whether the last known phase is an alert, a burst or its decay. Thread-safe. */
  public boolean isBurstExpected() {
    return status.isBurstExpected();
  }

  /** Returns the highest controller epoch that this broker or its agents have seen. Thread-safe. */
  public long getHighestEpoch() {
    return Math.max(
        fence.getHighestEpoch(), agents.findHighestFence().map(AgentReport::epoch).orElse(0L));
  }

  public ClusterStatus getStatus() {
    return status.getStatus();
  }

  /**
   * Returns whether a healthy worker is connected. On a single machine the start-up of the reserve
   * competes with scoring for the cores, so there it must have finished too.
   */
  public boolean canScore() {
    return workerConnected && (startUpFinished || !context.config().cluster().singleMachine());
  }

  @Override
  public void close() {
    reportTimer.close();
    admissionDriver.close();
    diskTimer.close();
    getRunner().ifPresent(ControllerRunner::close);
    client.close();
  }

  private ControllerRunner openReplica(ReplicatedGroup group, Optional<StateSnapshot> snapshot) {
    ControllerRunner opened =
        new ControllerRunner(context, group, snapshot, agents, this::getShardStatistics, clock);
    opened.startDeciding();
    runner = opened;
    return opened;
  }

  private void registerHandlers(PeerRpc rpc) {
    rpc.getNodeHandlers()
        .onJsonMessage(
            AgentMessages.AGENT_REPORT,
            AgentReport.class,
            (connection, report) -> {
              if (scoring.hasRealWorkers()
                  && agents.registerReport(connection, report, IntervalTimer.getNowMs())) {
                getRunner().ifPresent(local -> local.acceptAgentReport(report));
              }
            });

    reports.registerReceivers(
        this::acceptAdmissionReport,
        report -> {
          status.recordPid(report.brokerId(), report.pid());
          getRunner().ifPresent(local -> local.acceptBrokerReport(report));
        });
    rpc.registerReceiver(
        ControlMethods.ANNOUNCE_ADMISSION,
        notice -> admission.acceptPeerNotice(notice, IntervalTimer.getNowMs()));
    rpc.registerReceiver(
        ControlMethods.REPORT_FUNCTIONS,
        report -> getRunner().ifPresent(local -> local.acceptFunctionReport(report)));
    rpc.registerReceiver(ControlMethods.PUBLISH_UPDATE, this::acceptUpdate);
    rpc.registerHandler(
        ControlMethods.APPEND_REQUEST,
        (sender, request) -> getLeadingRunner().appendRequest(request));
    rpc.registerHandler(
        ControlMethods.LIST_MATCHES,
        (sender, query) -> {
          List<MatchForecast> matches = getLeadingRunner().getMatches();
          return CompletableFuture.supplyAsync(() -> query.selectPage(matches, getTenants()));
        });
    rpc.registerHandler(
        ControlMethods.LIST_TOPICS,
        (sender, match) -> CompletableFuture.completedFuture(getLeadingRunner().getTopics(match)));
    rpc.registerHandler(
        ControlMethods.READ_VIEW,
        (sender, decisionCount) -> getLeadingRunner().readView(decisionCount));
  }

  private void acceptAdmissionReport(AdmissionReport report) {
    admission.acceptPeerReport(report, IntervalTimer.getNowMs());
    scoring.addMessages(report.admittedCount());
  }

  private synchronized void acceptUpdate(ControllerUpdate update) {
    if (fence.acceptEpoch(update.controller().epoch())) {
      long nowMs = IntervalTimer.getNowMs();
      admission.setCeiling(update.ceiling());
      ceilingOverride.recordCeiling(update.ceiling());
      tenants.acceptUpdate(update.tenants());
      freshness.recordUpdate();
      admission.acceptOutlook(update.outlook(), nowMs);
      status.acceptUpdate(update, nowMs);
      FunctionCalls calls = functionCalls;
      FunctionAllowance allowance = update.functionAllowances().get(context.address().id());
      if (calls != null && allowance != null) {
        calls.acceptAllowance(allowance);
      }
      scoring.setWorkerCount(update.workers().hot());
      if (update.fleet().reserveComplete()
          || update.fleet().reserveReleased()
          || update.phase() != Phase.QUIET) {
        startUpFinished = true;
      }
    }
  }

  private void finishInterval() {
    long nowMs = IntervalTimer.getNowMs();
    freshness.recordTick(nowMs);

    DispatchStatistics dispatch = dispatcher.getStatistics();
    AcknowledgementMonitor.Delays delays = limiter.pollDelays(nowMs);
    scoring.finishInterval(nowMs);
    reporter.setSimulatedWorkerCount(scoring.getSimulatedWorkerCount());
    LoadReport report =
        reporter.createReport(
            getShardStatistics(),
            dispatch,
            delays.producersDelayed(),
            delays.longestSaveMs(),
            nowMs);
    workerConnected =
        !scoring.hasRealWorkers()
            || !dispatch.workers().stream().allMatch(WorkerStatistics::needsReplacement);
    // No dispatcher sees a simulated worker, so the controller would replace each as unresponsive.
    reports.sendLoadReport(report, /* includesDispatch= */ scoring.hasRealWorkers());
    FunctionCalls calls = functionCalls;
    if (calls != null) {
      reports.sendFunctionReport(calls.takeReport());
    }
    reports.requestMissingReports(nowMs);
    getRunner()
        .filter(ControllerRunner::isLeader)
        .ifPresent(leader -> tenants.recordConfiguredSection(leader.getState().settings()));
    history.finishInterval(
        requireNonNull(report.digest()),
        status::getStatus,
        getRunner().filter(ControllerRunner::isLeader).map(ControllerRunner::getState),
        scoring.getSimulatedLatencyMs());
    if (++intervalCount % INTERVALS_PER_SECOND == 0) {
      agents.closeIdleConnections(nowMs);
      getRunner()
          .filter(ControllerRunner::isLeader)
          .ifPresent(leader -> retention.reconcileCopies(leader.getState().getRetention()));
      readinessLogger.logPersistentReasons(status.getStatus().readiness());
    }
  }

  private List<ShardStatistics> getShardStatistics() {
    return scoring.adjustStatistics(shards.getStatistics());
  }

  private Optional<ControllerRunner> getRunner() {
    return Optional.ofNullable(runner);
  }

  private ControllerRunner getLeadingRunner() {
    return getRunner()
        .filter(ControllerRunner::isLeader)
        .orElseThrow(() -> new NotLeaderException(GroupId.CONTROL));
  }
}
