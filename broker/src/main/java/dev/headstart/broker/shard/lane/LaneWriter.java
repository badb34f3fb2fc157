package dev.headstart.broker.shard.lane;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.headstart.broker.shard.LaneBounds;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.core.membership.LaneStatus;
import dev.headstart.core.message.ZstdBlocks;
import dev.headstart.core.record.ChunkReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Stores a command's chunks in a lane, and then sends the command with references to its shard. A
 * frame has no effect until a shard accepts its reference, so storing one twice is harmless.
 * Thread-safe; no method blocks.
 */
public final class LaneWriter {
  static final long HEDGE_DELAY_NS = MILLISECONDS.toNanos(300);

  /** When all lanes are overloaded, further copies would only add to their load. */
  private static final int MAX_CONCURRENT_STORES = 3;

  private static final int MAX_REFUSALS = 3;

  private record Target(int lane, int leaderId) {}

  private record Stored(Target target, long firstPosition) {}

  private final LaneNetwork network;
  private final ReferringShards shards;
  private final SlowBrokers slowBrokers;
  private final LaneMeters meters;
  private final long timeoutNs;
  private final Random random;

  /** The highest floor that has refused a reference of this broker, by lane. */
  private final Map<Integer, Long> floorsByLane = new ConcurrentHashMap<>();

  private volatile OptionalLong floorsServingVersion = OptionalLong.empty();

  LaneWriter(
      LaneNetwork network,
      ReferringShards shards,
      SlowBrokers slowBrokers,
      LaneMeters meters,
      Duration timeout,
      Random random) {
    this.network = network;
    this.shards = shards;
    this.slowBrokers = slowBrokers;
    this.meters = meters;
    this.random = random;
    timeoutNs = timeout.toNanos();
  }

  public boolean hasActiveLane() {
    return network.getDirectory().getStatuses().containsValue(LaneStatus.ACTIVE);
  }

  /**
   * Passes {@code command} to {@code send}, with references unless no lane takes its chunks. The
   * outcome is never {@code BELOW_FLOOR}.
   */
  public CompletableFuture<Registration> appendChunks(
      int shard,
      ShardCommand.ChunkCarrier command,
      Function<ShardCommand, CompletableFuture<Registration>> send) {
    if (command.chunks().isEmpty() || !hasActiveLane()) {
      return send.apply(command);
    }
    OptionalLong servingVersion = network.getDirectory().findServingVersion();
    if (!servingVersion.equals(floorsServingVersion)) {
      floorsByLane.clear();
      floorsServingVersion = servingVersion;
    }
    return new Append(shard, command, send).storeAndSend(0);
  }

  /** Prefers a lane that this broker leads, which saves a hop, unless this broker is slow. */
  private Optional<Target> chooseTarget(Set<Integer> excludedLanes, boolean acceptsSlowLeader) {
    List<Target> best = new ArrayList<>();
    int bestRank = acceptsSlowLeader ? 3 : 1;
    for (Map.Entry<Integer, LaneStatus> entry : network.getDirectory().getStatuses().entrySet()) {
      int lane = entry.getKey();
      if (entry.getValue() != LaneStatus.ACTIVE
          || excludedLanes.contains(lane)
          || getFloor(lane) == LaneBounds.CLOSED) {
        continue;
      }
      Integer leaderId = network.findLeaderId(lane).orElse(null);
      if (leaderId != null) {
        int rank =
            (slowBrokers.isSlow(leaderId) ? 2 : 0) + (leaderId == network.getSelfId() ? 0 : 1);
        if (rank < bestRank) {
          best.clear();
          bestRank = rank;
        }
        // A broker that leads several lanes must not get several shares.
        if (rank == bestRank && best.stream().noneMatch(other -> other.leaderId() == leaderId)) {
          best.add(new Target(lane, leaderId));
        }
      }
    }
    return best.isEmpty() ? Optional.empty() : Optional.of(best.get(random.nextInt(best.size())));
  }

  private long getFloor(int lane) {
    return floorsByLane.getOrDefault(lane, 0L);
  }

  /** One command, through the refusals of its references. */
  private final class Append {
    private final int shard;
    private final ShardCommand.ChunkCarrier command;
    private final Function<ShardCommand, CompletableFuture<Registration>> send;
    private final List<byte[]> frames = new ArrayList<>();

