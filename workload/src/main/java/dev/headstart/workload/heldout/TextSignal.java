package dev.headstart.workload.heldout;

import java.util.List;

/**
 * A warning or decoy in one match's texts. Its share of the match's messages moves linearly from
 * {@code startShare} to {@code maxShare} in {@code riseMs}, to {@code endShare} at {@code endMs},
 * and to zero in another {@link #FADE_MS}.
 *
 * @param rateGain the relative increase of the match's baseline rate per unit of share
 * @param phraseSets each message uses one of them; if empty, all messages repost one real text
 * @param variant selects the player and the most frequent phrases, or the reposted text
 */
record TextSignal(
    long startMs,
    long riseMs,
    long endMs,
    double startShare,
    double maxShare,
    double endShare,
    double rateGain,
    List<PhraseSet> phraseSets,
    int variant) {
  static final long FADE_MS = 8000;

  double getShare(long timeMs) {
    if (timeMs < startMs || timeMs >= endMs + FADE_MS) {
      return 0;
    }
    long maxMs = startMs + riseMs;
    if (timeMs < maxMs) {
      return startShare + (maxShare - startShare) * (timeMs - startMs) / riseMs;
    }
    return timeMs < endMs
        ? maxShare + (endShare - maxShare) * (timeMs - maxMs) / (endMs - maxMs)
        : endShare * (endMs + FADE_MS - timeMs) / FADE_MS;
  }
}
