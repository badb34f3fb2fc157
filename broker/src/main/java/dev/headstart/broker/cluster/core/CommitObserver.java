package dev.headstart.broker.cluster.core;

import dev.headstart.core.net.Incarnation;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.replica.ReplicaReport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Waits for an entry that four voters of five commit without the fifth, which is rejoining, and
 * after its start. That entry stands in for the report of one unreachable voter.
 *
 * <p>The unreachable voter may still count a vote or an acknowledgement that the rejoining replica
 * has forgotten, but it needs a third. Each of the three others has the entry, so it refuses every
 * earlier term and every log without it. A replaced process could also make new promises to that
 * voter. So the three must first exclude it: see {@link ClusterView#findUninformedIds}.
 */
final class CommitObserver {
  /** By then, a broker has either told a peer of a claim, or counts that peer as unreachable. */
  private static final long EXCLUSION_DELAY_NS = 2 * PeerState.MAX_AGE_NS;

  private final Map<Incarnation, Long> firstReportTimesNs = new HashMap<>();
  private final Set<Integer> excludingIds = new HashSet<>();
  private long excludedAtNs;

  /** The term of the latest leader that has reported since then, and the end of its log. */
  private EntryPosition leaderEnd = EntryPosition.NONE;

  private @Nullable EntryPosition commit;

  /** Takes the report of another voter that has saved this broker's claim. */
  void recordReport(PeerState peer, ReplicaReport report, int voterCount, long nowNs) {
    Incarnation sender = peer.response().incarnation();
    if (2 * excludingIds.size() <= voterCount) {
      long firstReportNs = firstReportTimesNs.computeIfAbsent(sender, unused -> nowNs);
      if (peer.requestedAtNs() - firstReportNs > EXCLUSION_DELAY_NS) {
        excludingIds.add(sender.brokerId());
        excludedAtNs = nowNs;
      }
    } else if (commit == null && peer.requestedAtNs() - excludedAtNs > 0) {
      if (report.leader() && report.getTerm() > leaderEnd.term()) {
        leaderEnd = new EntryPosition(report.getTerm(), report.getLastEntry().index());
      } else if (!leaderEnd.equals(EntryPosition.NONE)
          && report.applied().term() == leaderEnd.term()
          && report.applied().index() > leaderEnd.index()) {
        commit = report.applied();
      }
    }
  }

  Optional<EntryPosition> findCommit() {
    return Optional.ofNullable(commit);
  }
}
