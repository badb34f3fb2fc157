package dev.headstart.broker.shard.state;

import dev.headstart.core.history.LateCommit;
import dev.headstart.core.history.LatencyStage;
import java.util.ArrayList;
import java.util.List;

/**
 * The messages that the latest entry has scored, by match and timing. Only the leader reads them,
 * so they are in no checkpoint. Used by the apply thread only.
 */
final class EntryCohorts {
  /** Messages with one timing. {@code counts} has pairs of a match id and a count. */
  @SuppressWarnings("ArrayRecordComponent") // Cohorts are never compared.
  private record Cohort(MessageTiming timing, int[] counts) {}

  private final KeyDictionary dictionary;
  private final List<Cohort> cohorts = new ArrayList<>();

  EntryCohorts(KeyDictionary dictionary) {
    this.dictionary = dictionary;
  }

  void beginEntry() {
    cohorts.clear();
  }

  void addCohort(MessageTiming timing, KeysByMatch matches) {
    int[] counts = new int[2 * matches.getSize()];
    for (int index = 0; index < matches.getSize(); index++) {
      counts[2 * index] = matches.getMatchId(index);
      counts[2 * index + 1] = matches.getCount(index);
    }
    cohorts.add(new Cohort(timing, counts));
  }

  /** Returns the messages that the entry's {@code commitMs} have moved past {@code deadlineMs}. */
  List<LateCommit> findLateCommits(long commitMs, long deadlineMs) {
    LateCommits late = new LateCommits();
    for (Cohort cohort : cohorts) {
      MessageTiming timing = cohort.timing;
      int loggedLatencyMs = LatencyBuckets.roundLatency(timing.latencyMs());
      int latencyMs = LatencyBuckets.roundLatency(timing.latencyMs() + commitMs);
      long[] loggedStageMs = timing.stageMs();
      if (loggedLatencyMs <= deadlineMs && latencyMs > deadlineMs && loggedStageMs != null) {
        long[] stageMs = loggedStageMs.clone();
        stageMs[LatencyStage.COMMIT.index] += commitMs;
        for (int index = 0; index < cohort.counts.length; index += 2) {
          late.addRow(
              new LateCommit(
                  dictionary.getMatch(cohort.counts[index]).name(),
                  timing.offeredSecond(),
                  timing.isRetried(),
                  loggedLatencyMs,
                  latencyMs,
                  LatencyBuckets.findLongestStage(stageMs),
                  cohort.counts[index + 1]));
        }
      }
    }
    return late.listRows();
  }
}
