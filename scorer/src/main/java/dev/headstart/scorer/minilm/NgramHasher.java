package dev.headstart.scorer.minilm;

import java.util.Arrays;

/** Hashes a text's words, word pairs and character 3- to 5-grams to rows of the n-gram table. */
final class NgramHasher {
  private static final int ID_BITS = 18;
  private static final int MIN_NGRAM_CHARS = 3;
  private static final int MAX_NGRAM_CHARS = 5;
  private static final int MAX_IDS_PER_CHAR = 3;
  private static final long WORD_SEED = 1;
  private static final long CHARACTER_SEED = 2;

  private NgramHasher() {}

  /** Returns distinct ids in ascending order. A word is a run of letters. */
  static int[] hashNgrams(String text) {
    char[] chars = (" " + text + " ").toCharArray();
    int[] ids = new int[MAX_IDS_PER_CHAR * chars.length];
    int idCount = 0;
    long previousWordHash = 0;
    int wordStart = 1;
    for (int wordEnd = 1; wordEnd < chars.length; wordEnd++) {
      if (Character.isLetter(chars[wordEnd])) {
        continue;
      }
      chars[wordEnd] = ' ';
      if (wordEnd > wordStart) {
        long wordHash = hashRange(WORD_SEED, chars, wordStart, wordEnd);
        ids[idCount++] = toId(wordHash);
        ids[idCount++] = toId(hashRange(previousWordHash, chars, wordStart, wordEnd));
        previousWordHash = wordHash;
        // Character n-grams include the space on each side of the word.
        for (int length = MIN_NGRAM_CHARS; length <= MAX_NGRAM_CHARS; length++) {
          for (int from = wordStart - 1; from + length <= wordEnd + 1; from++) {
            ids[idCount++] = toId(hashRange(CHARACTER_SEED, chars, from, from + length));
          }
        }
      }
      wordStart = wordEnd + 1;
    }
    return sortDistinct(ids, idCount);
  }

  private static long hashRange(long seed, char[] chars, int from, int to) {
    long hash = seed;
    for (int index = from; index < to; index++) {
      hash = hash * 0x100000001B3L + chars[index];
    }
    return hash;
  }

  private static int toId(long hash) {
    return (int) ((hash * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - ID_BITS));
  }

  private static int[] sortDistinct(int[] ids, int idCount) {
    Arrays.sort(ids, 0, idCount);
    int distinctCount = 0;
    for (int index = 0; index < idCount; index++) {
      if (distinctCount == 0 || ids[index] != ids[distinctCount - 1]) {
        ids[distinctCount++] = ids[index];
      }
    }
    return Arrays.copyOf(ids, distinctCount);
  }
}
