package dev.headstart.workload.audit;

import dev.headstart.client.ScoredMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive records after the checks that need no order. The remaining checks run on one thread,
 * which reads these arrays instead of missing the cache for each record's objects.
 */
public final class InspectedRecords {
  final List<ScoredMessage> messages;
  final long[] offsets;
  final long[] hashes;
  final long[] keySequences;

  /** 0 for a record without one. */
  final long[] receivedTimesMs;

  /** NaN for a record without one. */
  final float[] scores;

  final double[] keyScores;
  final KeyHistory[] keys;

  /** Null unless the record is a message that this run has sent. */
  final @Nullable SentBatch[] batches;

  /** Null unless the record is a message of a replay whose parts share the shard. */
  final @Nullable SharedId[] sharedIds;

  final ExpectedMessages.@Nullable Line[] lines;
  final int[] batchIndexes;

  InspectedRecords(List<ScoredMessage> messages) {
    this.messages = messages;
    int count = messages.size();
    offsets = new long[count];
    hashes = new long[count];
    keySequences = new long[count];
    receivedTimesMs = new long[count];
    scores = new float[count];
    keyScores = new double[count];
    keys = new KeyHistory[count];
    batches = new SentBatch[count];
    sharedIds = new SharedId[count];
    lines = new ExpectedMessages.Line[count];
    batchIndexes = new int[count];
  }

  public int getCount() {
    return offsets.length;
  }

  public String getMatch(int index) {
    return keys[index].match;
  }
}
