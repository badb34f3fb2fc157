package dev.headstart.autoscaler.signal;

import dev.headstart.autoscaler.signal.TopicFeatures.Group;
import java.util.Arrays;
import java.util.List;

/**
 * Estimates how much likelier a text is in a new topic than in a reference. Not thread-safe.
 *
 * <p>A feature's weight is its recent excess over the reference, discounted by the chance that this
 * is noise, and a text's score is the sum of its weights. No feature need be significant by itself.
 * The model is fitted to past texts and applied to later ones, in which a feature that was selected
 * by chance has no excess.
 */
final class TopicModel {
  // The standard scores at which a common token, and a rare one or a group, get half their weight.
  private static final double COMMON_HALF_SCORE = 3.2;
  private static final double RARE_HALF_SCORE = 2.2;
  private static final double RARE_TOKEN_SHARE = 0.005;
  private static final double MAX_WEIGHT = 20;
  // More of an earlier topic is a small ratio, which tokens selected by chance would outweigh.
  private static final double NEW_TOPIC_GAIN = 20;
  private static final double MIN_TOTAL_SCORE = 8;
  // A text with this likelihood ratio counts towards the topic's share.
  private static final double MIN_TOPIC_RATIO = 2.2;
  private static final int REFERENCE_SAMPLE_COUNT = 64;

  private final TextHistory history;
  private final int firstFeature;
  private final float[] weights;
  // Leave-one-out weights, for texts that are themselves counted in the reference.
  private final float[] referenceWeights;
  private double contextWeight;
  private double referenceScore = 1;
  private double coverage = 1;
  private long sampleIndex;

  /** Uses only the features from {@code firstFeature} and below {@code featureCount}. */
  TopicModel(TextHistory history, int firstFeature, int featureCount) {
    this.firstFeature = firstFeature;
    this.history = history;
    weights = new float[featureCount];
    referenceWeights = new float[featureCount];
  }

  /**
   * Fits the weights. A feature's reference share is the larger of its share in the baseline and in
   * a mixture of baseline and context, so the fading of an earlier topic is no excess.
   *
   * @param contextWeight the context's part of that mixture, from 0 to 1
   */
  void fitWeights(double contextWeight) {
    this.contextWeight = contextWeight;
    Arrays.fill(weights, 0);
    Arrays.fill(referenceWeights, 0);
    TextWindow baseline = history.baseline;
    // Otherwise ordinary tokens would seem to rise when reactions that the baseline has learned
    // fade.
    double ordinaryShare = Math.max(0.5, 1 - baseline.getShare(Group.NEW_TOPIC.feature));
    double baselineTextShare = 1 / (ordinaryShare * baseline.getTextCount());
    double contextTextShare = contextWeight / (history.context.getTextCount() + 1);
    double textShare = Math.max(baselineTextShare, contextTextShare);
    double score = 0;
    double variance = 0;
    double topicScore = 1;
    double frequentScore = 1;
    for (int feature = history.longWindow.findRepeatedFeature(firstFeature);
        feature >= 0 && feature < weights.length;
        feature = history.longWindow.findRepeatedFeature(feature + 1)) {
      double baselineShare = baseline.getShare(feature) / ordinaryShare;
      double added = contextWeight * (history.context.getShare(feature) - baselineShare);
      double share = baselineShare + Math.max(0, added);
      double shareWithoutOneText =
          added > 0
              ? Math.max(baselineShare, share - contextTextShare)
              : Math.max(0, share - baselineTextShare);
      double referenceWeight = computeWeight(feature, shareWithoutOneText, textShare);
      // The test against the baseline defines NEW_TOPIC, and so cannot use it.
      if (referenceWeight > 0 && (contextWeight > 0 || feature != Group.NEW_TOPIC.feature)) {
        weights[feature] = (float) computeWeight(feature, share, textShare);
        referenceWeights[feature] = (float) referenceWeight;
        int count = history.longWindow.getCount(feature);
        topicScore += weights[feature] * count;
        frequentScore +=
            count > Math.max(4, RARE_TOKEN_SHARE * history.longWindow.getTextCount())
                    && feature != Group.UNSEEN_TOKEN.feature
                ? weights[feature] * count
                : 0;
        score += referenceWeight * share;
        variance +=
            referenceWeight * referenceWeight * share * Math.max(0.25, 1 - share) * textShare;
      }
    }
    coverage = frequentScore / topicScore;
    // An upper bound of the reference's mean score, even if none of its texts has a weight.
    referenceScore = score + Math.sqrt(variance) + MIN_TOTAL_SCORE * baselineTextShare;
  }

