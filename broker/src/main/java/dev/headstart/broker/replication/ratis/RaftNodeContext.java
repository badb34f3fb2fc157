package dev.headstart.broker.replication.ratis;

import dev.headstart.broker.replication.GroupId;
import dev.headstart.broker.replication.guard.RejoinGuard;
import dev.headstart.broker.replication.peer.PeerLinks;
import dev.headstart.broker.replication.snapshot.SnapshotStore;
import dev.headstart.core.config.ReplicationConfig;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;

/**
 * What a {@link RaftNode} needs from its replica. All of it outlives the node.
 *
 * @param timer runs short periodic checks
 * @param fileRepairer implements {@link ReplicatedGroup#repairFile}
 * @param leadershipListener runs when the node gains or loses leadership, and must not block
 */
public record RaftNodeContext(
    GroupId group,
    int brokerId,
    ReplicationConfig config,
    PeerLinks links,
    RejoinGuard guard,
    RaftLogFiles logFiles,
    SnapshotStore snapshots,
    ScheduledExecutorService timer,
    Function<String, CompletableFuture<Void>> fileRepairer,
    Runnable leadershipListener) {
  long getElectionTimeoutNs() {
    return config.electionTimeout().toNanos();
  }
}
