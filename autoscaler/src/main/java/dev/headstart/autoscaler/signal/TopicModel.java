package dev.headstart.autoscaler.signal;

import dev.headstart.autoscaler.signal.TopicFeatures.Subset;
import java.util.List;

/**
 * Estimates how much likelier a text is in a new topic than in a reference. Not thread-safe.
 *
 * <p>A text's score is the sum of the weights of its features in one {@link Subset}, so no feature
 * need be significant by itself. The weights are fitted to past texts and applied to later ones, in
 * which a feature that was selected by chance has no excess.
 */
final class TopicModel {

  private final DetectorParameters.Model parameters;
  private final TextHistory history;
  private final Subset subset;
  private Reference reference = Reference.BASELINE;
  // The part of the reference that one text of each window is.
  private double baselineTextShare;
  private double contextTextShare;
  private double referenceScore = 1;
  private long sampleIndex;

  /**
   * A mixture of the baseline and the context.
   *
   * @param contextWeight the context's part; above 1 if the context lags a rising topic
   * @param minBaselineShare the least share of the texts that an earlier topic leaves ordinary
   */
  record Reference(double contextWeight, double minBaselineShare) {
    static final Reference BASELINE = new Reference(0, 1);
  }

  TopicModel(DetectorParameters.Model parameters, TextHistory history, Subset subset) {
    this.parameters = parameters;
    this.history = history;
    this.subset = subset;
  }

  /** Prepares the model for the texts of the next interval. */
  void setReference(Reference reference) {
    this.reference = reference;
    // Ordinary tokens must not seem to rise when reactions that the baseline has learned fade.
    // Drift marks texts too, so this would overstate the baseline's polarities and keywords.
    double ordinaryShare =
        subset.hasFixedFeatures()
            ? 1
            : Math.max(0.5, 1 - history.baseline.getShare(Subset.NEW_TOPIC.firstFeature));
    baselineTextShare = 1 / (ordinaryShare * history.baseline.getTextCount());
    contextTextShare = reference.contextWeight / (history.context.getTextCount() + 1);
    // The mixture is fitted to the repeated tokens, and may understate the reactions' rare ones.
    contextTextShare *= subset == Subset.UNSEEN_TOKENS ? 1.2 : 1;
    double score = 0;
    double variance = 0;
    for (int feature = history.longWindow.findFeature(subset.firstFeature);
        feature >= 0 && feature < subset.endFeature;
        feature = history.longWindow.findFeature(feature + 1)) {
      double weight = computeWeight(feature, 1);
      if (weight > 0) {
        double share = computeShare(feature, 0);
        score += weight * share;
        variance += weight * weight * share * Math.max(0.25, 1 - share) * getTextShare();
      }
    }
    // An upper bound of the reference's mean score, even if none of its texts has a weight.
    referenceScore = score + Math.sqrt(variance) + parameters.minTotalScore() * baselineTextShare;
    referenceScore += subset == Subset.REPEATED_TOKENS ? parameters.chanceScore() : 0;
  }

  double computeScore(char[] features) {
    return sumWeights(features, 0);
  }

  double computeLikelihoodRatio(char[] features) {
    return computeScore(features) / referenceScore;
  }

  /** Returns the share of {@code texts} that the model attributes to the topic. */
  double measureTopicShare(List<char[]> texts) {
    return (double) texts.stream().filter(text -> isOnTopic(text, 0)).count() / texts.size();
  }

  /** Returns the same share for a new sample of the reference. */
  double measureReferenceShare() {
    double share = sampleTopicShare(history.baseline.getTexts());
    return reference.contextWeight > 0 && history.context.getTextCount() > 0
        ? share + reference.contextWeight * (sampleTopicShare(history.context.getTexts()) - share)
        : share;
  }

  private double sampleTopicShare(List<char[]> texts) {
    int count = 0;
    for (int index = 0; index < parameters.referenceSampleCount(); index++) {
      // The stride is a prime.
      char[] features = texts.get((int) (sampleIndex++ * 104_729 % texts.size()));
      count += isOnTopic(features, 1) ? 1 : 0;
    }
    return (double) count / parameters.referenceSampleCount();
  }

  private boolean isOnTopic(char[] features, int omittedCount) {
    double minRatio = subset == Subset.REPEATED_TOKENS ? parameters.minTopicRatio() : 0;
    return sumWeights(features, omittedCount) > minRatio * referenceScore;
  }

  private double sumWeights(char[] features, int omittedCount) {
    double sum = 0;
    for (char feature : features) {
      if (feature >= subset.firstFeature && feature < subset.endFeature) {
        sum += computeWeight(feature, omittedCount);
      }
    }
    return sum;
  }

  /** {@code omittedCount} is 1 for a text of the reference, which must not count itself. */
  private double computeWeight(int feature, int omittedCount) {
    TextWindow recent = history.longWindow;
    if (subset == Subset.UNSEEN_TOKENS) {
      int contextCount = reference.contextWeight > 0 ? history.context.getCount(feature) : 0;
      boolean unseen = history.baseline.getCount(feature) + contextCount <= omittedCount;
      return unseen && recent.getCount(feature) > 0 ? 1 : 0;
    }
    if (!subset.hasTokens()) {
      return 1;
    }
    if (recent.getCount(feature) < 2) {
      return 0;
    }
    // A step shows first in the short window, and a weak or gradual rise in the long one.
    double share = computeShare(feature, omittedCount);
    return Math.max(
        computeExcess(history.shortWindow, feature, share), computeExcess(recent, feature, share));
  }

  /** Returns the share of the reference's texts that have {@code feature}. */
  private double computeShare(int feature, int omittedCount) {
    double baselineShare = history.baseline.getCount(feature) * baselineTextShare;
    double mixedShare =
        (1 - reference.contextWeight) * baselineShare
            + Math.max(0, history.context.getCount(feature) - omittedCount) * contextTextShare;
    // The context may be too small to have a token, or may predate the fading of an earlier topic.
    double minShare =
        subset == Subset.UNSEEN_TOKENS ? 0 : reference.minBaselineShare * baselineShare;
    return Math.max(0, Math.max(minShare, mixedShare) - omittedCount * baselineTextShare);
  }

  private double getTextShare() {
    return Math.max(baselineTextShare, contextTextShare);
  }

  /** Returns the relative excess over {@code share}, discounted by the chance that it is noise. */
  private double computeExcess(TextWindow window, int feature, double share) {
    double textShare = getTextShare();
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
    double ratio = squaredScore / (parameters.halfWeightScore() * parameters.halfWeightScore());
    double odds = ratio * ratio * ratio;
    return Math.min(
        parameters.maxWeight(), odds / (1 + odds) * (count - expected) / (expected + 0.5));
  }
}
