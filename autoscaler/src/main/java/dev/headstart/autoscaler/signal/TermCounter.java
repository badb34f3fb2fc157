package dev.headstart.autoscaler.signal;

import dev.headstart.core.control.RisingTerm;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * One match's recent and baseline share of each frequent term. Not thread-safe.
 *
 * <p>Both counts decay exponentially, and what leaves the recent count enters the baseline. A term
 * has risen if a likelihood-ratio test tells its two shares apart. See journal/topics.md.
 */
final class TermCounter {
  static final long PERIOD_MS = 1000;

  /** Twice the log-likelihood ratio. Among thousands of steady terms, chance rarely reaches it. */
  static final double SIGNIFICANT_SCORE = 20;

  private static final double MIN_RECENT_PERIODS = 5;
  private static final double MAX_RECENT_PERIODS = 30;

  /** Sparse texts stay recent for longer, so that a share rests on about this many. */
  private static final double RECENT_TEXT_COUNT = 100;

  private static final double BASELINE_PERIODS = 300;

  /** A risen term keeps its earlier baseline share for this long. */
  private static final int HELD_PERIODS = 60;

  private static final double MIN_SHARE = 0.02;
  private static final double MIN_RISE_RATIO = 2;
  private static final double MIN_TEXT_COUNT = 2.5;
  private static final int REPOST_SLOT_COUNT = 512;

  /** A topic and the evidence of its rise. */
  record ScoredTopic(RisingTerm topic, double score) {}

  /** {@code weight} is in messages of the open period, and the counts are in sampled texts. */
  private static final class Counts {
    float weight;
    float recentCount;
    float baselineCount;
    int risenPeriodCount;
  }

  private final Map<String, Counts> countsByTerm = new HashMap<>();
  private final int[] repostHashes = new int[REPOST_SLOT_COUNT];
  private final Counts total = new Counts();
  private int periodTextCount;

  /** The highest share that a term may have had when it was evicted. */
  private double evictedShare;

  /** Adds at most {@code maxCount} of one interval's {@code samples}, evenly spaced. */
  void addSamples(List<TextSample> samples, int maxCount) {
    int count = Math.min(samples.size(), maxCount);
    double meanWeight = samples.stream().mapToDouble(TextSample::weight).average().orElse(0);
    for (int index = 0; index < count; index++) {
      TextSample sample = samples.get(index * samples.size() / count);
      if (sample.isCopyable() && !recordRepost(sample.tokens().hashCode())) {
        continue;
      }
      double weight = sample.isCopyable() ? Math.min(sample.weight(), meanWeight) : sample.weight();
      float scaledWeight = (float) (weight * samples.size() / count);
      periodTextCount++;
      total.weight += scaledWeight;
      for (String term : sample.listTerms()) {
        countsByTerm.computeIfAbsent(term, unused -> new Counts()).weight += scaledWeight;
      }
    }
  }

  /** Ages the counts by {@link #PERIOD_MS}, and keeps at most {@code maxTermCount} terms. */
  void finishPeriod(int maxTermCount) {
    double recentPeriods = RECENT_TEXT_COUNT / Math.max(1, periodTextCount);
    double leavingShare =
        1 / Math.max(MIN_RECENT_PERIODS, Math.min(recentPeriods, MAX_RECENT_PERIODS));
    double leavingTextCount = leavingShare * getRecentCount(total);
    for (Counts counts : countsByTerm.values()) {
      boolean hasRisen = computeScore(counts) >= SIGNIFICANT_SCORE;
      counts.risenPeriodCount = hasRisen ? counts.risenPeriodCount + 1 : 0;
      boolean isHeld = hasRisen && counts.risenPeriodCount <= HELD_PERIODS;
      ageCounts(
          counts,
          leavingShare,
          isHeld
              ? leavingTextCount * getBaselineShare(counts)
              : leavingShare * getRecentCount(counts));
    }
    ageCounts(total, leavingShare, leavingTextCount);
    periodTextCount = 0;
    evictTerms(maxTermCount);
  }

  /** Returns up to {@code limit} terms with at least {@code minScore}, the highest first. */
  List<ScoredTopic> listTopics(double minScore, int limit) {
    List<ScoredTopic> topics = new ArrayList<>();
    countsByTerm.forEach(
        (term, counts) -> {
          double score = computeScore(counts);
          if (score >= minScore) {
            RisingTerm topic =
                new RisingTerm(
                    term, roundShare(getRecentShare(counts)), roundShare(getBaselineShare(counts)));
            topics.add(new ScoredTopic(topic, score));
          }
        });
    return topics.stream()
        .sorted(
            Comparator.comparingDouble(ScoredTopic::score)
                .reversed()
                .thenComparing(scored -> scored.topic().term()))
        .limit(limit)
        .toList();
  }

  int getTermCount() {
    return countsByTerm.size();
  }

  /** Returns false if a text with {@code hash} has been counted recently. */
  private boolean recordRepost(int hash) {
    int slot = Math.floorMod(hash, REPOST_SLOT_COUNT);
    boolean isNew = repostHashes[slot] != hash;
    repostHashes[slot] = hash;
    return isNew;
  }

  private void ageCounts(Counts counts, double leavingShare, double addedBaselineCount) {
    counts.recentCount = (float) ((1 - leavingShare) * getRecentCount(counts));
    counts.baselineCount =
        (float) ((1 - 1 / BASELINE_PERIODS) * counts.baselineCount + addedBaselineCount);
    counts.weight = 0;
  }

  /** Includes the open period. */
  private double getRecentCount(Counts counts) {
    return counts.recentCount
        + (counts.weight == 0 ? 0 : (double) counts.weight / total.weight * periodTextCount);
  }

  private double getRecentShare(Counts counts) {
    return Math.min(1, getRecentCount(counts) / Math.max(1, getRecentCount(total)));
  }

  private double getBaselineShare(Counts counts) {
    return Math.min(1, counts.baselineCount / Math.max(1.0, total.baselineCount));
  }

  /** Returns the G statistic of the recent and the baseline count, or 0 without a clear rise. */
  private double computeScore(Counts counts) {
    double count = getRecentCount(counts);
    double share = getRecentShare(counts);
    double baselineShare = Math.max(evictedShare, getBaselineShare(counts));
    if (count < MIN_TEXT_COUNT || share < Math.max(MIN_SHARE, MIN_RISE_RATIO * baselineShare)) {
      return 0;
    }
    double baselineCount = baselineShare * total.baselineCount;
    double pooledShare = (count + baselineCount) / (getRecentCount(total) + total.baselineCount);
    return 2 * count * Math.log(share / pooledShare)
        + (baselineCount == 0 ? 0 : 2 * baselineCount * Math.log(baselineShare / pooledShare));
  }

  private void evictTerms(int maxTermCount) {
    evictedShare *= 1 - 1 / MAX_RECENT_PERIODS;
    if (countsByTerm.size() <= maxTermCount) {
      return;
    }
    ToDoubleFunction<Counts> getRank =
        counts -> Math.max(getRecentShare(counts), getBaselineShare(counts));
    double[] ranks = countsByTerm.values().stream().mapToDouble(getRank).sorted().toArray();
    // The room for further terms spares the next periods this sort.
    double maxEvictedRank = ranks[ranks.length - 1 - maxTermCount * 3 / 4];
    countsByTerm.values().removeIf(counts -> getRank.applyAsDouble(counts) <= maxEvictedRank);
    evictedShare = Math.max(evictedShare, maxEvictedRank);
  }

  private static double roundShare(double share) {
    return Math.rint(share * 10_000) / 10_000;
  }
}
