package dev.headstart.core.message;

import dev.headstart.core.InvalidInputException;
import java.util.Arrays;
import java.util.Locale;

/** The events of the match feed. */
public enum MatchEventType {
  KICKOFF,
  GOAL,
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

  /** Parses a wire name in any letter case, or throws {@link InvalidInputException}. */
  public static MatchEventType parse(String name) {
    for (MatchEventType type : values()) {
      if (type.name().equalsIgnoreCase(name.strip())) {
        return type;
      }
    }
    throw new InvalidInputException(
        "unknown event '"
            + name
            + "'; expected one of "
            + Arrays.toString(values()).toLowerCase(Locale.ROOT));
  }
}
