package dev.headstart.workload.generator;

/** How the texts of a warning differ from ordinary texts. */
public enum WarningForm {
  /** Goal phrases, which the reactions use too. */
  EXCITED,
  /** An ordinary text with one of ten new words. */
  NEW_WORDS,
  /** An ordinary text with two of 300 new words. */
  MANY_WORDS,
  /** An ordinary text with two of five words, of which 15% of ordinary texts have one. */
  COMMON_WORDS,
  /** "GOAL" and nothing else. */
  ONE_WORD,
  /** An ordinary text with one of five emoji. */
  EMOJI,
  /** Chinese goal phrases, without spaces. */
  UNSPACED,
  /** An ordinary text with two positive or two negative words, which 24% of ordinary texts have. */
  SENTIMENT
}
