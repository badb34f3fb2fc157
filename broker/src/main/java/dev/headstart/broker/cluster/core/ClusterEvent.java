package dev.headstart.broker.cluster.core;

import dev.headstart.broker.cluster.disk.DiskRecord;
import dev.headstart.broker.cluster.disk.StopNotice;
import dev.headstart.broker.cluster.topology.RestoreState;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.membership.ClusterLayout;
import dev.headstart.core.membership.RecoveryResult;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An input of the {@link ClusterCore}, which only passes a {@code reply} on to an action. */
public sealed interface ClusterEvent {
  /** Occurs every {@link ClusterCore#TICK_INTERVAL_MS}. */
  record Tick(long wallClockMs) implements ClusterEvent {}

  /** A replica on {@code brokerId}, which may be this broker, has gained or lost leadership. */
  record LeadershipChanged(int brokerId) implements ClusterEvent {}

  /** Another broker asks for this one's state. */
  record PollReceived(Poll poll, CompletableFuture<PollResponse> reply) implements ClusterEvent {}

  /** {@code response} is null if the poll failed or timed out. */
  record PollCompleted(ClusterAction.SendPoll request, @Nullable PollResponse response)
      implements ClusterEvent {}

  /** The result of the latest {@link ClusterAction.TakeSample}. */
  record SampleTaken(BrokerSample sample) implements ClusterEvent {}

  /** {@code saved} is null if the write failed. */
  record SaveCompleted(@Nullable Topology saved) implements ClusterEvent {}

  /** {@code saved} is null if the write failed. */
  record DiskRecordSaved(@Nullable DiskRecord saved) implements ClusterEvent {}

  /** Broker {@code senderId} has stopped its replicas, and leaves proofs with this one. */
  record StopNoticeReceived(int senderId, StopNotice notice, CompletableFuture<Boolean> reply)
      implements ClusterEvent {}

  /** {@code action} has been carried out. */
  record ReplicaChanged(ClusterAction.ReplicaAction action) implements ClusterEvent {}

  /** {@code failure} is null if the move succeeded. */
  record MoveCompleted(Move move, @Nullable String failure) implements ClusterEvent {}

  /** An operator's move. It is answered once a leadership has moved, or a copy has begun. */
  record MoveRequested(Move move, CompletableFuture<Boolean> reply) implements ClusterEvent {}

  /** A step of a restore. The reply is false if the restore is no longer at {@code expected}. */
  record RestoreChangeRequested(
      RestoreState expected, Topology changed, CompletableFuture<Boolean> reply)
      implements ClusterEvent {}

  /** An operator adds, drains or removes a broker. Only an addition has an {@code address}. */
  record MemberChangeRequested(
      int brokerId,
      @Nullable BrokerAddress address,
      Topology.MemberState state,
      CompletableFuture<ClusterLayout> reply)
      implements ClusterEvent {}

  /** An operator runs {@code upgrade finalize}, and every node supports {@code version}. */
  record VersionRequired(int version, CompletableFuture<Boolean> reply) implements ClusterEvent {}

  /** An operator runs {@code recover}. */
  record RecoveryRequested(RecoveryScope scope, CompletableFuture<RecoveryResult> reply)
      implements ClusterEvent {}
}
