package dev.headstart.autoscaler.forecast;

import dev.headstart.autoscaler.signal.SignalKind;
import dev.headstart.core.message.MatchEvent;
import org.jspecify.annotations.Nullable;

/**
 * One firing of a signal that may precede a burst.
 *
 * @param event the match event, if {@code signal} is {@link SignalKind#EVENT}
 * @param startMs when the signal began to fire
 * @param endMs when the signal last fired
 */
public record Warning(SignalKind signal, @Nullable MatchEvent event, long startMs, long endMs) {
  /** Returns this warning with {@code offsetMs} added to its times. */
  public Warning shiftTimes(long offsetMs) {
    return new Warning(signal, event, startMs + offsetMs, endMs + offsetMs);
  }
}
