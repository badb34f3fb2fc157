package dev.headstart.broker.server;

import dev.headstart.broker.BrokerContext;
import dev.headstart.broker.backup.BackupService;
import dev.headstart.broker.cluster.BrokerSampler;
import dev.headstart.broker.cluster.ClusterRoutes;
import dev.headstart.broker.cluster.ClusterService;
import dev.headstart.broker.cluster.ReleaseCheck;
import dev.headstart.broker.cluster.ShardCountAdoption;
import dev.headstart.broker.cluster.TimelineRoute;
import dev.headstart.broker.cluster.UpgradeRoutes;
import dev.headstart.broker.cluster.core.LanePlanner;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.broker.control.ClockRoute;
import dev.headstart.broker.control.ControlService;
import dev.headstart.broker.dashboard.DashboardRoutes;
import dev.headstart.broker.dispatch.DispatchService;
import dev.headstart.broker.history.HistoryRoutes;
import dev.headstart.broker.http.HealthRoutes;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.broker.http.HttpServer;
import dev.headstart.broker.http.Route;
import dev.headstart.broker.ingress.IngressRoutes;
import dev.headstart.broker.metrics.MetricsRoute;
import dev.headstart.broker.output.OutputRoutes;
import dev.headstart.broker.retention.AbandonedReplicaMonitor;
import dev.headstart.broker.rpc.PeerRpc;
import dev.headstart.broker.series.MatchRoutes;
import dev.headstart.broker.shard.routing.ShardRouter;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.io.DirectoryLock;
import dev.headstart.core.io.ResourceStack;
import dev.headstart.replication.GroupId;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts the subsystems of one broker in dependency order, and stops them in reverse. */
public final class Broker implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Broker.class);

  private final ResourceStack resources = new ResourceStack();

  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final HeadstartConfig fileConfig;
  private final BrokerAddress address;
  private final ResourceStack directoryLock = new ResourceStack();
  private volatile List<Route> routes = List.of();
  private boolean isClosed;

  private Broker(HeadstartConfig fileConfig, BrokerAddress address) {
    this.fileConfig = fileConfig;
    this.address = address;
  }

  public static Broker start(HeadstartConfig config, int brokerId) throws IOException {
    checkBindHost(config);
    Broker broker =
        new Broker(DescriptorBudget.limitConnections(config), config.cluster().getBroker(brokerId));
    try {
      ReleaseCheck.requireSupportedCluster(config, brokerId);
      broker.directoryLock.add(DirectoryLock.acquire(config.node().dataDirectory()));
      broker.startSubsystems();
      return broker;
    } catch (IOException | RuntimeException e) {
      broker.close();
      throw e;
    }
  }

  /** Completes after an internal error from which only a new process recovers. */
  public CompletionStage<Throwable> getFailure() {
    return failure.minimalCompletionStage();
  }

  public List<Route> getRoutes() {
    return routes;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    resources.close();
    directoryLock.close();
  }

  private synchronized void adoptShardCount(Topology adopted) {
    if (isClosed) {
      return;
    }
    LOG.info("Restarting with the {} shards of the cluster", adopted.getShardCount());
    try {
      resources.close();
      ShardCountAdoption.saveTopology(fileConfig, adopted);
      startSubsystems();
    } catch (IOException | RuntimeException | Error e) {
      failure.complete(e);
    }
  }

  private synchronized void startSubsystems() throws IOException {
    HeadstartConfig config = ShardCountAdoption.applyShardCount(fileConfig);
    HttpRouter router = new HttpRouter();
    ThreadFailureMonitor failures = resources.add(ThreadFailureMonitor.install(System::nanoTime));
    PeerRpc rpc = resources.add(new PeerRpc(config, address));
    PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    Map<String, BooleanSupplier> readinessChecks = new HashMap<>();

    BrokerContext context = new BrokerContext(config, rpc, meters);
    ClusterService replication = resources.add(new ClusterService(config, rpc, meters));
    DispatchService dispatcher =
        resources.add(DispatchService.start(context, replication::getBrokers));
    ShardRouter shards =
        resources.add(ShardRouter.start(context, replication, replication, dispatcher));
    ControlService control =
        resources.add(
            ControlService.start(
                context,
                replication,
                () -> replication.getView().describeLayout(),
                shards,
                shards.getClock(),
                dispatcher,
                router));
    resources.add(replication); // State machines close before the services that they call.
    dispatcher.getFunctionCalls().ifPresent(control::connectFunctions);
    IngressRoutes.registerRoutes(router, config, shards, control.getIngressGate(), meters);
    OutputRoutes.registerRoutes(router, config.limits(), shards, meters)
        .addCorrectionsRoute(router, shards.getCorrections());
    MatchRoutes.registerRoutes(router, config, shards, shards.getSeries(), meters);
    HistoryRoutes.registerRoutes(router, shards.getHistory(), control::getStatus);
    ClusterRoutes.registerRoutes(router, replication.getAdmin(), config.security().isEnabled());
    new UpgradeRoutes(rpc, replication, control::listAgentReports).registerRoutes(router);
    TimelineRoute.registerRoute(router, () -> replication.getView().findTopology());
    ClockRoute.registerRoute(router, shards.getClock());
    BackupService backups =
        resources.add(new BackupService(context, replication, shards, control, router));
    control.addReadinessSource(
        resources.add(AbandonedReplicaMonitor.start(context, shards))::listReasons);
    control.addReadinessSource(() -> LanePlanner.listReasons(replication.getView()));
    resources.add(MetricsRoute.start(router, meters, control::getStatus));
    readinessChecks.put("replicas", replication::isReady);
    readinessChecks.put("workers", control::canScore);
    readinessChecks.put("tenants", control::hasCurrentTenants);
    readinessChecks.put("warm-up", resources.add(WarmUp.start(config.node().warmUp()))::isFinished);

    readinessChecks.put(
        "connections",
        new StartUpCheck(
            () -> replication.isReady() && replication.getView().reachesAllNodes(),
            System::nanoTime));
    AtomicBoolean isStopping = new AtomicBoolean();
    readinessChecks.put("restart", () -> !isStopping.get());

    BrokerSampler sampler = replication.getSampler();
    sampler.setShardStatisticsSource(() -> shards.measureLedShards(address.id()));
    IntSupplier workerCount = () -> dispatcher.getStatistics().countResponsiveWorkers();
    sampler.setReachableCountSource(GroupId.Kind.SHARD, workerCount);
    sampler.setReachableCountSource(GroupId.Kind.LANE, workerCount);
    sampler.setReachableCountSource(GroupId.Kind.CONTROL, control::countReachableAgents);
    sampler.setBurstSignal(control::isBurstExpected);
    sampler.setHighestEpochSource(control::getHighestEpoch);
    sampler.setLeadershipVeto(failures::findRecentFailure);
    rpc.listen();
    var unused =
        replication.getFailure().acceptEither(failures.getFatalFailure(), failure::complete);
    replication.start(shards.getClock());
    HealthRoutes.registerRoutes(router, readinessChecks);
    DashboardRoutes.registerRoutes(router);
    resources.add(control::saveHistory);
    HttpServer server = resources.add(HttpServer.start(config, address.port(), router, meters));
    backups.attachServer(server);
    resources.add(new GracefulStop(replication, shards.getChunkScorer(), server, isStopping));
    routes = router.getRoutes();
    var unusedRestart =
        replication
            .getAdoptedTopology()
            .thenAcceptAsync(
                this::adoptShardCount,
                task -> new DefaultThreadFactory("restart").newThread(task).start());
  }

  private static void checkBindHost(HeadstartConfig config) {
    String bindHost = config.node().bindHost();
    InetSocketAddress address = new InetSocketAddress(bindHost, 0);
    if (address.isUnresolved()) {
      throw new InvalidInputException(
          "node.bind_host '" + bindHost + "' does not resolve to an address");
    }
    if (!address.getAddress().isLoopbackAddress()
        && !config.security().isEnabled()
        && !config.security().trustedNetwork()) {
      throw new InvalidInputException(
          "refusing to listen on "
              + bindHost
              + " without TLS and tokens: run 'headstart credentials' and set"
              + " security.credentials_directory, or set security.trusted_network to true");
    }
  }
}