    Append(
        int shard,
        ShardCommand.ChunkCarrier command,
        Function<ShardCommand, CompletableFuture<Registration>> send) {
      this.shard = shard;
      this.command = command;
      this.send = send;
      for (ShardBlock.Chunk chunk : command.chunks()) {
        byte[] bytes = chunk.compressedMessages();
        int frameBytes = ZstdBlocks.measureFrameBytes(bytes);
        if (frameBytes == bytes.length) {
          throw new IllegalArgumentException("a chunk for shard " + shard + " has no keys");
        }
        frames.add(Arrays.copyOf(bytes, frameBytes));
      }
    }

    CompletableFuture<Registration> storeAndSend(int refusalCount) {
      CompletableFuture<Optional<Stored>> store =
          refusalCount < MAX_REFUSALS
              ? new Store(frames).start()
              : completedFuture(Optional.empty());
      return store.thenCompose(
          stored -> {
            if (stored.isPresent()) {
              return sendReferences(stored.get(), refusalCount);
            }
            meters.inlineAppends().increment();
            return send.apply(command);
          });
    }

    private CompletableFuture<Registration> sendReferences(Stored stored, int refusalCount) {
      int lane = stored.target().lane();
      List<ShardBlock.Chunk> references = new ArrayList<>();
      for (int index = 0; index < frames.size(); index++) {
        ShardBlock.Chunk chunk = command.chunks().get(index);
        ChunkReference reference =
            ChunkReference.describeFrame(
                lane,
                stored.firstPosition() + index,
                stored.target().leaderId(),
                frames.get(index));
        references.add(
            new ShardBlock.Chunk(
                chunk.messageCount(), reference.replaceFrame(chunk.compressedMessages())));
      }
      return send.apply(command.withChunks(references))
          .thenCompose(
              result ->
                  result.outcome() != Registration.Outcome.BELOW_FLOOR
                      ? completedFuture(result)
                      : shards
                          .raiseFloor(shard, new ShardCommand.RaiseFloor(lane, 0))
                          .thenAccept(bounds -> floorsByLane.merge(lane, bounds.floor(), Math::max))
                          .thenCompose(unused -> storeAndSend(refusalCount + 1)));
    }
  }

  /** Tries each lane at most once: the next after a failure, and in parallel after a delay. */
  private final class Store {
    private final CompletableFuture<Optional<Stored>> result = new CompletableFuture<>();
    private final long deadlineNs = network.getTimeNs() + timeoutNs;
    private final Set<Integer> triedLanes = new HashSet<>();
    private final List<byte[]> frames;
    private int pendingCount;

    Store(List<byte[]> frames) {
      this.frames = frames;
    }

    /** The result is empty if every lane has refused in time. */
    CompletableFuture<Optional<Stored>> start() {
      tryNextLane();
      return result;
    }

    private void tryNextLane() {
      if (network.getTimeNs() - deadlineNs >= 0) {
        result.completeExceptionally(
            new ShardUnavailableException("no lane has stored the batch in time"));
        return;
      }
      Optional<Target> target;
      boolean isHedge;
      synchronized (this) {
        isHedge = pendingCount > 0;
        target =
            pendingCount < MAX_CONCURRENT_STORES
                ? chooseTarget(triedLanes, !isHedge)
                : Optional.empty();
        if (target.isPresent()) {
          triedLanes.add(target.get().lane());
          pendingCount++;
        }
      }
      if (target.isPresent()) {
        if (isHedge) {
          meters.hedgedStores().increment();
        }
        callLeader(target.get());
      } else if (!isHedge) {
        result.complete(Optional.empty());
      }
    }

    private void callLeader(Target target) {
      long floor = getFloor(target.lane());
      CompletableFuture<Long> call =
          network.storeFrames(
              target.leaderId(),
              new LaneMethods.StoreRequest(
                  target.lane(), floor == LaneBounds.CLOSED ? 0 : floor, frames));
      watchCall(target, call);
      var unused =
          call.whenComplete(
              (position, failure) -> {
                if (failure == null) {
                  result.complete(Optional.of(new Stored(target, position)));
                } else if (!result.isDone()) {
                  synchronized (this) {
                    pendingCount--;
                  }
                  tryNextLane();
                }
              });
    }

    /** Also enforces the deadline, because a call to this broker has no timeout. */
    private void watchCall(Target target, CompletableFuture<Long> call) {
      network.schedule(
          HEDGE_DELAY_NS,
          () -> {
            if (!call.isDone() && !result.isDone()) {
              slowBrokers.recordSlowCall(target.leaderId());
              tryNextLane();
              watchCall(target, call);
            }
          });
    }
  }
}
