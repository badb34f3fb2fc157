package dev.headstart.core.message;

import java.util.Locale;

/** The event names that need no configuration. {@code autoscaler.signals} can add others. */
public enum MatchEventType {
  KICKOFF,
  GOAL,
  OWN_GOAL,
  SCORE_CHANGE,
  WICKET,
  RED_CARD,
  PENALTY,
  VAR_REVIEW,
  GOAL_DISALLOWED,
  HALF_TIME,
  SECOND_HALF,
  FULL_TIME;

  /** Returns the name used in JSON, such as {@code red_card}. */
  public String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
