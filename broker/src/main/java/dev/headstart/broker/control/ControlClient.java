package dev.headstart.broker.control;

import dev.headstart.autoscaler.RuntimeSettings;
import dev.headstart.broker.control.controller.MatchQuery;
import dev.headstart.broker.control.state.ControlEntry;
import dev.headstart.broker.rpc.LeaderClient;
import dev.headstart.broker.rpc.PeerRpc;
import dev.headstart.broker.rpc.RpcMethod;
import dev.headstart.broker.shard.RetentionOverride;
import dev.headstart.broker.shard.SettingVersion;
import dev.headstart.core.control.MatchStatusPage;
import dev.headstart.core.control.TopicList;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.Replication;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/** Calls the leader of the control group from any broker. Thread-safe. */
final class ControlClient implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private final LeaderClient leaders;

  ControlClient(PeerRpc rpc, Replication replication) {
    leaders = LeaderClient.start(rpc, replication, TimeoutException::new);
  }

  static long createRequestId() {
    return ThreadLocalRandom.current().nextLong();
  }

  /** Completes once {@code request} is on the disks of two replicas. */
  CompletableFuture<?> appendRequest(ControlEntry.Request request) {
    return appendVersioned(view -> request, ControlView::nextVersion);
  }

  /** Like {@link #appendRequest}, for a request that depends on the current settings. */
  <R extends ControlEntry.Request> CompletableFuture<R> appendDerivedRequest(
      Function<RuntimeSettings, R> createRequest) {
    return appendVersioned(view -> createRequest.apply(view.settings()), ControlView::nextVersion);
  }

  /** Appends {@code retention} with its own version. */
  CompletableFuture<?> appendRetention(RetentionOverride retention) {
    return appendVersioned(
        view -> new ControlEntry.SetRetention(createRequestId(), retention.retentionMs()),
        view -> retention.version());
  }

  /** Reads the settings and the last {@code decisionCount} decisions. */
  CompletableFuture<ControlView> readView(int decisionCount) {
    return callLeader(ControlMethods.READ_VIEW, decisionCount);
  }

  CompletableFuture<MatchStatusPage> listMatches(MatchQuery query) {
    return callLeader(ControlMethods.LIST_MATCHES, query);
  }

  CompletableFuture<TopicList> listTopics(String match) {
    return callLeader(ControlMethods.LIST_TOPICS, match);
  }

  @Override
  public void close() {
    leaders.close();
  }

  private <R extends ControlEntry.Request> CompletableFuture<R> appendVersioned(
      Function<ControlView, R> createRequest, Function<ControlView, SettingVersion> version) {
    return readView(0)
        .thenCompose(
            view -> {
              R request = createRequest.apply(view);
              return callLeader(
                      ControlMethods.APPEND_REQUEST,
                      new ControlEntry.VersionedRequest(
                          version.apply(view), view.requestCount(), request))
                  .thenApply(committed -> request);
            });
  }

  private <Q, R> CompletableFuture<R> callLeader(RpcMethod<Q, R> method, Q request) {
    return leaders.call(GroupId.CONTROL, method, request, REQUEST_TIMEOUT);
  }
}
