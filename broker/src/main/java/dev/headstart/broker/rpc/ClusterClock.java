package dev.headstart.broker.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.net.TrafficClass;
import dev.headstart.core.task.LoopGuard;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The Unix time on which most brokers agree, so that a wrong clock on one of them has no effect.
 * Thread-safe; no method blocks.
 *
 * <p>A call to a peer bounds its clock from both sides, by the times of the request and the
 * response. Each peer votes for the time in its bounds that is nearest to this broker's clock, and
 * the median wins. So the result is exactly the local clock while the clocks agree within a round
 * trip, however slow that is. In a tie, the previous result votes too. A broker that starts takes
 * that from a peer.
 *
 * <p>The time is confirmed once the broker has read two peers, one peer whose time is confirmed, or
 * one peer that agrees with it. A shard cannot undo a step forward, so it waits for that.
 */
public final class ClusterClock implements ClusterTimeSource, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterClock.class);

  /** On the Raft port, so that a broker that can be elected can also read its peers. */
  private static final RpcMethod<Boolean, Reading> GET_TIME =
      RpcMethod.ofJson(130, "get-time", TrafficClass.HEARTBEAT, Boolean.class, Reading.class);

  private static final long POLL_INTERVAL_MS = 250;
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

  /** Two clocks that differ by no more confirm each other. */
  private static final long AGREEMENT_MS = 2000;

  /** The bounds of a peer's Unix time minus the local monotonic time. */
  private record Offset(long minMs, long maxMs) {
    /** Returns the part that {@code previous} also allows, or all if the peer's clock stepped. */
    Offset intersectWith(Offset previous, long driftMs) {
      long newMinMs = Math.max(minMs, previous.minMs - driftMs);
      long newMaxMs = Math.min(maxMs, previous.maxMs + driftMs);
      return newMinMs <= newMaxMs ? new Offset(newMinMs, newMaxMs) : this;
    }

    long clampValue(long valueMs) {
      return Math.max(minMs, Math.min(maxMs, valueMs));
    }
  }

  /** {@code clusterTimeMs} is null until the broker's time is confirmed. */
  record Reading(long localTimeMs, @Nullable Long clusterTimeMs) {}

  private final LongSupplier localTimeMs;
  private final LongSupplier monotonicMs;
  private final Map<Integer, Offset> offsetsByPeer = new HashMap<>();
  private final Map<Integer, Long> readingTimesByPeer = new HashMap<>();
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("cluster-clock", true));
  private long previousOffsetMs = Long.MIN_VALUE;
  private boolean hasLoggedDisagreement;
  private volatile boolean isConfirmed;
  private volatile boolean isOnlyMember;

  ClusterClock(LongSupplier localTimeMs, LongSupplier monotonicMs) {
    this.localTimeMs = localTimeMs;
    this.monotonicMs = monotonicMs;
  }

  public static ClusterClock start(PeerRpc rpc, LongSupplier localTimeMs) {
    ClusterClock clock =
        new ClusterClock(localTimeMs, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    rpc.registerHandler(GET_TIME, (sender, unused) -> completedFuture(clock.getReading()));
    LoopGuard.scheduleRepeating(clock.executor, POLL_INTERVAL_MS, () -> clock.pollPeers(rpc));
    return clock;
  }

  @Override
  public long getAsLong() {
    return getTimeMs();
  }

  @Override
  public boolean isConfirmed() {
    return isConfirmed || isOnlyMember;
  }

  public synchronized long getTimeMs() {
    // In this order, a delay between the two readings gives an earlier time, never a later one.
    long timeMs = localTimeMs.getAsLong();
    long nowMs = monotonicMs.getAsLong();
    long localOffsetMs = timeMs - nowMs;
    if (offsetsByPeer.isEmpty()) {
      return timeMs;
    }
    long[] votes = new long[offsetsByPeer.size() + 1];
    votes[0] = localOffsetMs;
    int index = 1;
    for (Offset offset : offsetsByPeer.values()) {
      votes[index++] = offset.clampValue(localOffsetMs);
    }
    Arrays.sort(votes);
    previousOffsetMs =
        new Offset(votes[(votes.length - 1) / 2], votes[votes.length / 2])
            .clampValue(previousOffsetMs);
    return nowMs + previousOffsetMs;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  synchronized Reading getReading() {
    return new Reading(localTimeMs.getAsLong(), isConfirmed ? Long.valueOf(getTimeMs()) : null);
  }

  /** Records that a peer took {@code reading} after the monotonic time {@code sentMs}. */
  synchronized void recordReading(int brokerId, Reading reading, long sentMs) {
    Long clusterTimeMs = reading.clusterTimeMs();
    long localTime = localTimeMs.getAsLong();
    long nowMs = monotonicMs.getAsLong();
    long localOffsetMs = localTime - nowMs;
    Offset offset = computeOffset(reading.localTimeMs(), sentMs);
    Offset previous = offsetsByPeer.get(brokerId);
    Long previousTimeMs = readingTimesByPeer.put(brokerId, nowMs);
    if (previous != null && previousTimeMs != null) {
      // NTP slews each of the two clocks by at most 0.05%.
      offset = offset.intersectWith(previous, 1 + (nowMs - previousTimeMs) / 1000);
    }
    offsetsByPeer.put(brokerId, offset);
    if (isConfirmed) {
      return;
    }
    if (clusterTimeMs != null) {
      previousOffsetMs = computeOffset(clusterTimeMs, sentMs).clampValue(localOffsetMs);
    }
    long differenceMs = offset.clampValue(localOffsetMs) - localOffsetMs;
    isConfirmed =
        clusterTimeMs != null || offsetsByPeer.size() > 1 || Math.abs(differenceMs) <= AGREEMENT_MS;
    if (!isConfirmed && !hasLoggedDisagreement) {
      hasLoggedDisagreement = true;
      LOG.warn(
          "The clock of broker {} differs from this broker's by {} ms. The shards that this broker"
              + " leads wait until the clocks agree or a third broker runs.",
          brokerId,
          differenceMs);
    }
  }

  private Offset computeOffset(long timeMs, long sentMs) {
    // Both clocks are rounded down to milliseconds.
    return new Offset(timeMs - monotonicMs.getAsLong() - 2, timeMs - sentMs + 2);
  }

  private void pollPeers(PeerRpc rpc) {
    List<Integer> peerIds =
        rpc.getMembership().brokers().stream()
            .map(BrokerAddress::id)
            .filter(id -> id != rpc.getAddress().id())
            .toList();
    isOnlyMember = peerIds.isEmpty();
    synchronized (this) {
      offsetsByPeer.keySet().retainAll(peerIds);
    }
    long sentMs = monotonicMs.getAsLong();
    for (int peerId : peerIds) {
      var unused =
          rpc.call(peerId, GET_TIME, true, POLL_TIMEOUT)
              .thenAccept(timeMs -> recordReading(peerId, timeMs, sentMs));
    }
  }
}
