package dev.headstart.autoscaler.forecast;

import dev.headstart.autoscaler.signal.SignalKind;
import dev.headstart.core.message.MatchEvent;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One firing of a signal that may precede a burst.
 *
 * @param event the match event, if {@code signal} is {@link SignalKind#EVENT}
 * @param startMs when the signal began to fire
 * @param renewedMs when the signal last rose further; the warning's lifetime counts from here
 */
public record Warning(SignalKind signal, @Nullable MatchEvent event, long startMs, long renewedMs) {
  private static final long DUPLICATE_WINDOW_MS = 15_000;

  boolean isDuplicateOf(Warning other) {
    return signal == other.signal
        && Objects.equals(event, other.event)
        && Math.abs(startMs - other.startMs) <= DUPLICATE_WINDOW_MS;
  }

  Warning shiftTimes(long offsetMs) {
    return new Warning(signal, event, startMs + offsetMs, renewedMs + offsetMs);
  }

  Warning renewAt(long timeMs) {
    return new Warning(signal, event, startMs, Math.max(renewedMs, timeMs));
  }
}
