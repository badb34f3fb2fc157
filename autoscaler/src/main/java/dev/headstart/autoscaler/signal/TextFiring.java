package dev.headstart.autoscaler.signal;

/**
 * A text signal that is above its threshold now.
 *
 * @param startMs when it crossed the threshold, which identifies the firing
 * @param confirmed whether it has been strong for long enough that its alert must outlast it
 */
public record TextFiring(SignalKind signal, long startMs, boolean confirmed) {}
