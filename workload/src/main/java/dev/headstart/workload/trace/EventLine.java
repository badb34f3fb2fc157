package dev.headstart.workload.trace;

import dev.headstart.core.message.MatchEvent;
import dev.headstart.core.message.MatchEventType;

/** A match event. */
public record EventLine(long timeMs, String match, String player, MatchEventType event)
    implements TraceLine {
  public MatchEvent toMatchEvent() {
    return new MatchEvent(match, event, player.isEmpty() ? null : player);
  }
}
