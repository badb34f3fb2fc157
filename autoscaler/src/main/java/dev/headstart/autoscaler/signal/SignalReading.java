package dev.headstart.autoscaler.signal;

import java.util.List;

/**
 * One match's detector outputs. A strength is normalized so that the detector fires at 1.
 *
 * @param rate offered messages per second
 * @param slope change of {@code rate} per second
 * @param baselineRate the match's recent rate outside bursts
 * @param sentiment recent mean lexicon score in [-1, 1]
 * @param sentimentStrength strength of the swing of {@code sentiment} from its baseline
 * @param keywordStrength strength of the strongest test over the tokens
 * @param keywordShare share of recent messages that a new topic has replaced
 * @param firings the text signals that fire
 */
public record SignalReading(
    double rate,
    double slope,
    double baselineRate,
    double sentiment,
    double sentimentStrength,
    double keywordStrength,
    double keywordShare,
    List<TextFiring> firings) {
  /** Returns the reading of a match that has had no sampled text. */
  public static SignalReading ofRates(RateDetector rates) {
    return new SignalReading(
        rates.getRate(1), rates.getSlope(), rates.getBaselineRate(), 0, 0, 0, 0, List.of());
  }

  /** Returns this reading with other firings, and with at least the given strengths. */
  public SignalReading withFirings(
      List<TextFiring> otherFirings, double minSentimentStrength, double minKeywordStrength) {
    return new SignalReading(
        rate,
        slope,
        baselineRate,
        sentiment,
        Math.max(sentimentStrength, minSentimentStrength),
        Math.max(keywordStrength, minKeywordStrength),
        keywordShare,
        otherFirings);
  }
}
