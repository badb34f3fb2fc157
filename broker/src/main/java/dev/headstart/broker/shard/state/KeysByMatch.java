package dev.headstart.broker.shard.state;

/** Counts keys by their matches, in order of each match's first key. Not thread-safe. */
final class KeysByMatch {
  private final KeyDictionary dictionary;
  private int[] countsByMatchId = {};
  private int[] matchIds = {};
  private int size;

  KeysByMatch(KeyDictionary dictionary) {
    this.dictionary = dictionary;
  }

  /** Replaces the counts with those of the first {@code keyCount} of {@code keyIds}. */
  void countKeys(int[] keyIds, int keyCount) {
    for (int index = 0; index < size; index++) {
      countsByMatchId[matchIds[index]] = 0;
    }
    countsByMatchId = KeyDictionary.growArray(countsByMatchId, dictionary.getMatchIdLimit());
    matchIds = KeyDictionary.growArray(matchIds, dictionary.getMatchIdLimit());
    int matchCount = 0;
    for (int index = 0; index < keyCount; index++) {
      int matchId = dictionary.getMatchId(keyIds[index]);
      matchIds[matchCount] = matchId;
      matchCount += (countsByMatchId[matchId]++ - 1) >>> (Integer.SIZE - 1);
    }
    size = matchCount;
  }

  int getSize() {
    return size;
  }

  KeyDictionary.Match getMatch(int index) {
    return dictionary.getMatch(matchIds[index]);
  }

  int getMatchId(int index) {
    return matchIds[index];
  }

  int getCount(int index) {
    return countsByMatchId[matchIds[index]];
  }
}
