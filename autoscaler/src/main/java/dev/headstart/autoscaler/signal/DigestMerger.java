package dev.headstart.autoscaler.signal;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Combines the brokers' unsynchronized digests into one rate and one sample per match.
 *
 * <p>A broker's latest rates stay valid until its next digest, so a late digest is not a fall in
 * traffic and two digests in one interval are not a rise. Not thread-safe.
 */
public final class DigestMerger {
  private static final long STALE_AFTER_MS = 1000;
  private static final long FORGET_AFTER_MS = 10_000;

  /** One match's cluster-wide offered messages per second, and its new samples. */
  public record MatchTraffic(double rate, List<TextSample> samples) {
    public static final MatchTraffic NONE = new MatchTraffic(0, List.of());

    /** Returns the sum of both rates, with the samples of this one. */
    public MatchTraffic addRates(MatchTraffic other) {
      return new MatchTraffic(rate + other.rate, samples);
    }
  }

  private static final class BrokerTraffic {
    final Map<String, Double> messageCounts = new HashMap<>();
    final Map<String, Double> countsByTenant = new HashMap<>();
    long durationMs;
    long receivedMs;
  }

  private final Map<String, BrokerTraffic> brokers = new TreeMap<>();

  /** Adds the digests received since the previous call, and returns the traffic by match. */
  public Map<String, MatchTraffic> mergeDigests(List<TrafficDigest> digests, long nowMs) {
    Map<String, BrokerTraffic> updated = new HashMap<>();
    Map<String, MatchDigest> merged = new HashMap<>();
    for (TrafficDigest digest : digests) {
      BrokerTraffic broker =
          updated.computeIfAbsent(digest.brokerId(), id -> beginInterval(id, digest));
      broker.durationMs += Math.max(1, digest.durationMs());
      broker.receivedMs = nowMs;
      digest
          .countsByTenant()
          .forEach((tenant, count) -> broker.countsByTenant.merge(tenant, count, Double::sum));
      for (MatchDigest match : digest.matches()) {
        broker.messageCounts.merge(match.match(), match.messageCount(), Double::sum);
        merged.merge(match.match(), match, MatchDigest::merge);
      }
    }
    brokers.putAll(updated);
    brokers.values().removeIf(broker -> nowMs - broker.receivedMs > FORGET_AFTER_MS);

    Map<String, MatchTraffic> traffic = new TreeMap<>();
    for (BrokerTraffic broker : brokers.values()) {
      if (isFresh(broker, nowMs)) {
        broker.messageCounts.forEach(
            (match, count) -> {
              MatchDigest digest = merged.get(match);
              double rate =
                  traffic.getOrDefault(match, MatchTraffic.NONE).rate()
                      + count * 1000 / broker.durationMs;
              traffic.put(
                  match, new MatchTraffic(rate, digest == null ? List.of() : digest.samples()));
            });
      }
    }
    return traffic;
  }

  /** Returns the offered messages per second by tenant, as of the latest merge. */
  public Map<String, Double> getRatesByTenant(long nowMs) {
    Map<String, Double> rates = new TreeMap<>();
    for (BrokerTraffic broker : brokers.values()) {
      if (isFresh(broker, nowMs)) {
        broker.countsByTenant.forEach(
            (tenant, count) -> rates.merge(tenant, count * 1000 / broker.durationMs, Double::sum));
      }
    }
    return rates;
  }

  /** Returns whether any broker has reported recently. Otherwise the traffic is unknown. */
  public boolean hasFreshDigest(long nowMs) {
    return brokers.values().stream().anyMatch(broker -> isFresh(broker, nowMs));
  }

  /** Returns whether every known broker has reported recently. */
  public boolean isComplete(long nowMs) {
    return !brokers.isEmpty()
        && brokers.values().stream().allMatch(broker -> isFresh(broker, nowMs));
  }

  /** A very short digest, as a timer sends after a pause, extends the previous interval. */
  private BrokerTraffic beginInterval(String brokerId, TrafficDigest digest) {
    BrokerTraffic previous = brokers.get(brokerId);
    boolean tooShort = digest.durationMs() < TrafficDigest.INTERVAL_MS / 4;
    return tooShort && previous != null ? previous : new BrokerTraffic();
  }

  private static boolean isFresh(BrokerTraffic broker, long nowMs) {
    return nowMs - broker.receivedMs <= STALE_AFTER_MS;
  }
}
