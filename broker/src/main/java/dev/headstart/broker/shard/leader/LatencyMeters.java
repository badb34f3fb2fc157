package dev.headstart.broker.shard.leader;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.time.Duration;
import java.util.Arrays;

/**
 * Publishes the time from a message's arrival to its score's commit, for the shards that one broker
 * leads. A Micrometer histogram takes one sample per call, so this one counts whole chunks itself.
 * Thread-safe.
 */
public final class LatencyMeters implements Collector {
  private static final double[] BOUNDS_SECONDS = {
    0.025, 0.05, 0.1, 0.25, 0.5, 1, 1.5, 2, 3, 5, 10, 30, Double.POSITIVE_INFINITY
  };

  private final long deadlineMs;
  private final Counter onTimeCounter;
  private final long[] bucketCounts = new long[BOUNDS_SECONDS.length];
  private double sumSeconds;

  private LatencyMeters(MeterRegistry meters, Duration deadline) {
    deadlineMs = deadline.toMillis();
    onTimeCounter =
        Counter.builder("headstart.scoring.on.time.messages")
            .description("Messages whose score was committed within admission.deadline")
            .register(meters);
  }

  public static LatencyMeters registerMeters(MeterRegistry meters, Duration deadline) {
    LatencyMeters latency = new LatencyMeters(meters, deadline);
    if (meters instanceof PrometheusMeterRegistry prometheus) {
      prometheus.getPrometheusRegistry().register(latency);
    }
    return latency;
  }

  long getDeadlineMs() {
    return deadlineMs;
  }

  boolean isOnTime(long latencyMs) {
    return latencyMs <= deadlineMs;
  }

  synchronized void recordMessages(long latencyMs, int messageCount) {
    double seconds = latencyMs / 1000.0;
    int index = Arrays.binarySearch(BOUNDS_SECONDS, seconds);
    bucketCounts[index >= 0 ? index : -index - 1] += messageCount;
    sumSeconds += seconds * messageCount;
    if (isOnTime(latencyMs)) {
      onTimeCounter.increment(messageCount);
    }
  }

  @Override
  public synchronized MetricSnapshot collect() {
    return HistogramSnapshot.builder()
        .name("headstart_scoring_latency_seconds")
        .help("Time from a message's first arrival at a broker until its score is committed")
        .dataPoint(
            HistogramSnapshot.HistogramDataPointSnapshot.builder()
                .classicHistogramBuckets(ClassicHistogramBuckets.of(BOUNDS_SECONDS, bucketCounts))
                .sum(sumSeconds)
                .build())
        .build();
  }
}
