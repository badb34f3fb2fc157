package dev.headstart.autoscaler.signal;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * What one broker was offered during one interval. A digest without matches means no traffic; a
 * missing digest means unknown traffic. It holds no timestamp, so broker clocks need not agree.
 *
 * @param countsByTenant the same messages by tenant, which {@code matches} does not show for the
 *     small matches; empty without tenants
 */
public record TrafficDigest(
    String brokerId,
    long durationMs,
    List<MatchDigest> matches,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Double> countsByTenant) {
  /** The interval at which each broker sends a digest and the controller decides. */
  public static final long INTERVAL_MS = 250;

  public TrafficDigest {
    countsByTenant = Objects.requireNonNullElse(countsByTenant, Map.of());
  }

  public TrafficDigest(String brokerId, long durationMs, List<MatchDigest> matches) {
    this(brokerId, durationMs, matches, Map.of());
  }
}
