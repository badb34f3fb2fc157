package dev.headstart.broker.backup;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.headstart.broker.BrokerContext;
import dev.headstart.broker.cluster.ClusterService;
import dev.headstart.broker.control.ControlService;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.broker.http.HttpServer;
import dev.headstart.broker.shard.routing.ShardRouter;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;

/** One broker's part in backups and restores. journal/online-backup.md has the reasons. */
public final class BackupService implements AutoCloseable {
  private static final int DISK_THREAD_COUNT = 4;
  private static final int MAX_QUEUED_TASKS = 64;

  private final ExecutorService diskExecutor =
      new ThreadPoolExecutor(
          DISK_THREAD_COUNT,
          DISK_THREAD_COUNT,
          0,
          SECONDS,
          new LinkedBlockingQueue<>(MAX_QUEUED_TASKS),
          new DefaultThreadFactory("backup-disk", true));
  private final RestoreGate gate;

  /** Registers the routes, and the handlers of the other brokers' calls. */
  public BackupService(
      BrokerContext context,
      ClusterService cluster,
      ShardRouter shards,
      ControlService control,
      HttpRouter router) {
    gate = new RestoreGate(() -> cluster.getView().getRestore());
    router.setGate(gate::checkRoute);
    control.addReadinessSource(gate::listReasons);
    new BackupHandlers(
            cluster,
            gate,
            () -> shards.measureLedShards(context.address().id()),
            shards::listNeededLanes,
            diskExecutor)
        .registerHandlers(context.rpc());
    BackupCalls calls = new BackupCalls(context.rpc(), cluster);
    BackupRoutes routes = new BackupRoutes(router, calls);
    routes.registerBackupRoutes(new CutCoordinator(calls, shards.getClock()));
    routes.registerRestoreRoutes(
        new RestoreCoordinator(
            calls, context.config(), control::restoreSettings, shards::commitGap),
        context.config().limits());
  }

  /** A restore closes the connections of {@code server}. */
  public void attachServer(HttpServer server) {
    gate.setServer(server);
  }

  @Override
  public void close() {
    diskExecutor.shutdown();
  }
}
