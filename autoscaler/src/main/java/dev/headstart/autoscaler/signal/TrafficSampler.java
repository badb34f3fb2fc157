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
import java.util.SplittableRandom;

/**
 * Counts and samples the traffic offered to one broker, before admission and before any queue.
 *
 * <p>Thread-safe. An offer takes constant time; matches are ranked and texts tokenized in {@link
 * #drain}, outside the lock. Memory and digest size are bounded for any traffic.
 */
public final class TrafficSampler {
  /** The largest matches are reported separately, and the others as {@link #OVERFLOW_MATCH}. */
  public static final int MAX_MATCH_COUNT = 2048;

  /** This many of the largest matches share the samples that the full detectors need. */
  public static final int MAX_LARGE_MATCH_COUNT = 64;

  /** The name under which the matches beyond {@link #MAX_MATCH_COUNT} are reported. */
  public static final String OVERFLOW_MATCH = HistoryNote.OTHER_MATCHES;

  private static final int MAX_LARGE_SAMPLE_COUNT = 400;
  private static final int MAX_SCREEN_SAMPLE_COUNT = 2048;
  private static final int MAX_SCREEN_SAMPLES_PER_MATCH = 8;
  static final int MAX_SAMPLES_PER_DIGEST = MAX_LARGE_SAMPLE_COUNT + MAX_SCREEN_SAMPLE_COUNT;

  /** Messages per second: one of twelve brokers' part of the smallest match that is screened. */
  private static final double MIN_SCREENED_RATE = 8;

  private final String brokerId;
  private final boolean listsTerms;
  private final Lexicon lexicon = Lexicon.getDefault();
  private final SplittableRandom random;
  private final MatchRanking ranking = new MatchRanking();
  private Map<String, TextReservoir> reservoirs = new LinkedHashMap<>();

  private Tenants tenants = Tenants.NONE;
  private Map<String, Double> countsByTenant = new HashMap<>();

  private record Interval(
      Map<String, TextReservoir> reservoirs, Map<String, Double> countsByTenant, Tenants tenants) {}

  /** Creates a sampler for the detectors alone, whose samples have no terms. */
  public TrafficSampler(String brokerId) {
    this(brokerId, false);
  }

  /** With {@code listsTerms}, the samples also have the terms that {@link TopicTable} reads. */
  public TrafficSampler(String brokerId, boolean listsTerms) {
    this.listsTerms = listsTerms;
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

  /**
   * Returns the digest of the {@code durationMs} since the previous call, and starts a new one.
   * Only one thread at a time may call it.
   */
  public TrafficDigest drain(long durationMs) {
    Interval interval = takeInterval();
    Map<String, TextReservoir> drained = interval.reservoirs();
    TextReservoir overflow = drained.remove(OVERFLOW_MATCH);
    double overflowCount = overflow == null ? 0 : overflow.getMessageCount();
    Map<String, Integer> sampleCounts =
        allocateSamples(
            ranking.selectLargest(selectCandidates(drained), interval.tenants(), durationMs),
            drained);
    List<MatchDigest> matches = new ArrayList<>();
    for (Map.Entry<String, TextReservoir> entry : drained.entrySet()) {
      String match = entry.getKey();
      TextReservoir reservoir = entry.getValue();
      countForTenant(
          interval.countsByTenant(), interval.tenants(), match, reservoir.getMessageCount());
      Integer sampleCount = sampleCounts.get(match);
      if (sampleCount == null) {
        overflowCount += reservoir.getMessageCount();
      } else {
        matches.add(reservoir.createDigest(match, sampleCount, lexicon, listsTerms));
      }
    }
    // A mixture of changing matches has no baseline to test its texts against.
    if (overflowCount > 0) {
      matches.add(new MatchDigest(OVERFLOW_MATCH, overflowCount, List.of()));
    }
    return new TrafficDigest(brokerId, durationMs, matches, interval.countsByTenant());
  }

  /**
   * Returns the reservoirs to rank. If {@code drained} has reached the limit on candidates, as with
   * a new {@code match} on every line of a batch, one message does not make a match a candidate.
   * The controller would forecast each such match until its idle timeout.
   */
  private Map<String, TextReservoir> selectCandidates(Map<String, TextReservoir> drained) {
    if (drained.size() < MatchRanking.MAX_CANDIDATE_COUNT) {
      return drained;
    }
    Map<String, TextReservoir> candidates = new LinkedHashMap<>();
    drained.forEach(
        (match, reservoir) -> {
          if (reservoir.getMessageCount() > 1 || ranking.isSelected(match)) {
            candidates.put(match, reservoir);
          }
        });
    return candidates;
  }

  /** Returns the most samples for each of the {@code ranked} matches that has traffic. */
  private Map<String, Integer> allocateSamples(
      List<String> ranked, Map<String, TextReservoir> drained) {
    List<String> offered = ranked.stream().filter(drained::containsKey).toList();
    int largeCount = Math.min(offered.size(), MAX_LARGE_MATCH_COUNT);
    // Shares by square root keep both many small matches and one burst from using up the samples.
    double samplesPerShare =
        (MAX_LARGE_SAMPLE_COUNT - largeCount)
            / offered.stream()
                .limit(largeCount)
                .mapToDouble(match -> computeSampleShare(requireNonNull(drained.get(match))))
                .sum();
    long screenedCount =
        offered.stream().filter(match -> ranking.getRate(match) >= MIN_SCREENED_RATE).count();
    int samplesPerScreen =
        (int)
            Math.min(
                MAX_SCREEN_SAMPLES_PER_MATCH, MAX_SCREEN_SAMPLE_COUNT / Math.max(1, screenedCount));
    int remainingCount = MAX_SCREEN_SAMPLE_COUNT;
    Map<String, Integer> sampleCounts = new HashMap<>();
    for (String match : offered) {
      TextReservoir reservoir = requireNonNull(drained.get(match));
      int count = Math.min(Math.min(samplesPerScreen, reservoir.getSampleCount()), remainingCount);
      remainingCount -= count;
      if (sampleCounts.size() < largeCount) {
        count = Math.max(count, 1 + (int) (samplesPerShare * computeSampleShare(reservoir)));
      }
      sampleCounts.put(match, count);
    }
    return sampleCounts;
  }

  private static void countForTenant(
      Map<String, Double> countsByTenant, Tenants tenants, String match, double messageCount) {
    if (!tenants.isEmpty()) {
      countsByTenant.merge(tenants.getOwner(match).name(), messageCount, Double::sum);
    }
  }

  private static double computeSampleShare(TextReservoir reservoir) {
    return Math.sqrt(reservoir.getMessageCount());
  }

  private synchronized Interval takeInterval() {
    Interval interval = new Interval(reservoirs, countsByTenant, tenants);
    reservoirs = new LinkedHashMap<>();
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
      countForTenant(countsByTenant, tenants, match, messageCount);
    }
    return reservoirs.computeIfAbsent(
        separate ? match : OVERFLOW_MATCH, unused -> createReservoir());
  }

  private TextReservoir createReservoir() {
    return new TextReservoir(random.split());
  }
}
