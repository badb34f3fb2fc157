package dev.headstart.autoscaler.signal;

import dev.headstart.core.config.Tenants;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Selects the matches with the most recent messages. A selected match is replaced only by one with
 * twice its count, because each replacement discards a text baseline. Bounded. Only {@link
 * #isSelected} is thread-safe.
 */
final class MatchRanking {
  static final int MAX_CANDIDATE_COUNT = 4 * TrafficSampler.MAX_MATCH_COUNT;
  private static final double WINDOW_MS = 10_000;
  private static final double REPLACEMENT_RATIO = 2;
  private static final double MIN_MESSAGE_COUNT = 0.1;

  private final Map<String, Double> messageCounts = new LinkedHashMap<>();
  private volatile Set<String> selectedMatches = Set.of();

  /** Adds an interval of {@code durationMs}, and returns the selected matches, largest first. */
  List<String> selectLargest(
      Map<String, TextReservoir> reservoirs, Tenants tenants, long durationMs) {
    double decay = Math.exp(-durationMs / WINDOW_MS);
    messageCounts.replaceAll((match, count) -> count * decay);
    messageCounts.values().removeIf(count -> count < MIN_MESSAGE_COUNT);
    reservoirs.forEach(
        (match, reservoir) -> messageCounts.merge(match, reservoir.getMessageCount(), Double::sum));
    List<String> ranked =
        messageCounts.entrySet().stream()
            .map(entry -> Map.entry(entry.getKey(), computeScore(entry)))
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .map(Map.Entry::getKey)
            .toList();
    ranked = interleaveTenants(ranked, tenants).stream().limit(MAX_CANDIDATE_COUNT).toList();
    if (ranked.size() < messageCounts.size()) {
      messageCounts.keySet().retainAll(new HashSet<>(ranked));
    }
    List<String> selected =
        ranked.subList(0, Math.min(ranked.size(), TrafficSampler.MAX_MATCH_COUNT));
    selectedMatches = new HashSet<>(selected);
    return selected;
  }

  /** Returns the recent messages per second of {@code match}. */
  double getRate(String match) {
    return messageCounts.getOrDefault(match, 0.0) * 1000 / WINDOW_MS;
  }

  /**
   * Divides each score by its rank within its tenant, so that one tenant's matches displace few
   * others.
   */
  private List<String> interleaveTenants(List<String> ranked, Tenants tenants) {
    if (tenants.isEmpty() || ranked.size() <= TrafficSampler.MAX_LARGE_MATCH_COUNT) {
      return ranked;
    }
    int[] ranks = new int[tenants.listTenants().size()];
    Map<String, Double> scores = new HashMap<>();
    for (String match : ranked) {
      double score = computeScore(Map.entry(match, messageCounts.getOrDefault(match, 0.0)));
      scores.put(match, score / ++ranks[tenants.getOwner(match).index()]);
    }
    return ranked.stream()
        .sorted(Comparator.comparingDouble(match -> -scores.getOrDefault(match, 0.0)))
        .toList();
  }

  boolean isSelected(String match) {
    return selectedMatches.contains(match);
  }

  private double computeScore(Map.Entry<String, Double> entry) {
    return entry.getValue() * (isSelected(entry.getKey()) ? REPLACEMENT_RATIO : 1);
  }
}
