package dev.headstart.autoscaler.signal;

import static java.util.Objects.requireNonNull;

import dev.headstart.core.config.Tenants;
import dev.headstart.core.history.HistoryNote;
import dev.headstart.scorer.Lexicon;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Counts and samples the traffic offered to one broker, before admission and before any queue.
 *
 * <p>Thread-safe. An offer takes constant time; texts are scored and tokenized in {@link #drain},
 * outside the lock. Memory and digest size are bounded for any traffic.
 */
public final class TrafficSampler {
  /** The largest matches are reported separately, and the others as {@link #OVERFLOW_MATCH}. */
  public static final int MAX_MATCH_COUNT = 64;

  /** The name under which the matches beyond {@link #MAX_MATCH_COUNT} are reported. */
  public static final String OVERFLOW_MATCH = HistoryNote.OTHER_MATCHES;

  static final int MAX_SAMPLES_PER_DIGEST = 400;

  private final String brokerId;
  private final Lexicon lexicon = Lexicon.getDefault();
  private final SplittableRandom random;
  private final MatchRanking ranking = new MatchRanking();
  private Map<String, TextReservoir> reservoirs = new LinkedHashMap<>();

  private Tenants tenants = Tenants.NONE;
  private Map<String, Double> countsByTenant = new HashMap<>();

  private record Interval(
      Map<String, TextReservoir> reservoirs, Map<String, Double> countsByTenant) {}

  public TrafficSampler(String brokerId) {
    this.brokerId = brokerId;
    this.random = new SplittableRandom(brokerId.hashCode());
  }

  public synchronized void setTenants(Tenants tenants) {
    this.tenants = tenants;
  }

  /** Records {@code weight} offered messages of {@code match}, represented by one UTF-8 text. */
  public synchronized void offer(String match, byte[] utf8, int offset, int length, double weight) {
    if (weight > 0) {
      getReservoir(match, weight).offerText(utf8, offset, length, weight);
    }
  }

  /** Records offered messages whose texts are unknown. */
  public synchronized void offerUnsampled(String match, double messageCount) {
    if (messageCount > 0) {
      getReservoir(match, messageCount).addCount(messageCount);
    }
  }

  /** Returns the digest of the {@code durationMs} since the previous call, and starts a new one. */
  public TrafficDigest drain(long durationMs) {
    Interval interval = takeInterval(durationMs);
    Map<String, TextReservoir> drained = interval.reservoirs();
    // Shares by square root keep both many small matches and one burst from using up the samples.
    double samplesPerShare =
        (MAX_SAMPLES_PER_DIGEST - drained.size())
            / drained.values().stream().mapToDouble(TrafficSampler::computeSampleShare).sum();
    List<MatchDigest> matches = new ArrayList<>();
    drained.forEach(
        (match, reservoir) -> {
          int maxSampleCount = 1 + (int) (samplesPerShare * computeSampleShare(reservoir));
          matches.add(reservoir.createDigest(match, maxSampleCount, lexicon));
        });
    return new TrafficDigest(brokerId, durationMs, matches, interval.countsByTenant());
  }

  private void countForTenant(String match, double messageCount) {
    if (!tenants.isEmpty()) {
      countsByTenant.merge(tenants.getOwner(match).name(), messageCount, Double::sum);
    }
  }

  private static double computeSampleShare(TextReservoir reservoir) {
    return Math.sqrt(reservoir.getMessageCount());
  }

  private synchronized Interval takeInterval(long durationMs) {
    Map<String, TextReservoir> taken = reservoirs;
    reservoirs = new LinkedHashMap<>();
    taken.forEach(
        (match, reservoir) -> {
          if (!match.equals(OVERFLOW_MATCH)) {
            countForTenant(match, reservoir.getMessageCount());
          }
        });
    Set<String> selectedMatches = ranking.selectLargest(taken, tenants, durationMs);
    for (String match : List.copyOf(taken.keySet())) {
      if (!selectedMatches.contains(match) && !match.equals(OVERFLOW_MATCH)) {
        TextReservoir removed = requireNonNull(taken.remove(match));
        taken.computeIfAbsent(OVERFLOW_MATCH, unused -> createReservoir()).addAll(removed);
      }
    }
    Interval interval = new Interval(taken, countsByTenant);
    countsByTenant = new HashMap<>();
    return interval;
  }

  /** Only the overflow reservoir loses the tenant, so other offers need no lookup. */
  private TextReservoir getReservoir(String match, double messageCount) {
    TextReservoir reservoir = reservoirs.get(match);
    if (reservoir != null) {
      return reservoir;
    }
    boolean separate =
        reservoirs.size() < MatchRanking.MAX_CANDIDATE_COUNT || ranking.isSelected(match);
    if (!separate) {
      countForTenant(match, messageCount);
    }
    return reservoirs.computeIfAbsent(
        separate ? match : OVERFLOW_MATCH, unused -> createReservoir());
  }

  private TextReservoir createReservoir() {
    return new TextReservoir(random.split());
  }
}
