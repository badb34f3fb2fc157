package dev.headstart.autoscaler.signal;

import dev.headstart.autoscaler.signal.TopicFeatures.Subset;
import dev.headstart.autoscaler.signal.TopicModel.Reference;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * A CUSUM test for a new topic among a match's texts. Not thread-safe.
 *
 * <p>It sums the log-likelihood ratio of a raised share of the topic against a tolerated share, and
 * so fires after as many texts as the signal's strength requires.
 */
final class TopicDetector {

  /**
   * Shares of a match's texts.
   *
   * @param firing the smallest share of a topic that fires
   * @param strong the share at which a firing can be confirmed
   * @param noiseMargin the multiple of the test's noise floor that is added to both
   * @param dilution the share of the texts that are no reactions, which may be all that a warning
   *     replaces
   */
  record Thresholds(double firing, double strong, double noiseMargin, double dilution) {}

  final Subset subset;
  final TopicModel model;
  private final DetectorParameters.Evidence parameters;
  private final FiringTracker tracker;
  // Drift affects each subset and reference differently, so no test takes another's floor.
  private final NoiseFloorEstimator noiseFloor;
  // Both span 1 to 3 s, depending on the number of texts.
  private final MovingAverage excessShare = new MovingAverage(100);
  private final MovingAverage referenceShare = new MovingAverage(100);
  private double evidenceThreshold;
  private double smallTopicEvidence;
  private double largeTopicEvidence;
  private boolean firingReported;

  TopicDetector(
      DetectorParameters allParameters,
      TextHistory history,
      Subset subset,
      long minDurationMs,
      double warningShare) {
    this.subset = subset;
    parameters = allParameters.evidence();
    evidenceThreshold = parameters.threshold();
    noiseFloor = new NoiseFloorEstimator(allParameters.noiseFloor());
    model = new TopicModel(allParameters.model(), history, subset);
    tracker =
        new FiringTracker(allParameters.confirmation(), subset.signal, minDurationMs, warningShare);
  }

  /**
   * Tests one interval's texts, which must not be in the history yet.
   *
   * @param mayFire if false, only the strength and the share are updated
   * @param startMs the start of a firing that begins now
   */
  void addTexts(
      List<char[]> texts,
      Reference reference,
      Thresholds thresholds,
      boolean mayFire,
      long startMs) {
    // Drifting topics do not affect the configured keywords.
    double noise =
        subset == Subset.CONFIGURED_KEYWORD
            ? 0
            : noiseFloor.computeAddedShare(thresholds.noiseMargin());
    double[] ratios = new double[texts.size()];
    if (!texts.isEmpty()) {
      model.setReference(reference);
      Arrays.setAll(ratios, index -> model.computeLikelihoodRatio(texts.get(index)));
      double expectedShare = model.measureReferenceShare();
      double weight = Math.max(8, Math.min(texts.size(), 30));
      referenceShare.addValue(expectedShare, weight);
      excessShare.addValue(model.measureTopicShare(texts) - expectedShare, weight);
    }
    // With this ratio, the evidence for a topic of rare tokens grows above thresholds.firing().
    double smallShare = 2.2 * thresholds.dilution() * thresholds.firing();
    smallTopicEvidence = addEvidence(smallTopicEvidence, ratios, smallShare, thresholds, noise);
    largeTopicEvidence =
        addEvidence(
            largeTopicEvidence,
            ratios,
            Math.max(smallShare, parameters.largeTopicShare()),
            thresholds,
            noise);
    tracker.addInterval(
        mayFire ? getEvidence() / parameters.threshold() : 0,
        getShare(),
        thresholds.strong() + noise,
        texts.size(),
        startMs);
    // A higher evidenceThreshold must not shorten the measured duration of a brief warning.
    firingReported =
        tracker
            .getFiring()
            .filter(firing -> firingReported || firing.confirmed() || getStrength() >= 1)
            .isPresent();
  }

  /** Counts the latest interval, of {@code textCount} texts, towards the noise floor. */
  void updateNoiseFloor(int textCount) {
    noiseFloor.addInterval(getShare(), textCount);
  }

  double getNoiseFloor() {
    return noiseFloor.getShare();
  }

  /**
   * While {@code drifting}, topics raise most false alerts, so fewer by chance would save little.
   */
  void selectEvidenceThreshold(boolean drifting) {
    evidenceThreshold =
        subset.hasFixedFeatures() && !drifting
            ? parameters.fixedFeatureThreshold()
            : parameters.threshold();
  }

  void resetEvidence() {
    smallTopicEvidence = 0;
    largeTopicEvidence = 0;
    excessShare.addValue(0, Double.MAX_VALUE);
    tracker.addInterval(0, 0, 1, 0, 0);
    firingReported = false;
  }

  /** Returns the evidence, normalized so that the test fires at 1. */
  double getStrength() {
    return getEvidence() / evidenceThreshold;
  }

  /** Returns the share of the latest texts that the topic has replaced. */
  double getShare() {
    return Math.max(0, excessShare.getMean()) / Math.max(0.5, 1 - referenceShare.getMean());
  }

  Optional<TextFiring> getFiring() {
    return firingReported ? tracker.getFiring() : Optional.empty();
  }

  private double getEvidence() {
    return Math.max(smallTopicEvidence, largeTopicEvidence);
  }

  /** Returns the new sum of the test for a topic of {@code topicShare}. */
  private double addEvidence(
      double sum, double[] ratios, double topicShare, Thresholds thresholds, double noise) {
    double toleratedShare =
        thresholds.dilution() * Math.max(thresholds.firing() / 3, topicShare / 8) + noise;
    double raisedShare = Math.min(0.95, topicShare + 1.5 * noise);
    double evidence = -thresholds.dilution() * parameters.leakPerInterval();
    for (double ratio : ratios) {
      evidence += Math.log((1 + raisedShare * (ratio - 1)) / (1 + toleratedShare * (ratio - 1)));
    }
    return Math.max(0, Math.min(sum + evidence, parameters.maxStrength() * evidenceThreshold));
  }
}
