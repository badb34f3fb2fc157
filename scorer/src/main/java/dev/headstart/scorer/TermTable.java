package dev.headstart.scorer;

import org.jspecify.annotations.Nullable;

/**
 * A fixed-size open-addressing map from token hash to term. Safe for concurrent reads once it is
 * filled and published.
 */
final class TermTable {
  private static final int INDEX_BITS = 16;
  private static final int CAPACITY = 1 << INDEX_BITS;

  private final long[] hashes = new long[CAPACITY];
  private final @Nullable Term[] terms = new Term[CAPACITY];
  private int size;

  TermTable copyTable() {
    TermTable copy = new TermTable();
    System.arraycopy(hashes, 0, copy.hashes, 0, CAPACITY);
    System.arraycopy(terms, 0, copy.terms, 0, CAPACITY);
    copy.size = size;
    return copy;
  }

  @Nullable Term get(long hash) {
    return terms[findSlot(hash)];
  }

  void put(long hash, Term term) {
    int slot = findSlot(hash);
    if (terms[slot] == null && ++size > CAPACITY / 2) {
      throw new IllegalStateException("the lexicon exceeds " + CAPACITY / 2 + " keys");
    }
    hashes[slot] = hash;
    terms[slot] = term;
  }

  private int findSlot(long hash) {
    int slot = (int) (hash >>> (Long.SIZE - INDEX_BITS));
    while (terms[slot] != null && hashes[slot] != hash) {
      slot = (slot + 1) & (CAPACITY - 1);
    }
    return slot;
  }
}
