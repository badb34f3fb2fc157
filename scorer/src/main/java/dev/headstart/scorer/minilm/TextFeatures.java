package dev.headstart.scorer.minilm;

/**
 * The model's input for one text.
 *
 * @param tokenIds WordPiece ids, between the start and end markers
 * @param ngramIds distinct rows of the n-gram table, in ascending order
 * @param lexiconFeatures the English, multilingual and symbol-only lexicon scores
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
record TextFeatures(int[] tokenIds, int[] ngramIds, float[] lexiconFeatures) {}
