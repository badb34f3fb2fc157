package dev.headstart.broker.membership;

import dev.headstart.replication.GroupId;
import dev.headstart.replication.ratis.RaftNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out moves of the groups that this broker leads, one per group at a time. Thread-safe. */
final class MoveExecutor {
  private static final Logger LOG = LoggerFactory.getLogger(MoveExecutor.class);

  /** Lets every broker's reports show the last move before the next is planned. */
  private static final Duration DELAY_AFTER_SUCCESS = Duration.ofMillis(300);

  /** A failed transfer pauses the group, so it is not repeated at once. */
  private static final Duration DELAY_AFTER_FAILURE = Duration.ofSeconds(5);

  private final LocalReplicas replicas;
  private final Map<GroupId, Move> runningMoves = new ConcurrentHashMap<>();
  private volatile long idleAtNs = System.nanoTime();

  MoveExecutor(LocalReplicas replicas) {
    this.replicas = replicas;
  }

  boolean isIdle() {
    return runningMoves.isEmpty() && System.nanoTime() - idleAtNs >= 0;
  }

  /** Returns the broker that is being added to {@code group}. Reporting it starts its replica. */
  @Nullable Integer getIncomingId(GroupId group) {
    Move move = runningMoves.get(group);
    return move != null && move.kind() == Move.Kind.REPLICA ? Integer.valueOf(move.toId()) : null;
  }

  /** Fails at once if this broker does not lead the group, or is already moving it. */
  CompletableFuture<Void> startMove(Move move) {
    RaftNode node =
        replicas.getNodes().stream()
            .filter(local -> local.isLeader() && local.getId().toString().equals(move.groupName()))
            .findFirst()
            .orElse(null);
    if (node == null || runningMoves.putIfAbsent(node.getId(), move) != null) {
      return CompletableFuture.failedFuture(
          new IOException(move.groupName() + " is already moving or has changed its leader"));
    }
    String description =
        "the %s of %s from broker %d to broker %d"
            .formatted(
                move.kind().name().toLowerCase(Locale.ROOT),
                move.groupName(),
                move.fromId(),
                move.toId());
    LOG.info("Moving {}: {}", description, move.reason());
    CompletableFuture<Void> result =
        move.kind() == Move.Kind.LEADERSHIP
            ? node.getLeaderOperations().transferTo(move.toId())
            : replaceMember(node, move);
    return result.whenComplete(
        (ignored, failure) -> {
          if (failure != null) {
            LOG.warn("Cannot move {}: {}", description, failure.getMessage());
          }
          idleAtNs =
              System.nanoTime()
                  + (failure == null ? DELAY_AFTER_SUCCESS : DELAY_AFTER_FAILURE).toNanos();
          runningMoves.remove(node.getId());
        });
  }

  private static CompletableFuture<Void> replaceMember(RaftNode node, Move move) {
    List<Integer> currentIds = node.getCommittedMembers().orElseThrow().brokerIds();
    if (!currentIds.contains(move.fromId()) || currentIds.contains(move.toId())) {
      return CompletableFuture.failedFuture(
          new IOException("the replicas are now on brokers " + currentIds));
    }
    return node.getLeaderOperations()
        .changeMembers(
            currentIds,
            currentIds.stream().map(id -> id == move.fromId() ? move.toId() : id).toList());
  }
}
