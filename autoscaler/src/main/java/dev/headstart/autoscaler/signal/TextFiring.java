package dev.headstart.autoscaler.signal;

/**
 * A text signal that is above its threshold now.
 *
 * @param startMs when the first test of its incident crossed the threshold
 * @param confirmed whether it has been strong for long enough that its alert must outlast it
 */
public record TextFiring(SignalKind signal, long startMs, boolean confirmed) {}
