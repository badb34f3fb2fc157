package dev.headstart.cli.membership;

import static java.util.Objects.requireNonNull;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.membership.ClusterLayout;
import dev.headstart.core.membership.ClusterLayout.BrokerView;
import dev.headstart.core.membership.ClusterLayout.GroupView;
import dev.headstart.core.membership.ClusterLayout.ReplicaView;
import dev.headstart.core.membership.MoveProgress;
import dev.headstart.core.membership.ZoneSpread;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Changes the set of brokers while the cluster runs. */
@Command(name = "brokers", description = "Lists, adds, drains, replaces and removes brokers.")
public final class BrokersCommand {
  /** The broker that joins. */
  static final class NewBroker {
    @Option(names = "--id", required = true, description = "The new broker's id.")
    int id;

    @Option(names = "--host", required = true, description = "The new broker's host.")
    String host = "";

    @Option(names = "--port", description = "Its HTTP port (default: ${DEFAULT-VALUE}).")
    int port = ClusterConfig.DEFAULT_PORT;
  }

  @Command(name = "list", description = "Prints the brokers, and each group's leader and replicas.")
  void listBrokers(@Mixin AdminClient admin) throws IOException {
    ClusterLayout layout = admin.getLayout();
    for (BrokerView broker : layout.brokers()) {
      System.out.printf(
          "broker %-3d %s:%d, %s%s%s%n",
          broker.id(),
          broker.host(),
          broker.port(),
          broker.reachable() ? "reachable" : "unreachable",
          broker.draining() ? ", draining" : "",
          broker.zone() == null ? "" : ", zone " + broker.zone());
    }
    for (GroupView group : layout.groups()) {
      System.out.printf(
          "%-10s term %d, leader %s, replicas %s%s%n",
          group.name(),
          group.term(),
          Objects.toString(group.leaderId(), "none"),
          group.getReplicaIds(),
          group.sealed() ? ", sealed" : "");
      for (ReplicaView replica : group.replicas()) {
        if (replica.problem() != null) {
          System.out.printf("  broker %d: %s%n", replica.brokerId(), replica.problem());
        }
      }
      if (group.incomingId() != null) {
        System.out.printf("  broker %d: receiving a replica%n", group.incomingId());
      }
    }
    MoveProgress progress = admin.getProgress();
    if (!progress.isComplete()) {
      System.out.println(ProgressPrinter.describeProgress(progress, progress.remainingMs()));
    }
  }

  @Command(
      name = "wait",
      description =
          "Waits until lanes, replicas and leaders fit the brokers, and prints the time that remains.")
  void waitForMoves(@Mixin AdminClient admin) throws IOException, InterruptedException {
    admin.waitForMoves(
        (layout, progress) -> progress.isComplete() ? List.of() : List.of("the moves"));
    System.out.println("Nothing is left to move.");
  }

  @Command(name = "add", description = "Adds a broker, or ends a broker's drain.")
  void addBroker(@Mixin NewBroker broker, @Mixin AdminClient admin)
      throws IOException, InterruptedException {
    admin.sendCommand(
        "PUT", "brokers/" + broker.id, Map.of("host", broker.host, "port", broker.port));
    admin.waitUntilDone(
        layout ->
            layout.findBroker(broker.id).filter(BrokerView::reachable).isPresent()
                ? List.of()
                : List.of("broker " + broker.id + " to answer"));
    System.out.println("Broker " + broker.id + " is a member.");
  }

  @Command(
      name = "drain",
      description =
          "Moves the brokers' leaderships away, and their replicas too if enough machines and zones remain. A burst delays the moves by up to replication.max_move_delay.")
  void drainBrokers(
      @Parameters(paramLabel = "ID", arity = "1..*") List<Integer> ids, @Mixin AdminClient admin)
      throws IOException, InterruptedException {
    startDrains(ids, admin);
    ClusterLayout drained =
        admin.waitForMoves((layout, progress) -> listUndrainedGroups(layout, ids));
    for (int id : ids) {
      int keptCount = drained.getGroupsOn(id).size();
      System.out.println(
          "Broker "
              + id
              + (keptCount == 0
                  ? " holds no replica."
                  : " leads nothing. It keeps "
                      + keptCount
                      + " replicas until a broker is added."));
    }
  }

