package dev.headstart.workload.trace;

import dev.headstart.core.message.MatchEvent;
import dev.headstart.core.message.MatchEventType;
import dev.headstart.report.Report;

/** A match event, whose name is {@code event}. */
public record EventLine(long timeMs, String match, String player, String event)
    implements TraceLine {
  public EventLine {
    event = MatchEvent.normalizeName(event);
  }

  public EventLine(long timeMs, String match, String player, MatchEventType type) {
    this(timeMs, match, player, type.getWireName());
  }

  public Report.Event toReportEvent() {
    return new Report.Event(timeMs, match, player, event);
  }

  public MatchEvent toMatchEvent() {
    return new MatchEvent(match, event, player, null);
  }
}
