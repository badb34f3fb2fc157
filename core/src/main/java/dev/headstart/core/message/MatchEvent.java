package dev.headstart.core.message;

import org.jspecify.annotations.Nullable;

/** One event of the match feed. Events may be late, missing, duplicated or reversed. */
public record MatchEvent(String match, MatchEventType event, @Nullable String player) {
  public MatchEvent {
    match = Identifiers.normalize(match);
    player = player == null ? null : Identifiers.normalize(player);
  }
}