  /** Returns whether the topic consists mostly of rare tokens, of which many have no weight yet. */
  boolean isDiffuse() {
    return coverage < 0.4;
  }

  double computeScore(char[] features) {
    return sumWeights(features, weights);
  }

  double computeLikelihoodRatio(char[] features) {
    return computeScore(features) / referenceScore;
  }

  /** Returns the share of {@code texts} that the model attributes to the topic. */
  double measureTopicShare(List<char[]> texts) {
    int count = 0;
    for (char[] features : texts) {
      count += computeLikelihoodRatio(features) > MIN_TOPIC_RATIO ? 1 : 0;
    }
    return (double) count / texts.size();
  }

  /** Returns the same share for a new sample of the reference. */
  double measureReferenceShare() {
    double share = sampleTopicShare(history.baseline.getTexts());
    return contextWeight > 0 && history.context.getTextCount() > 0
        ? share + contextWeight * (sampleTopicShare(history.context.getTexts()) - share)
        : share;
  }

  /** Returns how many of the latest texts have {@code feature} beyond the expected number. */
  double getExcessCount(int feature) {
    return history.shortWindow.getCount(feature) * weights[feature] / (1 + weights[feature]);
  }

  private double sampleTopicShare(List<char[]> texts) {
    int count = 0;
    for (int index = 0; index < REFERENCE_SAMPLE_COUNT; index++) {
      // The stride is a prime.
      char[] features = texts.get((int) (sampleIndex++ * 104_729 % texts.size()));
      count += sumWeights(features, referenceWeights) > MIN_TOPIC_RATIO * referenceScore ? 1 : 0;
    }
    return (double) count / REFERENCE_SAMPLE_COUNT;
  }

  private static double sumWeights(char[] features, float[] featureWeights) {
    double sum = 0;
    for (char feature : features) {
      sum += feature < featureWeights.length ? featureWeights[feature] : 0;
    }
    return sum;
  }

  /** A step shows first in the short window, and a weak or gradual rise in the long one. */
  private double computeWeight(int feature, double share, double textShare) {
    return Math.max(
        computeWeight(history.shortWindow, feature, share, textShare),
        computeWeight(history.longWindow, feature, share, textShare));
  }

  private static double computeWeight(
      TextWindow window, int feature, double share, double textShare) {
    double count = window.getCount(feature);
    double expected = (share + textShare / 2) * window.getTextCount();
    if (count < 2 || count <= expected) {
      return 0;
    }
    // The square root stabilizes the variance of a count.
    double squaredScore =
        4
            * (count + expected - 2 * Math.sqrt(count * expected))
            / (1 + textShare * window.getTextCount())
            / Math.max(0.25, 1 - share);
    double halfScore =
        expected < 1 || feature < TopicFeatures.FIRST_HASHED_FEATURE
            ? RARE_HALF_SCORE
            : COMMON_HALF_SCORE;
    double ratio = squaredScore / (halfScore * halfScore);
    double odds = ratio * ratio * ratio;
    double gain = feature == Group.NEW_TOPIC.feature ? NEW_TOPIC_GAIN : 1;
    return Math.min(MAX_WEIGHT, gain * odds / (1 + odds) * (count - expected) / (expected + 0.5));
  }
}
