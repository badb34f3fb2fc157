package dev.headstart.autoscaler.forecast;

import dev.headstart.autoscaler.signal.TrafficSampler;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Selects the matches that an event alerts. Bounded; not thread-safe.
 *
 * <p>An event of a match without traffic belongs either to another match of a league-wide feed, or
 * to a live match whose messages use another id. So it alerts the live matches that the feed has
 * never named, until the feed has named far more silent matches than those can explain.
 */
final class EventRouter {
  private static final int MAX_SILENT_IDS_PER_MATCH = 4;

  private final Set<String> namedMatches = new HashSet<>();
  private final Set<String> silentMatches = new HashSet<>();

  /** Records that the feed has named {@code match}. */
  void recordName(String match, Set<String> trackedMatches) {
    if (namedMatches.size() >= TrafficSampler.MAX_MATCH_COUNT * MAX_SILENT_IDS_PER_MATCH) {
      namedMatches.retainAll(trackedMatches);
    }
    namedMatches.add(match);
  }

  /** Returns those of {@code liveMatches} to which an event of {@code silentMatch} may belong. */
  List<String> selectTargets(String silentMatch, boolean isWarning, List<String> liveMatches) {
    List<String> targets =
        liveMatches.stream().filter(match -> !namedMatches.contains(match)).toList();
    int maxSilentCount = MAX_SILENT_IDS_PER_MATCH * targets.size();
    if (isWarning && silentMatches.size() <= maxSilentCount) {
      silentMatches.add(silentMatch);
    }
    return silentMatches.size() > maxSilentCount ? List.of() : targets;
  }

  /** A burst in a match that the feed never named suggests that the ids differ after all. */
  void recordBurst(String match) {
    if (!namedMatches.contains(match)) {
      silentMatches.clear();
    }
  }
}
