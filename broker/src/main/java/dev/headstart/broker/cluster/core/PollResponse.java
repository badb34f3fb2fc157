package dev.headstart.broker.cluster.core;

import dev.headstart.broker.cluster.disk.DiskReport;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.net.Incarnation;
import dev.headstart.core.version.VersionRange;
import dev.headstart.replication.GroupId;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A broker's state, sampled after the {@link Poll} arrived.
 *
 * @param topology null until the broker has joined a cluster
 * @param topologySaved whether the broker's disk held the poll's topology before the sample
 * @param conflictingAddress the address of another process that the broker accepts for the id of
 *     the poll's sender
 * @param moves those that the broker is carrying out
 * @param resignedKinds the kinds of group that the broker has recently been unfit to lead
 * @param stalledIds the brokers on which a move of this broker has recently made no progress
 * @param reachableIds the brokers that answer this broker's polls
 * @param ineligibleIds the brokers that this broker knows to be unfit to lead any group
 * @param recoverySteps those that the broker asks the named replicas to carry out
 */
public record PollResponse(
    Incarnation incarnation,
    @Nullable Topology topology,
    boolean topologySaved,
    @Nullable BrokerAddress conflictingAddress,
    BrokerSample sample,
    List<Move> moves,
    Set<GroupId.Kind> resignedKinds,
    Set<Integer> stalledIds,
    List<Integer> reachableIds,
    List<Integer> ineligibleIds,
    List<RecoveryStep> recoverySteps,
    DiskReport disk,
    VersionRange supportedVersions) {
  public PollResponse withTopology(@Nullable Topology newTopology) {
    return new PollResponse(
        incarnation,
        newTopology,
        topologySaved,
        conflictingAddress,
        sample,
        moves,
        resignedKinds,
        stalledIds,
        reachableIds,
        ineligibleIds,
        recoverySteps,
        disk,
        supportedVersions);
  }

  /**
   * Returns the brokers that are being added to {@code group}. Reporting them starts their
   * replicas.
   */
  List<Integer> listIncomingIds(GroupId group) {
    for (Move move : moves) {
      if (move.group().equals(group) && move.changesVoters()) {
        return move.toIds();
      }
    }
    return List.of();
  }
}
