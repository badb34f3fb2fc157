package dev.headstart.autoscaler.function;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a new controller adopts of the function tier. It counts the instances itself.
 *
 * @param startMs the measured start time, or 0
 * @param relativeRate an instance's rate divided by a worker's, or 0 if it is not measured
 * @param instanceLimit the instances that the provider last supplied when asked for more, or null
 * @param baseCapacity messages per second that machines carry, or null before it is estimated
 * @param costByMinute billed core-seconds by minute of Unix time
 */
public record FunctionTierState(
    long startMs,
    double relativeRate,
    @Nullable Integer instanceLimit,
    @Nullable Double baseCapacity,
    Map<Long, Double> costByMinute) {
  public static final FunctionTierState INITIAL = new FunctionTierState(0, 0, null, null, Map.of());
}
