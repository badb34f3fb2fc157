package dev.headstart.autoscaler.forecast;

import dev.headstart.autoscaler.signal.SignalKind;
import dev.headstart.core.message.MatchEvent;
import org.jspecify.annotations.Nullable;

/**
 * One firing of a signal that may precede a burst.
 *
 * @param event the match event, if {@code signal} is {@link SignalKind#EVENT}
 * @param startMs when the signal began to fire
 * @param renewedMs when the signal last rose further; the warning's lifetime counts from here
 */
public record Warning(SignalKind signal, @Nullable MatchEvent event, long startMs, long renewedMs) {
  Warning shiftTimes(long offsetMs) {
    return new Warning(signal, event, startMs + offsetMs, renewedMs + offsetMs);
  }

  Warning renewAt(long nowMs) {
    return new Warning(signal, event, startMs, nowMs);
  }
}
