package dev.headstart.simulator.traffic;

import dev.headstart.autoscaler.signal.TrafficDigest;
import dev.headstart.core.config.Tenants;
import dev.headstart.workload.trace.EventLine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What is offered to the cluster during one control interval. It does not depend on the policy,
 * because the load is open loop and the detectors sample before admission.
 *
 * @param countsByMatch offered messages in each of the interval's {@link #STEP_COUNT} steps
 */
public record Interval(
    long startMs,
    Map<String, long[]> countsByMatch,
    double meanTextBytes,
    List<TrafficDigest> digests,
    List<EventLine> events) {
  public static final long DURATION_MS = TrafficDigest.INTERVAL_MS;
  public static final long STEP_MS = 50;
  public static final int STEP_COUNT = (int) (DURATION_MS / STEP_MS);

  public long countMessages(String match) {
    long total = 0;
    for (long count : countsByMatch.getOrDefault(match, new long[0])) {
      total += count;
    }
    return total;
  }

  public long countMessages() {
    long total = 0;
    for (long[] counts : countsByMatch.values()) {
      for (long count : counts) {
        total += count;
      }
    }
    return total;
  }

  /**
   * Returns the digests, of which the first has the counts of {@code tenants}. A workload's
   * samplers know no tenants.
   */
  public List<TrafficDigest> listDigests(Tenants tenants) {
    if (tenants.isEmpty() || digests.isEmpty()) {
      return digests;
    }
    Map<String, Double> countsByTenant = new TreeMap<>();
    countsByMatch
        .keySet()
        .forEach(
            match ->
                countsByTenant.merge(
                    tenants.getOwner(match).name(), (double) countMessages(match), Double::sum));
    List<TrafficDigest> counted = new ArrayList<>(digests);
    TrafficDigest first = digests.get(0);
    counted.set(
        0,
        new TrafficDigest(first.brokerId(), first.durationMs(), first.matches(), countsByTenant));
    return counted;
  }
}