  @Command(
      name = "remove",
      description =
          "Drains brokers, running or lost, and removes them. Name all in one command, so that each replica is copied once.")
  void removeBrokers(
      @Parameters(paramLabel = "ID", arity = "1..*") List<Integer> ids, @Mixin AdminClient admin)
      throws IOException, InterruptedException {
    ClusterLayout initialLayout = admin.getLayout();
    // A repeated command finds no broker to drain, and the DELETE tells it from an unknown id.
    Map<Boolean, List<Integer>> idsByPresence =
        ids.stream()
            .distinct()
            .collect(Collectors.partitioningBy(id -> initialLayout.findBroker(id).isPresent()));
    List<Integer> presentIds = requireNonNull(idsByPresence.get(true));
    for (int id : requireNonNull(idsByPresence.get(false))) {
      admin.sendCommand("DELETE", "brokers/" + id, null);
    }
    if (!presentIds.isEmpty()) {
      Optional<String> obstacle =
          initialLayout.groups().stream()
              .flatMap(group -> findObstacle(initialLayout, group, presentIds).stream())
              .findFirst();
      if (obstacle.isPresent()) {
        throw new InvalidInputException(
            "removing broker %s would leave %s"
                .formatted(
                    presentIds.stream().map(String::valueOf).collect(Collectors.joining(", ")),
                    obstacle.get()));
      }
      startDrains(presentIds, admin);
      admin.waitForMoves(
          (layout, progress) -> streamGroupsOn(layout, presentIds).map(GroupView::name).toList());
    }
    for (int id : presentIds) {
      admin.sendCommand("DELETE", "brokers/" + id, null);
    }
    ids.forEach(
        id ->
            System.out.println(
                "Broker " + id + " is removed. Stop it, and delete it from cluster.brokers."));
  }

  @Command(name = "replace", description = "Adds a broker, then drains and removes another.")
  void replaceBroker(
      @Parameters(paramLabel = "OLD_ID") int oldId,
      @Mixin NewBroker broker,
      @Mixin AdminClient admin)
      throws IOException, InterruptedException {
    ClusterLayout layout = admin.getLayout();
    // A repeated command finds only the new broker.
    if (oldId == broker.id
        || (layout.findBroker(oldId).isEmpty() && layout.findBroker(broker.id).isEmpty())) {
      throw new InvalidInputException(
          "OLD_ID must be a broker of the cluster other than --id, found " + oldId);
    }
    if (layout.findBroker(oldId).isEmpty()) {
      // Fails for an unknown id, before addBroker can end a drain.
      admin.sendCommand("DELETE", "brokers/" + oldId, null);
    }
    addBroker(broker, admin);
    removeBrokers(List.of(oldId), admin);
  }

  /** If one drain is refused, it ends those that it has started. */
  private static void startDrains(List<Integer> ids, AdminClient admin) throws IOException {
    ClusterLayout layout = admin.getLayout();
    List<BrokerView> started = new ArrayList<>();
    try {
      for (int id : ids) {
        admin.sendCommand("POST", "brokers/" + id + "/drain", null);
        layout.findBroker(id).filter(broker -> !broker.draining()).ifPresent(started::add);
      }
    } catch (InvalidInputException e) {
      for (BrokerView broker : started) {
        admin.sendCommand(
            "PUT", "brokers/" + broker.id(), Map.of("host", broker.host(), "port", broker.port()));
      }
      throw e;
    }
  }

  private static Stream<GroupView> streamGroupsOn(ClusterLayout layout, List<Integer> ids) {
    return ids.stream().flatMap(id -> layout.getGroupsOn(id).stream()).distinct();
  }

  private static List<String> listUndrainedGroups(ClusterLayout layout, List<Integer> ids) {
    return streamGroupsOn(layout, ids)
        .filter(
            group ->
                ids.stream().anyMatch(group::isLedBy) || findObstacle(layout, group, ids).isEmpty())
        .map(GroupView::name)
        .toList();
  }

  /** Returns why the brokers other than {@code leavingIds} cannot hold {@code group}. */
  private static Optional<String> findObstacle(
      ClusterLayout layout, GroupView group, List<Integer> leavingIds) {
    List<BrokerView> remaining =
        layout.brokers().stream()
            .filter(
                broker ->
                    !leavingIds.contains(broker.id()) && broker.reachable() && !broker.draining())
            .toList();
    List<Integer> configuredCounts = layout.listConfiguredReplicaCounts();
    int replicaCount =
        Math.min(
            group.replicas().size(),
            configuredCounts.size() == 1 ? configuredCounts.get(0) : Integer.MAX_VALUE);
    if (remaining.stream().map(BrokerView::machineId).distinct().count() < replicaCount) {
      return Optional.of(
          "running brokers on fewer than %d machines; first start the unreachable ones, or add one on another machine"
              .formatted(replicaCount));
    }
    return !Collections.disjoint(group.getReplicaIds(), leavingIds)
            && layout.computeZoneExcess(group.getReplicaIds()) == 0
            && !ZoneSpread.canSpread(remaining, replicaCount)
        ? Optional.of(
            "one zone with a majority of %s; first start the unreachable brokers, or add one in another zone"
                .formatted(group.name()))
        : Optional.empty();
  }
}
