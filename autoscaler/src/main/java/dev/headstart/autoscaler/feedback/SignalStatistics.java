package dev.headstart.autoscaler.feedback;

import dev.headstart.autoscaler.signal.SignalKind;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Counts each signal's hits and false alarms. False alarms never lower the hedge: after any number
 * of decoys the next warning may be real. Not thread-safe.
 */
public final class SignalStatistics {
  private final Map<SignalKind, SignalOutcome> outcomes = new EnumMap<>(SignalKind.class);

  public void restoreOutcomes(List<SignalOutcome> savedOutcomes) {
    outcomes.clear();
    savedOutcomes.forEach(this::addOutcome);
  }

  public void recordHit(SignalKind signal, long leadMs, boolean hedged) {
    addOutcome(new SignalOutcome(signal, 1, hedged ? 0 : 1, 0, leadMs));
  }

  /** Returns whether more than one in a hundred hits had been dismissed as harmless. */
  public boolean hasDismissedHit() {
    return outcomes.values().stream()
        .anyMatch(outcome -> 100 * outcome.dismissedHitCount() > outcome.hitCount());
  }

  public void clearDismissedHits() {
    outcomes.replaceAll(
        (signal, outcome) ->
            new SignalOutcome(
                signal, outcome.hitCount(), 0, outcome.falseAlarmCount(), outcome.totalLeadMs()));
  }

  public void recordFalseAlarm(SignalKind signal) {
    addOutcome(new SignalOutcome(signal, 0, 0, 1, 0));
  }

  public List<SignalOutcome> getOutcomes() {
    return List.copyOf(outcomes.values());
  }

  private void addOutcome(SignalOutcome outcome) {
    outcomes.merge(outcome.signal(), outcome, SignalOutcome::addCounts);
  }
}
