package dev.headstart.autoscaler.forecast;

import dev.headstart.autoscaler.signal.TextSignals;
import dev.headstart.autoscaler.signal.TrafficSampler;
import dev.headstart.core.message.MatchEvent;
import dev.headstart.core.message.MatchEventType;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Selects the matches that an event alerts. Bounded; not thread-safe.
 *
 * <p>An event of a match without traffic belongs either to another match of a league-wide feed, or
 * to a live match whose messages use another id. So it alerts the live matches that the feed has
 * never named, until many warnings, for far more ids than those explain, have brought no burst.
 */
final class EventRouter {
  private static final int MAX_SILENT_IDS_PER_MATCH = 4;
  private static final int MAX_NAME_COUNT =
      TrafficSampler.MAX_MATCH_COUNT * MAX_SILENT_IDS_PER_MATCH;
  // If a fifth of a feed's warnings are for live matches, this many miss them all 1% of the time.
  private static final int MAX_UNEXPLAINED_WARNING_COUNT = 20;
  private static final long FEED_IDLE_TIMEOUT_MS = 3_600_000;

  private final Set<String> namedMatches = new HashSet<>();
  private final Set<String> playingMatches = new LinkedHashSet<>();
  private final Set<String> silentMatches = new HashSet<>();
  private long warningCount;
  private long lastWarningMs;

  /** Records that the feed has named the match of {@code event}, and whether it is in play. */
  void recordEvent(MatchEvent event, Set<String> trackedMatches) {
    if (namedMatches.size() >= MAX_NAME_COUNT) {
      namedMatches.retainAll(trackedMatches);
    }
    namedMatches.add(event.match());
    if (event.event().equals(MatchEventType.FULL_TIME.getWireName())) {
      playingMatches.remove(event.match());
    } else if (event.event().equals(MatchEventType.KICKOFF.getWireName())
        || event.event().equals(MatchEventType.SECOND_HALF.getWireName())) {
      playingMatches.remove(event.match());
      if (playingMatches.size() == MAX_NAME_COUNT) {
        playingMatches.remove(playingMatches.iterator().next());
      }
      playingMatches.add(event.match());
    }
  }

  /** Returns whether the feed has announced a half of {@code match}, but not its end. */
  boolean isPlaying(String match) {
    return playingMatches.contains(match);
  }

  /** Returns those of {@code liveMatches} to which an event of {@code silentMatch} may belong. */
  List<String> selectTargets(
      String silentMatch, boolean isWarning, List<String> liveMatches, long nowMs) {
    List<String> targets =
        liveMatches.stream().filter(match -> !namedMatches.contains(match)).toList();
    int maxSilentCount = MAX_SILENT_IDS_PER_MATCH * targets.size();
    if (isWarning && !targets.isEmpty()) {
      if (nowMs - lastWarningMs > FEED_IDLE_TIMEOUT_MS) {
        clearWarnings();
      }
      if (silentMatches.size() <= maxSilentCount) {
        silentMatches.add(silentMatch);
      }
      if (warningCount == 0 || nowMs - lastWarningMs > TextSignals.SAME_INCIDENT_MS) {
        warningCount++;
        lastWarningMs = nowMs;
      }
    }
    return silentMatches.size() > maxSilentCount && warningCount > MAX_UNEXPLAINED_WARNING_COUNT
        ? List.of()
        : targets;
  }

  /** A burst in a match that the feed never named suggests that the ids differ after all. */
  void recordBurst(String match) {
    if (!namedMatches.contains(match)) {
      clearWarnings();
    }
  }

  private void clearWarnings() {
    silentMatches.clear();
    warningCount = 0;
  }
}
