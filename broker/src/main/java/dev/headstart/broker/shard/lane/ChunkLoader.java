package dev.headstart.broker.shard.lane;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.headstart.broker.shard.ChunkSource;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.core.Failures;
import dev.headstart.core.membership.LaneStatus;
import dev.headstart.core.record.ChunkReference;
import dev.headstart.replication.GroupId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Fetches frames from the replicas of their lanes. A reference has its frame's checksum, so any
 * replica may answer, however far it lags. Thread-safe; no method blocks.
 */
final class ChunkLoader implements ChunkSource {
  static final long HEDGE_DELAY_NS = MILLISECONDS.toNanos(200);

  private static final long RETRY_DELAY_NS = MILLISECONDS.toNanos(25);

  private final LaneNetwork network;
  private final SlowBrokers slowBrokers;
  private final LaneMeters meters;
  private final long timeoutNs;

  ChunkLoader(LaneNetwork network, SlowBrokers slowBrokers, LaneMeters meters, Duration timeout) {
    this.network = network;
    this.slowBrokers = slowBrokers;
    this.meters = meters;
    timeoutNs = timeout.toNanos();
  }

  @Override
  public CompletableFuture<Optional<byte[]>> loadChunk(ChunkReference reference) {
    return loadChunks(List.of(reference)).thenApply(frames -> frames.get(0));
  }

  /** Like {@link #loadChunk}, for references to one lane. */
  CompletableFuture<List<Optional<byte[]>>> loadChunks(List<ChunkReference> references) {
    Fetch fetch = new Fetch(new LaneMethods.FetchRequest(references));
    fetch.tryNextHolder();
    return fetch.result;
  }

  @Override
  public List<Integer> listHolderIds(ChunkReference reference) {
    return sortHolders(reference, reference.writerId(), /* prefersOwnZone= */ false);
  }

  private List<Integer> sortHolders(
      ChunkReference reference, int preferredId, boolean prefersOwnZone) {
    List<Integer> holderIds = new ArrayList<>(network.getReplicaIds(reference.lane()));
    // The ranks can change at any time, and a sort needs fixed ones.
    Map<Integer, Integer> ranks = new HashMap<>();
    for (int id : holderIds) {
      ranks.put(
          id,
          (network.isReachable(id) ? 0 : 16)
              + (slowBrokers.isSlow(id) ? 8 : 0)
              + (id == preferredId ? 0 : 4)
              + (prefersOwnZone && !network.sharesZone(id) ? 2 : 0)
              + (id == reference.writerId() ? 0 : 1));
    }
    holderIds.sort(Comparator.comparingInt(id -> ranks.getOrDefault(id, 0)));
    return holderIds;
  }

  /** Asks the holders in rounds: the next after a miss, and in parallel after a delay. */
  private final class Fetch {
    final CompletableFuture<List<Optional<byte[]>>> result = new CompletableFuture<>();

    private final long deadlineNs = network.getTimeNs() + timeoutNs;
    private final LaneMethods.FetchRequest request;
    private final Set<Integer> askedIds = new HashSet<>();
    private final Set<Integer> pendingIds = new HashSet<>();
    private boolean isRetryScheduled;
    private volatile String lastFailure = "no replica has answered";

    Fetch(LaneMethods.FetchRequest request) {
      this.request = request;
    }

    void tryNextHolder() {
      if (result.isDone()) {
        return;
      }
      if (network.getDirectory().getStatuses().get(request.getLane()) == LaneStatus.RETIRED) {
        result.complete(Collections.nCopies(request.references().size(), Optional.empty()));
      } else if (network.getTimeNs() - deadlineNs >= 0) {
        result.completeExceptionally(
            new ShardUnavailableException(
                GroupId.ofLane(request.getLane()) + " is unavailable: " + lastFailure));
      } else {
        claimHolder().ifPresent(this::callHolder);
      }
    }

    /** Schedules the next round if this one has asked every holder. */
    private synchronized Optional<Integer> claimHolder() {
      for (int id :
          sortHolders(
              request.references().get(0), network.getSelfId(), /* prefersOwnZone= */ true)) {
        if (!pendingIds.contains(id) && askedIds.add(id)) {
          pendingIds.add(id);
          return Optional.of(id);
        }
      }
      if (!isRetryScheduled) {
        isRetryScheduled = true;
        network.schedule(RETRY_DELAY_NS, this::startRound);
      }
      return Optional.empty();
    }

    private void startRound() {
      synchronized (this) {
        isRetryScheduled = false;
        askedIds.clear();
      }
      tryNextHolder();
    }

    private void callHolder(int holderId) {
      CompletableFuture<LaneMethods.FetchResponse> call = network.fetchFrames(holderId, request);
      if (!call.isDone()) {
        network.schedule(
            HEDGE_DELAY_NS,
            () -> {
              if (!call.isDone() && !result.isDone()) {
                slowBrokers.recordSlowCall(holderId);
                meters.hedgedFetches().increment();
                tryNextHolder();
              }
            });
      }
      var unused =
          call.whenComplete(
              (response, failure) -> {
                if (failure == null && isUsable(response)) {
                  countFetchedBytes(holderId, response);
                  result.complete(response.frames());
                  return;
                }
                lastFailure =
                    "broker "
                        + holderId
                        + (failure == null
                            ? " lacks a chunk"
                            : ": " + Failures.describeFailure(failure));
                synchronized (this) {
                  pendingIds.remove(holderId);
                }
                tryNextHolder();
              });
    }

    private void countFetchedBytes(int holderId, LaneMethods.FetchResponse response) {
      if (holderId != network.getSelfId()) {
        (network.sharesZone(holderId) ? meters.sameZoneBytes() : meters.crossZoneBytes())
            .increment(
                response.frames().stream()
                    .flatMap(Optional::stream)
                    .mapToInt(frame -> frame.length)
                    .sum());
      }
    }

    private boolean isUsable(LaneMethods.FetchResponse response) {
      for (int index = 0; index < request.references().size(); index++) {
        if (!response
            .frames()
            .get(index)
            .map(request.references().get(index)::matchesFrame)
            .orElse(response.isFinal())) {
          return false;
        }
      }
      return true;
    }
  }
}
