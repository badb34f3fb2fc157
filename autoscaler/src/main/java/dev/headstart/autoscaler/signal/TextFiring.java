package dev.headstart.autoscaler.signal;

/**
 * A text signal that is above its threshold now.
 *
 * @param startMs when it crossed the threshold, which identifies the firing
 * @param renewedMs when it last rose further, as it does when a second warning overlaps the first
 * @param confirmed whether it has been strong for long enough that its alert must outlast it
 */
public record TextFiring(SignalKind signal, long startMs, long renewedMs, boolean confirmed) {}
