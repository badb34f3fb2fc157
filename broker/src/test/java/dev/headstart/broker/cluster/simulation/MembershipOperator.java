package dev.headstart.broker.cluster.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.headstart.broker.cluster.core.ClusterEvent;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.broker.cluster.topology.Topology.MemberState;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.membership.ClusterLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Repeats the commands that make brokers 0 to {@code targetCount - 1} the members, one at a time.
 */
final class MembershipOperator {
  private final List<BrokerAddress> addresses;
  private CompletableFuture<ClusterLayout> reply = CompletableFuture.completedFuture(null);
  private long requestedAtNs;
  int targetCount;

  MembershipOperator(List<BrokerAddress> addresses, int targetCount) {
    this.addresses = addresses;
    this.targetCount = targetCount;
  }

  boolean isComplete(SimulatedBroker broker) {
    return broker
            .getView()
            .findTopology()
            .filter(topology -> findRequest(topology).isEmpty())
            .isPresent()
        && broker.getView().countBrokers() == targetCount;
  }

  /** Sends the next command to {@code broker}, unless the previous one may still be running. */
  void sendCommand(SimulatedBroker broker, long nowNs) {
    if (reply.isDone() || nowNs - requestedAtNs > SECONDS.toNanos(3)) {
      broker
          .getView()
          .findTopology()
          .flatMap(this::findRequest)
          .ifPresent(
              request -> {
                reply = request.reply();
                requestedAtNs = nowNs;
                broker.handleEvent(request);
              });
    }
  }

  private Optional<ClusterEvent.MemberChangeRequested> findRequest(Topology topology) {
    List<ClusterEvent.MemberChangeRequested> removals = new ArrayList<>();
    for (BrokerAddress address : addresses) {
      int id = address.id();
      MemberState state =
          topology.findMember(id).map(Topology.Member::state).orElse(MemberState.REMOVED);
      if (id < targetCount && state != MemberState.ACTIVE) {
        return Optional.of(createRequest(id, address, MemberState.ACTIVE));
      } else if (id >= targetCount && state == MemberState.ACTIVE) {
        return Optional.of(createRequest(id, null, MemberState.DRAINING));
      } else if (state == MemberState.DRAINING) {
        removals.add(createRequest(id, null, MemberState.REMOVED));
      }
    }
    return removals.stream().findFirst();
  }

  private static ClusterEvent.MemberChangeRequested createRequest(
      int id, BrokerAddress address, MemberState state) {
    return new ClusterEvent.MemberChangeRequested(id, address, state, new CompletableFuture<>());
  }
}
