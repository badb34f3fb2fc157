package dev.headstart.autoscaler.signal;

import dev.headstart.autoscaler.signal.TokenTable.Token;
import dev.headstart.autoscaler.signal.TokenTable.TokenizedText;
import dev.headstart.autoscaler.signal.TokenTable.Window;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Tells the reactions to one burst from ordinary texts, and predicts their share while the burst
 * decays. Not thread-safe.
 *
 * <p>A warning in the burst's own words adds no new token, but it raises the share above this
 * prediction. The prediction is the share of some seconds ago, corrected for the fall of the rate
 * since then. The correction's slope is fitted, because reactions need not decay with the rate.
 */
final class ReactionModel {
  private static final double MIN_LIKELIHOOD_RATIO = 10;
  private static final double SHARE_SMOOTHING = 0.003;
  private static final long TRAINING_MS = 10_000;
  private static final int LAG_INTERVALS = 40;
  private static final int LAGGED_WINDOW_INTERVALS = 60;
  // Both are fractions of the ordinary texts.
  private static final double TOLERATED_RISE = 0.02;
  private static final double DETECTED_RISE = 0.2;
  private static final double MIN_SHARE_RATIO = 0.55;
  private static final double MAX_TESTED_SHARE = 0.98;
  // The rate's noise hides the end of a decay, so the end is extrapolated from this share.
  private static final double MEASURABLE_RATE_SHARE = 0.2;
  private static final double DECAY_EXTRAPOLATION = 1.4;
  private static final long MIN_AGE_MS = 15_000;
  private static final long MAX_AGE_MS = 330_000;

  private record Shares(double reactionShare, double addedRateShare) {}

  private final TokenTable table;
  private final Deque<Shares> unlearnedShares = new ArrayDeque<>();
  private final MovingAverage laggedShare = new MovingAverage(LAGGED_WINDOW_INTERVALS);
  private final MovingAverage laggedRateShare = new MovingAverage(LAGGED_WINDOW_INTERVALS);
  private final MovingAverage recentShare = new MovingAverage(16);
  private final MovingAverage excessShare = new MovingAverage(6);
  private final LinearFit fit = new LinearFit();
  private final ShareCusum cusum = new ShareCusum(7);
  private double expectedShare = 1;
  private long ageMs;
  private long measurableDecayMs;

  ReactionModel(TokenTable table) {
    this.table = table;
  }

  /**
   * Adds one interval, and returns those of {@code texts} that are reactions.
   *
   * @param addedRateShare the share of the match's rate that is above its baseline rate
   * @param noiseMargin a further rise of the reactions' share that does not fire
   */
  List<TokenizedText> classifyInterval(
      List<TokenizedText> texts, double addedRateShare, double noiseMargin) {
    ageMs += TrafficDigest.INTERVAL_MS;
    measurableDecayMs += addedRateShare > MEASURABLE_RATE_SHARE ? TrafficDigest.INTERVAL_MS : 0;
    List<TokenizedText> reactions = texts.stream().filter(this::isReaction).toList();
    double observationCount = TokenTable.sumWeights(texts);
    if (observationCount > 0) {
      Shares shares =
          new Shares(TokenTable.sumWeights(reactions) / observationCount, addedRateShare);
      testShare(shares, observationCount, noiseMargin);
      learnShares(shares);
    }
    return reactions;
  }

  /** Returns the share of reactions that is expected without a new warning. */
  double getExpectedShare() {
    return expectedShare;
  }

  /** Returns the recent share of reactions above the expected one. */
  double getExcessShare() {
    return excessShare.getMean();
  }

  /** Returns the strength of a rise of the reactions above their expected share. */
  double getStrength() {
    return cusum.getStrength();
  }

  /** Returns whether enough reactions are known to tell new tokens from theirs. */
  boolean isTrained() {
    return ageMs >= TRAINING_MS;
  }

  /** Returns whether so few reactions remain that they can become part of the baseline. */
  boolean hasDecayed() {
    return ageMs > Math.min(MAX_AGE_MS, MIN_AGE_MS + DECAY_EXTRAPOLATION * measurableDecayMs);
  }

  /** Naive Bayes, except that ordinary words do not count against a reaction that contains them. */
  private boolean isReaction(TokenizedText text) {
    double smoothing = SHARE_SMOOTHING + 1 / (1 + table.getObservationCount(Window.BASELINE));
    double likelihoodRatio = 1;
    for (Token token : text.tokens()) {
      double reactionShare = table.getShare(token, Window.REACTIONS) + smoothing;
      double baselineShare = table.getShare(token, Window.BASELINE) + smoothing;
      likelihoodRatio *= Math.max(1, reactionShare / baselineShare);
    }
    return likelihoodRatio > MIN_LIKELIHOOD_RATIO;
  }

  private void testShare(Shares shares, double observationCount, double noiseMargin) {
    if (laggedShare.getWeight() < LAG_INTERVALS) {
      recentShare.addValue(shares.reactionShare());
      expectedShare = recentShare.getMean();
      return;
    }
    double slope = Math.max(0, Math.min(fit.computeLowestSlope(), 1));
    double rateChange = shares.addedRateShare() - laggedRateShare.getMean();
    // The share cannot fall faster than the added rate itself, wherever the fitted line leads.
    double addedRateRatio =
        computeOdds(shares.addedRateShare()) / computeOdds(laggedRateShare.getMean());
    double lowestShare =
        laggedShare.getMean() * Math.max(MIN_SHARE_RATIO, Math.min(addedRateRatio, 1));
    expectedShare = Math.max(lowestShare, Math.min(laggedShare.getMean() + slope * rateChange, 1));
    excessShare.addValue(shares.reactionShare() - expectedShare);
    double limit =
        Math.min(
            MAX_TESTED_SHARE, expectedShare + TOLERATED_RISE * (1 - expectedShare) + noiseMargin);
    cusum.addInterval(
        limit < MAX_TESTED_SHARE ? shares.reactionShare() * observationCount : 0,
        observationCount,
        limit,
        limit + DETECTED_RISE * (1 - limit));
  }

  private static double computeOdds(double share) {
    return (share + 0.01) / (1.01 - share);
  }

  private void learnShares(Shares shares) {
    unlearnedShares.add(shares);
    if (unlearnedShares.size() > LAG_INTERVALS) {
      Shares oldest = unlearnedShares.remove();
      laggedShare.addValue(oldest.reactionShare());
      laggedRateShare.addValue(oldest.addedRateShare());
      fit.addPoint(oldest.addedRateShare(), oldest.reactionShare());
    }
  }
}
