package dev.headstart.broker.shard.state;

import dev.headstart.core.history.LateCommit;
import dev.headstart.core.history.LatencyStage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The messages that the latest entry has scored, by match and timing. Only the leader reads them,
 * so they are in no checkpoint. Used by the apply thread only.
 */
final class EntryCohorts {
  /** The messages from {@code firstIndex} to that of the next cohort. */
  private record Cohort(int firstIndex, MessageTiming timing) {}

  private final KeyDictionary dictionary;
  private final List<Cohort> cohorts = new ArrayList<>();
  private int[] matchIds = new int[16];
  private int messageCount;

  EntryCohorts(KeyDictionary dictionary) {
    this.dictionary = dictionary;
  }

  void beginEntry() {
    cohorts.clear();
    messageCount = 0;
  }

  /** Sets the timing of the messages that are added next. */
  void openCohort(MessageTiming timing) {
    cohorts.add(new Cohort(messageCount, timing));
  }

  void addMessage(int keyId) {
    if (messageCount == matchIds.length) {
      matchIds = KeyDictionary.growArray(matchIds, messageCount);
    }
    matchIds[messageCount++] = dictionary.getMatchId(keyId);
  }

  /** Returns the messages that the entry's {@code commitMs} have moved past {@code deadlineMs}. */
  List<LateCommit> findLateCommits(long commitMs, long deadlineMs) {
    LateCommits late = new LateCommits();
    for (int index = 0; index < cohorts.size(); index++) {
      MessageTiming timing = cohorts.get(index).timing;
      int loggedLatencyMs = LatencyBuckets.roundLatency(timing.latencyMs());
      int latencyMs = LatencyBuckets.roundLatency(timing.latencyMs() + commitMs);
      long[] loggedStageMs = timing.stageMs();
      if (loggedLatencyMs <= deadlineMs && latencyMs > deadlineMs && loggedStageMs != null) {
        long[] stageMs = loggedStageMs.clone();
        stageMs[LatencyStage.COMMIT.index] += commitMs;
        countByMatch(index)
            .forEach(
                (matchId, count) ->
                    late.addRow(
                        new LateCommit(
                            dictionary.getMatch(matchId).name(),
                            timing.offeredSecond(),
                            timing.isRetried(),
                            loggedLatencyMs,
                            latencyMs,
                            LatencyBuckets.findLongestStage(stageMs),
                            count)));
      }
    }
    return late.listRows();
  }

  private Map<Integer, Integer> countByMatch(int cohortIndex) {
    int endIndex =
        cohortIndex + 1 < cohorts.size() ? cohorts.get(cohortIndex + 1).firstIndex : messageCount;
    Map<Integer, Integer> counts = new LinkedHashMap<>();
    for (int index = cohorts.get(cohortIndex).firstIndex; index < endIndex; index++) {
      counts.merge(matchIds[index], 1, Integer::sum);
    }
    return counts;
  }
}
