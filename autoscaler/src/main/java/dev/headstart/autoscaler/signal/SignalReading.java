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
 * @param keywordStrength strength of the rise in the share of surging tokens
 * @param keywordStepStrength strength of a further rise in that share while it is high
 * @param keywordShare share of recent messages with a surging token, above the baseline share
 * @param repeatedShare share of recent messages that are copies of one dominant text
 * @param textQuality how far the shares can be trusted
 * @param keywords the tokens that surge most; this is users' text, to be escaped on display
 */
public record SignalReading(
    double rate,
    double slope,
    double baselineRate,
    double sentiment,
    double sentimentStrength,
    double keywordStrength,
    double keywordStepStrength,
    double keywordShare,
    double repeatedShare,
    TextQuality textQuality,
    List<String> keywords) {

  /** Whether the size of a text signal can be measured. */
  public enum TextQuality {
    /** The shares are accurate. */
    MEASURABLE,
    /** Few distinct texts or a short baseline: the shares are underestimates. */
    SPARSE,
    /** Reactions to a burst dilute the share of a new warning. */
    AFTER_BURST
  }
}
