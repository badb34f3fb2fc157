package dev.headstart.scorer;

/**
 * A lexicon entry.
 *
 * @param valence the term's own sentiment, from -4 to 4
 * @param multiplier the factor for the next sentiment term: negative for "not", above 1 for "very"
 */
record Term(float valence, float multiplier) {}
