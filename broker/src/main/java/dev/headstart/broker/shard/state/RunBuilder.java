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
  private final int[] keyIds = new int[ScoreRun.MAX_MESSAGES];
  private final char[] keyIndexes = new char[ScoreRun.MAX_MESSAGES];

  /** The key's index in the run + 1, or 0 for a key that is not in it. */
  private int[] indexCodesByKeyId = new int[16];

  /** The {@link #runNumber} of the latest run with the match. */
  private long[] runNumbersByMatchId = new long[16];

  private long runNumber;
  private int keyCount;
  private int messageCount;

  RunBuilder(KeyTable keys, MatchIndex matchIndex) {
    this.keys = keys;
    this.matchIndex = matchIndex;
  }

  int getKeyCount() {
    return keyCount;
  }

  int getMessageCount() {
    return messageCount;
  }

  void addMessage(int keyId) {
    if (keyId >= indexCodesByKeyId.length || indexCodesByKeyId[keyId] == 0) {
      indexCodesByKeyId = KeyDictionary.growArray(indexCodesByKeyId, keyId);
      keyIds[keyCount++] = keyId;
      indexCodesByKeyId[keyId] = keyCount;
      keys.prepareRow(keyId);
    }
    keyIndexes[messageCount++] = (char) (indexCodesByKeyId[keyId] - 1);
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
    KeyDictionary dictionary = keys.getDictionary();
    runNumber++;
    for (int index = 0; index < keyCount; index++) {
      indexCodesByKeyId[keyIds[index]] = 0;
      int matchId = dictionary.getMatchId(keyIds[index]);
      if (matchId >= runNumbersByMatchId.length) {
        runNumbersByMatchId = Arrays.copyOf(runNumbersByMatchId, 2 * matchId);
      }
      if (runNumbersByMatchId[matchId] != runNumber) {
        runNumbersByMatchId[matchId] = runNumber;
        matchIndex.addRun(dictionary.getMatch(matchId).name(), firstOffset, endOffset);
      }
    }
    keys.putRows(keyIds, keyCount, run, endOffset, clockMs);
    keyCount = 0;
    messageCount = 0;
  }
}
