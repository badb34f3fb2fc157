package dev.headstart.broker.membership;

import dev.headstart.broker.membership.Topology.Member;
import dev.headstart.broker.membership.Topology.MemberState;
import dev.headstart.broker.rpc.PeerRpc;
import dev.headstart.broker.rpc.PeerScope;
import dev.headstart.broker.rpc.RpcMethod;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.net.TrafficClass;
import dev.headstart.replication.ratis.SerialExecutor;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Saves the topology on every member that answers, so that an acknowledged change survives the loss
 * of any one machine. It requires no majority, which lost brokers could deny to their own
 * replacement. The methods block, and run on one thread.
 */
final class TopologyReplicator {
  private static final int MIN_MACHINE_COUNT = 2;

  /** A change takes two rounds, and the command line waits 8 s for one attempt. */
  private static final Duration SAVE_TIMEOUT = Duration.ofSeconds(3);

  /** The topology that is on a broker's disk. */
  private record SavedCopy(int brokerId, String machineId, Topology topology) {}

  private static final RpcMethod<Topology, SavedCopy> SAVE_TOPOLOGY =
      RpcMethod.ofJson(
              124, "save topology", TrafficClass.HEARTBEAT, Topology.class, SavedCopy.class)
          .withScope(PeerScope.SAME_CLUSTER);

  private final int selfId;
  private final String machineId;
  private final TopologyStore store;
  private final PeerRpc rpc;

  TopologyReplicator(int selfId, String machineId, TopologyStore store, PeerRpc rpc) {
    this.selfId = selfId;
    this.machineId = machineId;
    this.store = store;
    this.rpc = rpc;
  }

  /** {@code saveExecutor} must not run commands, or two brokers could wait for each other. */
  void registerHandlers(SerialExecutor saveExecutor) {
    rpc.registerHandler(
        SAVE_TOPOLOGY, (sender, topology) -> saveExecutor.submit(() -> saveLocally(topology)));
  }

  /**
   * Merges the other members' copies. A change starts with this round, so that its version exceeds
   * those of the changes that this broker has missed.
   */
  Topology fetchTopology() throws IOException {
    return replicateTopology(store.getRequired());
  }

  /**
   * Changes one member of {@code base}, the result of {@link #fetchTopology}.
   *
   * @throws IOException if the outcome is unknown, and the caller should retry
   */
  void saveMember(Topology base, BrokerAddress address, MemberState state) throws IOException {
    Topology changed = base.withMember(address, state);
    Member saved = replicateTopology(changed).findMember(address.id()).orElseThrow();
    if (saved.state() != state || !saved.address().equals(address)) {
      throw new IOException("a concurrent command has changed broker " + address.id());
    }
  }

  private Topology replicateTopology(Topology topology) throws IOException {
    List<SavedCopy> copies = new ArrayList<>(List.of(saveLocally(topology)));
    // A removed broker may be stopped at once, so its copy does not count.
    List<Integer> memberIds =
        topology.members().stream()
            .filter(member -> member.state() != MemberState.REMOVED)
            .map(member -> member.address().id())
            .toList();
    List<CompletableFuture<Optional<SavedCopy>>> replies =
        memberIds.stream().filter(id -> id != selfId).map(id -> requestSave(id, topology)).toList();
    replies.forEach(reply -> reply.join().ifPresent(copies::add));
    copies.forEach(copy -> store.merge(copy.topology()));
    copies.removeIf(copy -> !memberIds.contains(copy.brokerId()));
    if (copies.stream().map(SavedCopy::machineId).distinct().count() < MIN_MACHINE_COUNT) {
      throw new IOException(
          "a membership change must be saved on %d machines, but of brokers %s only %s saved the topology"
              .formatted(
                  MIN_MACHINE_COUNT, memberIds, copies.stream().map(SavedCopy::brokerId).toList()));
    }
    return store.getRequired();
  }

  private CompletableFuture<Optional<SavedCopy>> requestSave(int brokerId, Topology topology) {
    return rpc.call(brokerId, SAVE_TOPOLOGY, topology, SAVE_TIMEOUT)
        .thenApply(Optional::of)
        .exceptionally(failure -> Optional.empty());
  }

  private SavedCopy saveLocally(Topology topology) throws IOException {
    store.merge(topology);
    return new SavedCopy(selfId, machineId, store.save().orElseThrow());
  }
}
