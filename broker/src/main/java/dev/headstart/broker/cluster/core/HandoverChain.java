package dev.headstart.broker.cluster.core;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds the shortest chain of hand-overs from a broker to one with at least two leaderships fewer.
 * Its moves run from the last to the first, so each shortens the chain and none raises the highest
 * count. Pure.
 */
final class HandoverChain {
  private HandoverChain() {}

  /** {@code leaderCounts} is by broker id. The brokers with the highest count come first. */
  static Optional<Move> findLastMove(List<Move> handovers, Map<Integer, Long> leaderCounts) {
    return leaderCounts.values().stream()
        .distinct()
        .sorted(Comparator.reverseOrder())
        .flatMap(count -> searchFromCount(count, handovers, leaderCounts).stream())
        .findFirst();
  }

  private static Optional<Move> searchFromCount(
      long sourceCount, List<Move> handovers, Map<Integer, Long> leaderCounts) {
    Map<Integer, Long> sources = new TreeMap<>(leaderCounts);
    sources.values().removeIf(count -> count != sourceCount);
    Queue<Integer> queuedIds = new ArrayDeque<>(sources.keySet());
    Set<Integer> visitedIds = new HashSet<>(queuedIds);
    while (!queuedIds.isEmpty()) {
      int fromId = queuedIds.remove();
      for (Move move : handovers.stream().filter(next -> next.fromId() == fromId).toList()) {
        long count = leaderCounts.getOrDefault(move.toId(), 0L);
        if (count < sourceCount - 1) {
          return Optional.of(move);
        } else if (count == sourceCount - 1 && visitedIds.add(move.toId())) {
          queuedIds.add(move.toId());
        }
      }
    }
    return Optional.empty();
  }
}
