package dev.headstart.broker.control;

import dev.headstart.broker.control.state.ControlEntry;
import dev.headstart.broker.shard.RetentionOverride;
import dev.headstart.broker.shard.SettingVersion;
import dev.headstart.core.Json;
import dev.headstart.core.net.MessageType;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.Replication;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to the leader of the control group from any broker. Thread-safe.
 *
 * <p>A request is repeated when it fails and when the leader changes, because a frozen leader
 * neither answers nor fails. After {@link #REQUEST_TIMEOUT} its outcome is unknown.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The next poll sees the outcome of each attempt.
final class ControlClient {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final long POLL_INTERVAL_MS = 25;
  private static final int NO_LEADER = -1;

  private record Attempt(int leaderId, CompletableFuture<byte[]> response) {}

  private final Replication replication;
  private final PeerConnections peers;
  private final ScheduledExecutorService scheduler;

  ControlClient(
      Replication replication, PeerConnections peers, ScheduledExecutorService scheduler) {
    this.replication = replication;
    this.peers = peers;
    this.scheduler = scheduler;
  }

  static long createRequestId() {
    return ThreadLocalRandom.current().nextLong();
  }

  /** Completes once {@code request} is on the disks of two replicas. */
  CompletableFuture<?> appendRequest(ControlEntry.Request request) {
    return appendVersioned(request, ControlView::nextVersion);
  }

  /** Appends {@code retention} with its own version. */
  CompletableFuture<?> appendRetention(RetentionOverride retention) {
    return appendVersioned(
        new ControlEntry.SetRetention(createRequestId(), retention.retentionMs()),
        view -> retention.version());
  }

  /** Reads the settings and the last {@code decisionCount} decisions. */
  CompletableFuture<ControlView> readView(int decisionCount) {
    return callLeader(ControlMessages.READ, Json.encode(decisionCount))
        .thenApply(json -> Json.decode(json, ControlView.class));
  }

  private CompletableFuture<?> appendVersioned(
      ControlEntry.Request request, Function<ControlView, SettingVersion> version) {
    return readView(0)
        .thenCompose(
            view ->
                callLeader(
                    ControlMessages.APPEND,
                    Json.encode(
                        new ControlEntry.VersionedRequest(
                            version.apply(view), view.requestCount(), request))));
  }

  private CompletableFuture<byte[]> callLeader(MessageType type, byte[] payload) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    pollLeader(
        leaderId -> peers.sendRequest(leaderId, type, payload, REQUEST_TIMEOUT),
        null,
        result,
        IntervalTimer.getNowMs() + REQUEST_TIMEOUT.toMillis());
    return result;
  }

  private void pollLeader(
      IntFunction<CompletableFuture<byte[]>> sender,
      @Nullable Attempt previous,
      CompletableFuture<byte[]> result,
      long deadlineMs) {
    if (result.isDone()) {
      return;
    }
    if (IntervalTimer.getNowMs() >= deadlineMs) {
      result.completeExceptionally(
          new TimeoutException(
              "no controller answered within " + REQUEST_TIMEOUT.toSeconds() + " s"));
      return;
    }
    int leaderId = replication.getLeaderId(GroupId.CONTROL).orElse(NO_LEADER);
    Attempt attempt;
    if (previous != null
        && previous.leaderId() == leaderId
        && !previous.response().isCompletedExceptionally()) {
      attempt = previous;
    } else {
      attempt = new Attempt(leaderId, sender.apply(leaderId));
      attempt.response().thenAccept(result::complete);
    }
    scheduler.schedule(
        () -> pollLeader(sender, attempt, result, deadlineMs),
        POLL_INTERVAL_MS,
        TimeUnit.MILLISECONDS);
  }
}
