package dev.headstart.report;

import org.jspecify.annotations.Nullable;

/**
 * How well one signal predicted bursts. For a live cluster, {@code firings} and {@code hits} are
 * the warnings that its status counted during the run.
 *
 * @param firings the times the signal began to fire, outside the minute after a burst's peak
 * @param hits firings between the warning and the peak of a burst in the same match
 * @param burstsWarned bursts that had a hit before their onset
 * @param medianLeadToOnsetS from a burst's first hit to its onset, for those bursts
 */
public record SignalAccuracy(
    String signal,
    int firings,
    int hits,
    @Nullable Double hitRate,
    int burstsWarned,
    @Nullable Double medianLeadToOnsetS,
    @Nullable Double medianLeadToPeakS) {}
