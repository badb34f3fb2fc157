package dev.headstart.workload.generator;

/** A signal that no burst follows. */
enum DecoyKind {
  /** Drawn from the same distribution as a real warning, events included. */
  LOOKALIKE,
  /** A few seconds of excitement, with a small rise in the rate. */
  NEAR_MISS,
  /** A weak change of sentiment in either direction. */
  SENTIMENT_DRIFT,
  /** A trending subject that has nothing to do with the match. */
  OFF_TOPIC,
  /** Bots that repeat one text with football keywords. */
  SPAM,
  /** A {@code var_review} event alone. */
  VAR_REVIEW
}
