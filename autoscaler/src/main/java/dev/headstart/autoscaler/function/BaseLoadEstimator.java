package dev.headstart.autoscaler.function;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the capacity that machines carry more cheaply than functions. If a function costs {@code p}
 * times as much, a machine pays for itself when it is needed for {@code 1/p} of the time, so the
 * result is the demand that the last 20 minutes exceeded for that share. Not thread-safe.
 */
final class BaseLoadEstimator {
  private static final int WINDOW_SAMPLES = 1200;
  private static final int OPENING_SAMPLES = 10;

  /** In a shorter history, one burst would be taken for the base load. */
  private static final int MIN_SAMPLES = 180;

  private static final int UPDATE_INTERVAL_SAMPLES = 30;
  private static final long SAMPLE_INTERVAL_MS = 1000;
  private static final long SILENCE_TIMEOUT_MS = 120_000;

  /** A machine that is released and launched again is billed for another cold start. */
  private static final double SHRINK_BELOW = 0.95;

  private final double exceededShare;
  private final double[] samples = new double[WINDOW_SAMPLES];
  private long sampleCount;
  private long nextSampleMs = Long.MIN_VALUE;
  private long silentMs;
  private @Nullable Double capacity;

  /** {@code relativePrice} is a function's price of scoring, divided by a machine's. */
  BaseLoadEstimator(double relativePrice) {
    exceededShare = 1 / relativePrice;
  }

  /** Adds the demand in messages per second, which is 0 without traffic. */
  void addDemand(double demand, long nowMs) {
    if (nowMs < nextSampleMs) {
      return;
    }
    nextSampleMs = nowMs + SAMPLE_INTERVAL_MS - SAMPLE_INTERVAL_MS / 10;
    silentMs = demand > 0 ? 0 : silentMs + SAMPLE_INTERVAL_MS;
    if (silentMs >= SILENCE_TIMEOUT_MS) {
      sampleCount = 0;
      capacity = 0.0;
    }
    if (demand <= 0) {
      return;
    }
    samples[(int) (sampleCount++ % WINDOW_SAMPLES)] = demand;
    if (sampleCount == OPENING_SAMPLES && (capacity == null || capacity == 0)) {
      capacity = findExceededDemand(Math.max(exceededShare, 0.5));
    } else if (sampleCount >= MIN_SAMPLES && sampleCount % UPDATE_INTERVAL_SAMPLES == 0) {
      double next = findExceededDemand(exceededShare);
      if (capacity == null || next > capacity || next < SHRINK_BELOW * capacity) {
        capacity = next;
      }
    }
  }

  /** Returns messages per second, or null before there is an estimate. */
  @Nullable Double getCapacity() {
    return capacity;
  }

  void restoreCapacity(@Nullable Double saved) {
    capacity = saved != null ? saved : capacity;
  }

  private double findExceededDemand(double share) {
    if (share >= 1) {
      return 0;
    }
    double[] sorted = Arrays.copyOf(samples, (int) Math.min(sampleCount, WINDOW_SAMPLES));
    Arrays.sort(sorted);
    return sorted[(int) ((1 - share) * (sorted.length - 1))];
  }
}
