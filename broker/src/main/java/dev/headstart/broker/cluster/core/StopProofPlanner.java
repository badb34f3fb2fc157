package dev.headstart.broker.cluster.core;

import dev.headstart.broker.cluster.disk.PromiseTable;
import dev.headstart.broker.cluster.disk.StopNotice;
import dev.headstart.broker.cluster.disk.StopProof;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.replication.GroupId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decides which proofs a stopping broker moves to its peers, where they survive a reboot. Pure.
 *
 * <p>A proof has one holder, because a second copy could not be revoked while its holder is away.
 * In memory it works with either peer, so it moves only if a single one is left.
 */
public final class StopProofPlanner {
  private StopProofPlanner() {}

  /**
   * Revokes the proofs that move, and returns the notices by broker id. Every replica must have
   * stopped since {@code view} was current.
   */
  public static Map<Integer, StopNotice> takeNotices(ClusterView view, PromiseTable promises) {
    Topology topology = view.topology;
    if (topology == null || !view.incarnation.isClaimed()) {
      return Map.of();
    }
    Map<Integer, List<StopProof>> proofs = new TreeMap<>();
    for (Topology.Placement placement : topology.placements()) {
      GroupId group = placement.group();
      List<Integer> peerIds =
          placement.replicaIds().stream()
              .filter(id -> id != view.getSelfId() && view.findReplica(id, group).isPresent())
              .toList();
      // Among five voters, a successor can rejoin without the holder, which would miss its claim.
      if (peerIds.size() == 1 && placement.replicaIds().size() == ClusterConfig.REPLICA_COUNT) {
        promises
            .revokePromise(group)
            .ifPresent(
                promise ->
                    proofs
                        .computeIfAbsent(peerIds.get(0), id -> new ArrayList<>())
                        .add(new StopProof(group, view.incarnation, promise)));
      }
    }
    Map<Integer, StopNotice> notices = new TreeMap<>();
    proofs.forEach((id, held) -> notices.put(id, new StopNotice(topology, held)));
    return notices;
  }
}
