package dev.headstart.core.message;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One event of the match feed. Events may be late, missing, duplicated or reversed.
 *
 * @param event the event's name, such as {@code goal}
 * @param id the feed's identifier, which is equal in the duplicates of one event
 */
public record MatchEvent(String match, String event, @Nullable String player, @Nullable String id) {
  /** How long after an event a feed may still send or repeat its cancellation. */
  public static final long MAX_CANCELLATION_DELAY_MS = 3_600_000;

  public MatchEvent {
    match = Identifiers.normalize(match);
    event = normalizeName(event);
    player = player == null || player.isEmpty() ? null : Identifiers.normalize(player);
    id = id == null || id.isEmpty() ? null : id;
  }

  public MatchEvent(String match, MatchEventType type, @Nullable String player) {
    this(match, type.getWireName(), player, null);
  }

  /** Returns an event's name in lower case and without surrounding white space. */
  public static String normalizeName(String name) {
    return Identifiers.normalize(name.strip().toLowerCase(Locale.ROOT));
  }

  /** Returns whether both events have the same match, name and non-null {@code id}. */
  public boolean hasSameId(MatchEvent other) {
    return id != null
        && id.equals(other.id)
        && match.equals(other.match)
        && event.equals(other.event);
  }
}
