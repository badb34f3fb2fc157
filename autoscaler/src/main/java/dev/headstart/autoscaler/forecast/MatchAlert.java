package dev.headstart.autoscaler.forecast;

import dev.headstart.autoscaler.feedback.SignalStatistics;
import dev.headstart.autoscaler.signal.SignalKind;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.message.MatchEvent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * The open warnings of one match. The match is alerted while it has any. Not thread-safe.
 *
 * <p>A warning stays open until its burst arrives, or until a burst that began now would peak later
 * than {@code max_lead} after it.
 */
final class MatchAlert {
  private static final int MAX_WARNING_COUNT = 16;
  private static final long DUPLICATE_WINDOW_MS = 15_000;
  private static final long ONSET_DETECTION_MS = 3000;
  private static final double RELEASE_STRENGTH = 0.5;

  private final AutoscalerConfig config;
  private final SignalStatistics statistics;
  private final List<Warning> warnings = new ArrayList<>();
  private final Set<SignalKind> firingSignals = EnumSet.noneOf(SignalKind.class);

  MatchAlert(AutoscalerConfig config, SignalStatistics statistics) {
    this.config = config;
    this.statistics = statistics;
  }

  /** Adds another controller's warning, unless this instance has detected the same one. */
  void restoreWarning(Warning saved) {
    if (!isDuplicate(saved)) {
      addWarning(saved);
      warnings.sort(Comparator.comparingLong(Warning::startMs));
    }
  }

  private boolean isDuplicate(Warning candidate) {
    return warnings.stream()
        .anyMatch(
            warning ->
                warning.signal() == candidate.signal()
                    && Objects.equals(warning.event(), candidate.event())
                    && Math.abs(candidate.startMs() - warning.startMs()) <= DUPLICATE_WINDOW_MS);
  }

  private void addWarning(Warning warning) {
    if (warnings.size() == MAX_WARNING_COUNT) {
      // The oldest warning sizes the hedge and the newest one ends it.
      warnings.remove(MAX_WARNING_COUNT / 2);
    }
    warnings.add(warning);
  }

  void addEvent(MatchEvent event, long nowMs) {
    switch (event.event()) {
      case GOAL, RED_CARD, PENALTY -> {
        Warning warning = new Warning(SignalKind.EVENT, event, nowMs, nowMs);
        if (!isDuplicate(warning)) {
          addWarning(warning);
        }
      }
      default -> {}
    }
  }

  void addStrength(SignalKind signal, double strength, long nowMs) {
    if (strength < RELEASE_STRENGTH) {
      firingSignals.remove(signal);
    } else if (strength >= 1 && firingSignals.add(signal)) {
      addWarning(new Warning(signal, null, nowMs, nowMs));
    }
  }

  /**
   * Closes the oldest warning of each signal, and the text warnings that the burst itself caused.
   */
  void resolveBurst(long onsetMs) {
    warnings.removeIf(
        warning ->
            warning.signal() != SignalKind.EVENT
                && warning.startMs() >= onsetMs - ONSET_DETECTION_MS);
    Set<SignalKind> resolved = EnumSet.noneOf(SignalKind.class);
    for (Warning warning : List.copyOf(warnings)) {
      if (warning.startMs() <= onsetMs && resolved.add(warning.signal())) {
        warnings.remove(warning);
        statistics.recordHit(warning.signal(), onsetMs - warning.startMs());
      }
    }
  }

  void expireWarnings(long nowMs) {
    long lifetimeMs = config.maxLead().minus(config.minRamp()).toMillis() + ONSET_DETECTION_MS;
    while (!warnings.isEmpty() && nowMs - warnings.get(0).startMs() > lifetimeMs) {
      statistics.recordFalseAlarm(warnings.remove(0).signal());
    }
  }

  /** Returns the open warnings, oldest first. */
  List<Warning> getWarnings() {
    return warnings;
  }
}
