package dev.headstart.autoscaler.forecast;

import dev.headstart.autoscaler.signal.SignalKind;
import dev.headstart.core.message.MatchEvent;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One firing of a signal that may precede a burst.
 *
 * @param event the match event, if {@code signal} is {@link SignalKind#EVENT}
 * @param startMs when the signal began to fire
 * @param renewedMs the latest time at which its incident may have begun; the warning's lifetime
 *     counts from here
 */
public record Warning(SignalKind signal, @Nullable MatchEvent event, long startMs, long renewedMs) {
  private static final long DUPLICATE_WINDOW_MS = 15_000;

  /** Matches a hash too, so that compacting is idempotent. */
  private static final Pattern SHORT_IDENTIFIER = Pattern.compile("[\\w .:-]{0,36}");

  boolean isDuplicateOf(Warning other) {
    return signal == other.signal
        && Math.abs(startMs - other.startMs) <= DUPLICATE_WINDOW_MS
        && Objects.equals(compactEvent().event, other.compactEvent().event);
  }

  /**
   * Returns a duplicate of bounded size, in which a hash replaces each long identifier of {@code
   * event}. Every match may hold a copy of the event, and every proposal holds every warning.
   */
  Warning compactEvent() {
    if (event == null) {
      return this;
    }
    MatchEvent compacted =
        new MatchEvent(
            compactIdentifier(event.match()),
            event.event(),
            event.player() == null ? null : compactIdentifier(event.player()),
            event.id() == null ? null : compactIdentifier(event.id()));
    return new Warning(signal, compacted, startMs, renewedMs);
  }

  static String compactIdentifier(String identifier) {
    return SHORT_IDENTIFIER.matcher(identifier).matches()
        ? identifier
        : UUID.nameUUIDFromBytes(identifier.getBytes(StandardCharsets.UTF_8)).toString();
  }

  Warning shiftTimes(long offsetMs) {
    return new Warning(signal, event, startMs + offsetMs, renewedMs + offsetMs);
  }

  Warning renewAt(long timeMs) {
    return new Warning(signal, event, startMs, Math.max(renewedMs, timeMs));
  }
}
