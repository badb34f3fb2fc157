package dev.headstart.broker.cluster.core;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.replication.GroupId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds, drains or removes one broker. It waits twice until every reachable member has saved this
 * broker's topology: before the change, so that its version exceeds those of the changes that this
 * broker has missed, and after it. Each round needs two machines and a quorum, so only one side of
 * a partition can change a broker.
 */
final class MemberCommand implements ClusterCommand {
  private static final int MIN_MACHINE_COUNT = 2;

  /** A change takes two rounds, and the command line waits 8 s for one attempt. */
  private static final long ROUND_TIMEOUT_NS = SECONDS.toNanos(3);

  private final ClusterEvent.MemberChangeRequested request;
  private @Nullable Topology expected;
  private long roundStartNs;
  private Topology.@Nullable Member changed;

  MemberCommand(ClusterEvent.MemberChangeRequested request) {
    this.request = request;
  }

  @Override
  public CompletableFuture<?> getReply() {
    return request.reply();
  }

  @Override
  public Optional<ClusterAction> advanceCommand(ClusterView view, TopologyTracker topology)
      throws IOException {
    Topology current = requireNonNull(view.topology);
    if (expected == null) {
      expected = current;
      roundStartNs = view.nowNs;
    }
    if (!isRoundComplete(view, expected)) {
      return Optional.empty();
    }
    if (changed == null) {
      expected = current.withMember(resolveAddress(view, current), request.state());
      changed = expected.findMember(request.brokerId()).orElseThrow();
      topology.mergeTopology(expected);
      roundStartNs = view.nowNs;
      return Optional.empty();
    }
    Topology.Member merged = current.findMember(request.brokerId()).orElseThrow();
    if (merged.state() != changed.state() || !merged.address().equals(changed.address())) {
      throw new IOException("a concurrent command has changed broker " + request.brokerId());
    }
    return Optional.of(new ClusterAction.Reply<>(request.reply(), view.describeLayout()));
  }

  private boolean isRoundComplete(ClusterView view, Topology topology) throws IOException {
    // A removed broker may be stopped at once, so its copy does not count.
    List<Integer> memberIds =
        topology.members().stream()
            .filter(member -> member.state() != Topology.MemberState.REMOVED)
            .map(member -> member.address().id())
            .toList();
    List<Integer> savedIds =
        memberIds.stream().filter(id -> view.hasSaved(id, topology, roundStartNs)).toList();
    boolean isDurable =
        view.countMachines(savedIds) >= MIN_MACHINE_COUNT
            && isQuorum(savedIds, memberIds, listUndrainedIds(topology));
    if (view.nowNs - roundStartNs < ROUND_TIMEOUT_NS) {
      return isDurable && memberIds.stream().filter(view::isReachable).allMatch(savedIds::contains);
    }
    if (!isDurable) {
      throw new IOException(
          "a membership change must be saved on %d machines and by a majority, but of brokers %s only %s saved the topology"
              .formatted(MIN_MACHINE_COUNT, memberIds, savedIds));
    }
    return true;
  }

  /**
   * A quorum is a majority of the members, with or without the changed broker, which may be lost or
   * not yet started. Any two such majorities share a member.
   *
   * <p>Drained brokers may be most of the members, and may be stopped before their removal. So all
   * of {@code undrainedIds} are a quorum too, and every quorum must include one of them.
   */
  private boolean isQuorum(
      List<Integer> savedIds, List<Integer> memberIds, List<Integer> undrainedIds) {
    if (savedIds.containsAll(undrainedIds)) {
      return true;
    } else if (Collections.disjoint(savedIds, undrainedIds)) {
      return false;
    }
    List<Integer> otherIds = memberIds.stream().filter(id -> id != request.brokerId()).toList();
    return 2 * savedIds.size() > memberIds.size()
        || 2 * savedIds.stream().filter(otherIds::contains).count() > otherIds.size();
  }

  /** Returns the members that are active, or still hold a replica. */
  private static List<Integer> listUndrainedIds(Topology topology) {
    return topology.getCurrentMembers().stream()
        .filter(
            member ->
                member.state() == Topology.MemberState.ACTIVE
                    || topology.holdsReplica(member.address().id()))
        .map(member -> member.address().id())
        .toList();
  }

  /** Checks the request against the cluster, and returns the address to store. */
  private BrokerAddress resolveAddress(ClusterView view, Topology topology) throws IOException {
    int brokerId = request.brokerId();
    BrokerAddress added = request.address();
    if (added != null) {
      for (BrokerAddress other : view.brokers) {
        boolean overlaps = other.overlapsAddress(added);
        if (other.id() == brokerId ? !overlaps || other.port() != added.port() : overlaps) {
          throw new InvalidInputException(
              "broker %d already exists at %s:%d"
                  .formatted(other.id(), other.host(), other.port()));
        }
      }
      return added;
    }
    // Removing a broker again succeeds, so a retry is safe.
    Stream<BrokerAddress> known = view.brokers.stream();
    if (request.state() == Topology.MemberState.REMOVED) {
      checkRemovable(view, topology, brokerId);
      known = topology.members().stream().map(Topology.Member::address);
    }
    return known
        .filter(address -> address.id() == brokerId)
        .findFirst()
        .orElseThrow(() -> new InvalidInputException("the cluster has no broker " + brokerId));
  }

  /** The others stop polling a removed broker, and a group would wait for it forever. */
  private static void checkRemovable(ClusterView view, Topology topology, int brokerId)
      throws IOException {
    List<GroupId> heldGroups = new ArrayList<>();
    List<GroupId> movingGroups = new ArrayList<>();
    for (Topology.Placement placement : topology.placements()) {
      GroupId group = placement.group();
      if (placement.replicaIds().contains(brokerId)) {
        heldGroups.add(group);
      }
      // A log that ends before the placement's entry names the voters of a completed move.
      if (view.collectReplicas(group).entrySet().stream()
          .filter(replica -> replica.getValue().getLastEntry().isAtLeast(placement.version()))
          .anyMatch(replica -> view.isNamedBy(replica.getKey(), group, brokerId))) {
        movingGroups.add(group);
      }
    }
    if (!heldGroups.isEmpty()) {
      throw new InvalidInputException(
          "broker " + brokerId + " still holds " + heldGroups + "; drain it first");
    }
    if (!movingGroups.isEmpty()) {
      throw new IOException("a move of " + movingGroups + " involves broker " + brokerId);
    }
  }
}
