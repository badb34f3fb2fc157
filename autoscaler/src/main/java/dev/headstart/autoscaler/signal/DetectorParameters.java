package dev.headstart.autoscaler.signal;

/**
 * The parameters of the full text detectors that are not in {@code autoscaler.signals}. An interval
 * is {@link TrafficDigest#INTERVAL_MS}. After any change, compare the failures of {@code headstart
 * search} on seeds that were not used for tuning.
 */
record DetectorParameters(
    Windows windows,
    Model model,
    Evidence evidence,
    Confirmation confirmation,
    NoiseFloor noiseFloor,
    Topic topic) {
  static final DetectorParameters DEFAULTS =
      new DetectorParameters(
          new Windows(
              /* shortIntervals= */ 8,
              /* longIntervals= */ 48,
              /* baselineIntervals= */ 480,
              /* minLagIntervals= */ 24,
              /* maxLagIntervals= */ 120,
              /* storedTextsPerInterval= */ 32,
              /* minBaselineTextCount= */ 50),
          new Model(
              /* halfWeightScore= */ 2.6,
              /* maxWeight= */ 20,
              /* minTotalScore= */ 8,
              /* chanceScore= */ 0.007,
              /* minTopicRatio= */ 2.2,
              /* referenceSampleCount= */ 64),
          new Evidence(
              /* threshold= */ 5,
              /* fixedFeatureThreshold= */ 6.5,
              /* maxStrength= */ 1.5,
              /* leakPerInterval= */ 0.02,
              /* largeTopicShare= */ 0.22),
          new Confirmation(
              /* firstEvidenceStrength= */ 0.2,
              /* releaseStrength= */ 0.5,
              /* nearPeakFraction= */ 0.55,
              /* shareIntervals= */ 20,
              /* toleranceMs= */ 8000,
              /* restartRise= */ 0.75,
              /* diffuseTopicCoverage= */ 0.6),
          new NoiseFloor(
              /* minBlockMs= */ 10_000,
              /* minBlockObservations= */ 100,
              /* blockCount= */ 60,
              /* recentBlockCount= */ 2,
              /* quantile= */ 0.3,
              /* toleratedShare= */ 0.012,
              /* maxAddedShare= */ 0.3),
          new Topic(
              /* minScore= */ 2,
              /* maxTailIntervals= */ 1200,
              /* minDilution= */ 0.15,
              /* averagedIntervals= */ 120,
              /* toleratedFall= */ 0.05,
              /* maxContextWeight= */ 2));

  /**
   * The windows of {@link TextHistory}.
   *
   * @param minLagIntervals the least age at which texts enter the context
   * @param maxLagIntervals the greatest such age, and the age at which texts enter the baseline
   * @param storedTextsPerInterval bounds the memory of the context and the baseline
   * @param minBaselineTextCount no test runs until the baseline has this many texts
   */
  record Windows(
      int shortIntervals,
      int longIntervals,
      int baselineIntervals,
      int minLagIntervals,
      int maxLagIntervals,
      int storedTextsPerInterval,
      int minBaselineTextCount) {
    /** Returns the age at which a topic fills both the long window and the shortest context. */
    int getSettlingIntervals() {
      return 2 * minLagIntervals;
    }
  }

  /**
   * The feature weights of {@link TopicModel}.
   *
   * @param halfWeightScore the standard score at which a repeated token gets half its weight
   * @param minTotalScore the least total score of the baseline's texts
   * @param chanceScore keeps a test from relying on repeated tokens whose whole excess is about
   *     this share
   * @param minTopicRatio the likelihood ratio from which a text's repeated tokens count towards the
   *     topic's share
   * @param referenceSampleCount the texts that are sampled from the reference in each interval
   */
  record Model(
      double halfWeightScore,
      double maxWeight,
      double minTotalScore,
      double chanceScore,
      double minTopicRatio,
      int referenceSampleCount) {}

  /**
   * The cumulative sums of {@link TopicDetector}.
   *
   * @param threshold the sum at which a test fires, which is a strength of 1
   * @param fixedFeatureThreshold replaces it for polarities and keywords, which many ordinary texts
   *     have, so that chance gives those tests more evidence
   * @param leakPerInterval discards evidence that takes minutes to accumulate
   * @param largeTopicShare the share of a second sum, because the test for a small share gains
   *     little from each text of a large topic in common words
   */
  record Evidence(
      double threshold,
      double fixedFeatureThreshold,
      double maxStrength,
      double leakPerInterval,
      double largeTopicShare) {}

  /**
   * The rules of {@link FiringTracker}.
   *
   * @param firstEvidenceStrength the strength from which a signal's duration counts
   * @param releaseStrength the strength below which a firing ends
   * @param shareIntervals the window of the mean share that makes a firing strong
   * @param toleranceMs for this long, a firing's share may be one standard error too low
   * @param restartRise the rise that restarts a weak firing, as a fraction of {@code
   *     warning_share}. A smaller one may be the sampling noise of a steady topic.
   * @param diffuseTopicCoverage the fraction of {@code warning_share} that confirms a topic of rare
   *     tokens, which shows only in part because a token counts from its second occurrence
   */
  record Confirmation(
      double firstEvidenceStrength,
      double releaseStrength,
      double nearPeakFraction,
      int shareIntervals,
      long toleranceMs,
      double restartRise,
      double diffuseTopicCoverage) {}

  /**
   * The blocks of {@link NoiseFloorEstimator}.
   *
   * @param toleratedShare only the floor's excess over this share raises the thresholds
   * @param maxAddedShare the most by which the floor raises them
   */
  record NoiseFloor(
      long minBlockMs,
      double minBlockObservations,
      int blockCount,
      int recentBlockCount,
      double quantile,
      double toleratedShare,
      double maxAddedShare) {}

  /**
   * The treatment of a topic that is already known, in {@link TopicTracker} and {@link
   * EarlierTopic}.
   *
   * @param minScore the score above which a text belongs to the topic
   * @param maxTailIntervals the age at which an explained topic enters the baseline at the latest
   * @param minDilution the least share of the texts that is assumed not to be reactions
   * @param averagedIntervals the window of the topic's predicted share
   * @param toleratedFall a smaller fall below that prediction may be sampling noise
   */
  record Topic(
      double minScore,
      int maxTailIntervals,
      double minDilution,
      double averagedIntervals,
      double toleratedFall,
      double maxContextWeight) {}
}
