package dev.headstart.broker.shard.state;

import dev.headstart.core.record.ScoreRun;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Collects the keys of one {@link ScoreRun}, and then stores their new states in the key table and
 * the match index. Used by the apply thread only.
 */
final class RunBuilder {
  private final KeyTable keys;
  private final MatchIndex matchIndex;
  private final KeysByMatch matches;
  private final int[] keyIds = new int[ScoreRun.MAX_MESSAGES];
  private final char[] keyIndexes = new char[ScoreRun.MAX_MESSAGES];

  /** The key's index in the run + 1, or 0 for a key that is not in it. */
  private int[] indexCodesByKeyId = new int[16];

  private int keyCount;
  private int messageCount;

  RunBuilder(KeyTable keys, MatchIndex matchIndex) {
    this.keys = keys;
    matches = new KeysByMatch(keys.getDictionary());
    this.matchIndex = matchIndex;
  }

  int getMessageCount() {
    return messageCount;
  }

  boolean isFull(int maxKeyCount) {
    return messageCount == ScoreRun.MAX_MESSAGES || keyCount == maxKeyCount;
  }

  /** Adds messages from {@code start} on until the run is full, and returns the next index. */
  int addMessages(int[] messageKeyIds, int start, int maxKeyCount) {
    KeyDictionary dictionary = keys.getDictionary();
    if (indexCodesByKeyId.length < dictionary.getKeyIdLimit()) {
      indexCodesByKeyId = Arrays.copyOf(indexCodesByKeyId, dictionary.getKeyIdLimit());
    }
    int index = start;
    // Whether a key is new is unpredictable, so the loop has no branch on it.
    for (; index < messageKeyIds.length && !isFull(maxKeyCount); index++) {
      int keyId = messageKeyIds[index];
      int code = indexCodesByKeyId[keyId];
      int newCount = (code - 1) >>> (Integer.SIZE - 1);
      keyIds[keyCount] = keyId;
      keyCount += newCount;
      code += newCount * keyCount;
      indexCodesByKeyId[keyId] = code;
      keyIndexes[messageCount++] = (char) (code - 1);
      dictionary.retainKey(keyId, KeyDictionary.Holder.KEY_TABLE);
    }
    return index;
  }

  /** Returns the run of the added messages, with each key's state before it. */
  ScoreRun createRun(float[] scores, String @Nullable [] models) {
    long[] sequences = new long[keyCount];
    double[] keyScores = new double[keyCount];
    for (int index = 0; index < keyCount; index++) {
      sequences[index] = keys.getSequence(keyIds[index]);
      keyScores[index] = keys.getScore(keyIds[index]);
    }
    return new ScoreRun(
        sequences, keyScores, scores, Arrays.copyOf(keyIndexes, messageCount), models);
  }

  /** Stores the states of {@code run}, whose scores must all be folded, and starts the next run. */
  void finishRun(ScoreRun run, long firstOffset, long clockMs) {
    long endOffset = firstOffset + messageCount;
    for (int index = 0; index < keyCount; index++) {
      indexCodesByKeyId[keyIds[index]] = 0;
    }
    matches.countKeys(keyIds, keyCount);
    for (int index = 0; index < matches.getSize(); index++) {
      matchIndex.addRun(matches.getMatch(index).name(), firstOffset, endOffset);
    }
    keys.putRows(keyIds, keyCount, run, endOffset, clockMs);
    keyCount = 0;
    messageCount = 0;
  }
}
