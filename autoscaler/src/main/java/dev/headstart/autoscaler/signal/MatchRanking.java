package dev.headstart.autoscaler.signal;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Selects the matches with the most recent messages. A selected match is replaced only by one with
 * twice its count, because each replacement discards a text baseline. Bounded; not thread-safe.
 */
final class MatchRanking {
  static final int MAX_CANDIDATE_COUNT = 1024;
  private static final double WINDOW_MS = 10_000;
  private static final double REPLACEMENT_RATIO = 2;
  private static final double MIN_MESSAGE_COUNT = 0.1;

  private final Map<String, Double> messageCounts = new LinkedHashMap<>();
  private Set<String> selectedMatches = Set.of();

  /** Adds an interval of {@code durationMs}, and returns the selected matches. */
  Set<String> selectLargest(Map<String, TextReservoir> reservoirs, long durationMs) {
    double decay = Math.exp(-durationMs / WINDOW_MS);
    messageCounts.replaceAll((match, count) -> count * decay);
    messageCounts.values().removeIf(count -> count < MIN_MESSAGE_COUNT);
    reservoirs.forEach(
        (match, reservoir) -> messageCounts.merge(match, reservoir.getMessageCount(), Double::sum));
    if (messageCounts.keySet().equals(selectedMatches)) {
      return selectedMatches;
    }
    List<String> ranked =
        messageCounts.entrySet().stream()
            .sorted(Comparator.comparingDouble(this::computeScore).reversed())
            .limit(MAX_CANDIDATE_COUNT)
            .map(Map.Entry::getKey)
            .toList();
    messageCounts.keySet().retainAll(Set.copyOf(ranked));
    selectedMatches =
        Set.copyOf(ranked.subList(0, Math.min(ranked.size(), TrafficSampler.MAX_MATCH_COUNT)));
    return selectedMatches;
  }

  boolean isSelected(String match) {
    return selectedMatches.contains(match);
  }

  private double computeScore(Map.Entry<String, Double> entry) {
    return entry.getValue() * (isSelected(entry.getKey()) ? REPLACEMENT_RATIO : 1);
  }
}
