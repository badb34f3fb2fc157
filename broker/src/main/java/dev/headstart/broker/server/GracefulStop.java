package dev.headstart.broker.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.headstart.broker.cluster.ClusterService;
import dev.headstart.broker.http.HttpServer;
import dev.headstart.broker.shard.scoring.ChunkScorer;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Moves a broker's leaderships, scoring and clients to the other brokers, before any subsystem
 * closes. See journal/rolling-upgrades.md.
 */
final class GracefulStop implements AutoCloseable {
  /** The Java client reads {@code /readyz} every 500 ms. */
  private static final long READINESS_NOTICE_NS = MILLISECONDS.toNanos(1000);

  /** Lets the request of a connection that has just been accepted arrive. */
  private static final long ACCEPT_DELAY_NS = MILLISECONDS.toNanos(100);

  /** Reached only by a slow upload, or if the cluster is unavailable. It includes the handover. */
  private static final long TIMEOUT_NS = SECONDS.toNanos(3);

  private static final long CHECK_INTERVAL_NS = MILLISECONDS.toNanos(10);

  private final ClusterService cluster;
  private final ChunkScorer scorer;
  private final HttpServer server;
  private final AtomicBoolean isStopping;

  /** {@code isStopping} must fail the readiness check once it is set. */
  GracefulStop(
      ClusterService cluster, ChunkScorer scorer, HttpServer server, AtomicBoolean isStopping) {
    this.cluster = cluster;
    this.scorer = scorer;
    this.server = server;
    this.isStopping = isStopping;
  }

  /** Blocks. Streams stay open, and their consumers resume elsewhere when the server closes. */
  @Override
  public void close() {
    long startNs = System.nanoTime();
    boolean hadClients = server.hasConnections();
    isStopping.set(true);
    server.disableKeepAlive();
    scorer.declineNewChunks();
    cluster.handOverLeadership();

    waitWhile(() -> hadClients, startNs + READINESS_NOTICE_NS);
    server.closeListener();
    waitWhile(server::hasConnections, System.nanoTime() + ACCEPT_DELAY_NS);
    waitWhile(() -> server.isAnswering() || scorer.isScoring(), startNs + TIMEOUT_NS);
  }

  private static void waitWhile(BooleanSupplier condition, long deadlineNs) {
    while (System.nanoTime() - deadlineNs < 0 && condition.getAsBoolean()) {
      LockSupport.parkNanos(CHECK_INTERVAL_NS);
    }
  }
}
