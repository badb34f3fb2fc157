package dev.headstart.broker.rpc;

import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.task.EventThread;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.Replication;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Calls the current leader of a group, through elections and lost connections. Thread-safe.
 *
 * <p>Any attempt can take effect at any later time, even after the call has ended. A method must
 * therefore be idempotent, and must not undo a later call (journal/retried-commands.md).
 */
public final class LeaderClient implements AutoCloseable {
  /** Applies while a call is delayed, as during an election. */
  private static final long FAST_CHECK_INTERVAL_MS = 5;

  private static final long SLOW_CHECK_INTERVAL_MS = 75;

  private final PeerRpc rpc;
  private final int brokerId;
  private final Replication replication;
  private final LeaderRetrier retrier;
  private final EventThread thread = new EventThread();

  private LeaderClient(
      PeerRpc rpc, Replication replication, Function<String, Exception> failureFactory) {
    this.rpc = rpc;
    this.replication = replication;
    brokerId = rpc.getAddress().id();
    retrier = new LeaderRetrier(replication::getLeaderId, System::nanoTime, failureFactory);
    retrier.setDelayListener(() -> thread.submit(nowMs -> {}));
  }

  /**
   * Starts a client with its own bound on pending calls. {@code failureFactory} creates the failure
   * of a call whose outcome is unknown.
   */
  public static LeaderClient start(
      PeerRpc rpc, Replication replication, Function<String, Exception> failureFactory) {
    LeaderClient client = new LeaderClient(rpc, replication, failureFactory);
    client.thread.start("leader-client", SLOW_CHECK_INTERVAL_MS, nowMs -> client.checkCalls());
    return client;
  }

  public <Q, R> CompletableFuture<R> call(
      GroupId group, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return retrier.call(group, timeout, leaderId -> rpc.call(leaderId, method, request, timeout));
  }

  @Override
  public void close() {
    thread.close();
    retrier.setRefusalReason("broker " + brokerId + " is shutting down");
    retrier.checkCalls();
  }

  /** A partitioned broker fails its calls at once, so that its clients try another broker. */
  private void checkCalls() {
    List<Integer> peerIds =
        replication.getBrokers().stream()
            .map(BrokerAddress::id)
            .filter(id -> id != brokerId)
            .toList();
    boolean isPartitioned =
        !peerIds.isEmpty() && peerIds.stream().noneMatch(replication::isReachable);
    retrier.setRefusalReason(
        isPartitioned ? "broker " + brokerId + " reaches no other broker" : null);
    thread.setIntervalMs(retrier.checkCalls() ? FAST_CHECK_INTERVAL_MS : SLOW_CHECK_INTERVAL_MS);
  }
}
