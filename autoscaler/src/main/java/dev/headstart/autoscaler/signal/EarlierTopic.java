package dev.headstart.autoscaler.signal;

/**
 * Predicts the share of a topic that is already known, such as the reactions to a burst, if no new
 * warning adds to it. Not thread-safe.
 *
 * <p>The prediction is the share's slow average, corrected for the fall of the rate since then. The
 * correction's slope is measured, because reactions need not fade with the rate.
 */
final class EarlierTopic {

  private final DetectorParameters.Topic parameters;
  private final MovingAverage latestShare = new MovingAverage(400);
  private double firstShare;
  private double firstOrdinaryShare;
  private double meanShare;
  private double meanOrdinaryShare;
  private double expectedShare;

  EarlierTopic(DetectorParameters.Topic parameters) {
    this.parameters = parameters;
  }

  /**
   * Adds one interval.
   *
   * @param ordinaryShare the match's rate before the burst, as a share of its rate now
   * @param settled if false, the topic is still rising, and the prediction restarts
   */
  void addInterval(int topicCount, int textCount, double ordinaryShare, boolean settled) {
    latestShare.addValue(topicCount / Math.max(1.0, textCount), Math.min(textCount, 25));
    double share = latestShare.getMean();
    if (!settled) {
      firstShare = share;
      meanShare = share;
      firstOrdinaryShare = ordinaryShare;
      meanOrdinaryShare = ordinaryShare;
    }
    meanShare +=
        textCount == 0
            ? 0
            : ((double) topicCount / textCount - meanShare) / parameters.averagedIntervals();
    meanOrdinaryShare += (ordinaryShare - meanOrdinaryShare) / parameters.averagedIntervals();
    double slope =
        (firstShare - meanShare) / (Math.max(0, meanOrdinaryShare - firstOrdinaryShare) + 0.01);
    double fall = Math.max(0, Math.min(slope, 1)) * Math.max(0, ordinaryShare - meanOrdinaryShare);
    meanShare = Math.min(meanShare, share + fall + parameters.toleratedFall());
    expectedShare = meanShare - fall;
  }

  /** Returns the mixture of the baseline and the context that has the expected share. */
  TopicModel.Reference computeReference(TextHistory history) {
    int feature = TopicFeatures.Subset.NEW_TOPIC.firstFeature;
    double baselineShare = history.baseline.getShare(feature);
    double contextExcess = Math.max(0, history.context.getShare(feature) - baselineShare);
    double expectedExcess = Math.max(0, expectedShare - baselineShare);
    return new TopicModel.Reference(
        Math.min(parameters.maxContextWeight(), (expectedExcess + 0.01) / (contextExcess + 0.01)),
        1 - Math.max(0, Math.min(expectedExcess, latestShare.getMean() - baselineShare)));
  }
}
