package dev.headstart.cli.membership;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.membership.ClusterLayout;
import dev.headstart.core.membership.ClusterLayout.BrokerView;
import dev.headstart.core.membership.ClusterLayout.GroupView;
import dev.headstart.core.membership.ClusterLayout.ReplicaView;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
          "broker %-3d %s:%d, %s%s%n",
          broker.id(),
          broker.host(),
          broker.port(),
          broker.reachable() ? "reachable" : "unreachable",
          broker.draining() ? ", draining" : "");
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
          "Moves a broker's leaderships away, and its replicas too if three other brokers remain. The moves wait for the end of a burst.")
  void drainBroker(@Parameters(paramLabel = "ID") int id, @Mixin AdminClient admin)
      throws IOException, InterruptedException {
    admin.sendCommand("POST", "brokers/" + id + "/drain", null);
    int keptCount =
        admin.waitUntilDone(layout -> listUndrainedGroups(layout, id)).getGroupsOn(id).size();
    System.out.println(
        "Broker "
            + id
            + (keptCount == 0
                ? " holds no replica."
                : " leads nothing. It keeps " + keptCount + " replicas until a broker is added."));
  }

  @Command(name = "remove", description = "Drains a broker, running or lost, and removes it.")
  void removeBroker(@Parameters(paramLabel = "ID") int id, @Mixin AdminClient admin)
      throws IOException, InterruptedException {
    ClusterLayout initialLayout = admin.getLayout();
    // A repeated command finds no broker to drain, and the DELETE tells it from an unknown id.
    if (initialLayout.findBroker(id).isPresent()) {
      if (!hasEnoughOtherBrokers(initialLayout, id)) {
        throw new InvalidInputException(
            "removing broker "
                + id
                + " would leave running brokers on fewer than 3 machines; first start the unreachable ones, or add one on another machine");
      }
      admin.sendCommand("POST", "brokers/" + id + "/drain", null);
      admin.waitUntilDone(layout -> layout.getGroupsOn(id).stream().map(GroupView::name).toList());
    }
    admin.sendCommand("DELETE", "brokers/" + id, null);
    System.out.println(
        "Broker " + id + " is removed. Stop it, and delete it from cluster.brokers.");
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
    removeBroker(oldId, admin);
  }

  private static List<String> listUndrainedGroups(ClusterLayout layout, int id) {
    return layout.getGroupsOn(id).stream()
        .filter(group -> group.isLedBy(id) || hasEnoughOtherBrokers(layout, id))
        .map(GroupView::name)
        .toList();
  }

  private static boolean hasEnoughOtherBrokers(ClusterLayout layout, int id) {
    return layout.brokers().stream()
            .filter(broker -> broker.id() != id && broker.reachable() && !broker.draining())
            .map(BrokerView::machineId)
            .distinct()
            .count()
        >= ClusterConfig.REPLICA_COUNT;
  }
}
