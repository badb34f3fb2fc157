package dev.headstart.autoscaler.feedback;

import dev.headstart.autoscaler.signal.SignalKind;

/**
 * How often one signal was followed by a burst.
 *
 * @param hitCount warnings that a burst followed
 * @param dismissedHitCount hits that were not hedged, because the signal was weak or brief
 * @param falseAlarmCount warnings that closed without a burst
 * @param totalLeadMs sum over the hits of the time from the warning to the burst's onset
 */
public record SignalOutcome(
    SignalKind signal,
    long hitCount,
    long dismissedHitCount,
    long falseAlarmCount,
    long totalLeadMs) {
  SignalOutcome addCounts(SignalOutcome other) {
    return new SignalOutcome(
        signal,
        hitCount + other.hitCount,
        dismissedHitCount + other.dismissedHitCount,
        falseAlarmCount + other.falseAlarmCount,
        totalLeadMs + other.totalLeadMs);
  }
}
