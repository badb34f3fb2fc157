package dev.headstart.autoscaler.signal;

import java.util.List;

/**
 * What one broker was offered during one interval. A digest without matches means no traffic; a
 * missing digest means unknown traffic. It holds no timestamp, so broker clocks need not agree.
 */
public record TrafficDigest(String brokerId, long durationMs, List<MatchDigest> matches) {
  /** The interval at which each broker sends a digest and the controller decides. */
  public static final long INTERVAL_MS = 250;
}
