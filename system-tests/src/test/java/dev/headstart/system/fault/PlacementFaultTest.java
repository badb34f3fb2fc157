package dev.headstart.system.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.cli.local.LocalCluster;
import dev.headstart.cli.local.LoopbackPorts;
import dev.headstart.cli.local.NodeProcess;
import dev.headstart.core.Json;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.ConfigWriter;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.io.FileTrees;
import dev.headstart.core.io.ResourceStack;
import dev.headstart.core.membership.ClusterLayout;
import dev.headstart.core.membership.ClusterLayout.GroupView;
import dev.headstart.system.CommandProcess;
import dev.headstart.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Checks every promise while a zone is lost, brokers are added and removed, and two of five
 * replicas fail.
 */
@Tag("long")
class PlacementFaultTest {
  private static final int ZONE_COUNT = 3;
  private static final HeadstartConfig CONFIG =
      TestCluster.createPacedConfig()
          .with("cluster.shards", "2")
          .with("replication.rebalance_after", "2s")
          .with("replication.max_move_delay", "2s");

  @Test
  void losesAZonesBrokersAndAgentAndThenRestartsAnotherBroker(@TempDir Path credentialsDirectory)
      throws Exception {
    HeadstartConfig config =
        RecordedCluster.addCredentials(
            CONFIG.with("replication.replace_after", "2s"), credentialsDirectory);
    try (RecordedCluster run =
        new RecordedCluster("zone-loss", config, 6, ZONE_COUNT, RecordedCluster.ALL_FEATURES)) {
      TestCluster cluster = run.getCluster();
      assertSpread(cluster.fetchLayout(), 3);
      int leaderId = waitForShardLeaderId(cluster);
      NodeProcess agent = cluster.getNodes().getAgents().get(leaderId % ZONE_COUNT);
      TestCluster.waitUntil(
          "the zone has workers", () -> agent.getProcess().children().findAny().isPresent());

      List<ProcessHandle> lost = new ArrayList<>(agent.getProcess().children().toList());
      Stream.of(agent, cluster.getBroker(leaderId), cluster.getBroker((leaderId + ZONE_COUNT) % 6))
          .forEach(node -> lost.add(node.getProcess().toHandle()));
      lost.forEach(ProcessHandle::destroyForcibly);
      run.waitForOutput();
      NodeProcess other = cluster.getBroker((leaderId + 1) % 6);
      TestCluster.waitUntil(
          "replace_after has passed",
          () ->
              cluster
                  .fetchLayout()
                  .findBroker(leaderId)
                  .filter(broker -> !broker.reachable() && broker.stableMs() > 4000)
                  .isPresent());
      other.kill();
      other.start();
      run.waitForOutput();

      assertSpread(cluster.fetchLayout(), 3);
      assertThat(run.collectViolations()).isEmpty();
    }
  }

  @Test
  void growsToSixBrokersAndReturnsThemBeforeTheirLanesExpire() throws Exception {
    try (ResourceStack resources = new ResourceStack()) {
      RecordedCluster run = resources.add(new RecordedCluster("growth", CONFIG, 3, ZONE_COUNT));
      TestCluster cluster = run.getCluster();
      List<BrokerAddress> addresses =
          new ArrayList<>(cluster.getNodes().getConfig().cluster().brokers());
      int firstPort = LoopbackPorts.findFirstPort(3);
      IntStream.range(0, 3)
          .forEach(
              index -> addresses.add(new BrokerAddress(3 + index, "127.0.0.1", firstPort + index)));
      List<NodeProcess> added = new ArrayList<>();
      for (BrokerAddress address : addresses.subList(3, 6)) {
        int id = address.id();
        added.add(
            startBroker(
                run,
                resources,
                "broker-" + id,
                "--id=" + id,
                "--set=node.zone=" + LocalCluster.getZoneName(id, ZONE_COUNT),
                "--set=cluster.brokers=" + Json.MAPPER.valueToTree(addresses)));
      }
      for (BrokerAddress address : addresses.subList(3, 6)) {
        runCommand(
            run,
            0,
            "brokers add --id %d --host 127.0.0.1 --port %d"
                .formatted(address.id(), address.port()));
      }
      runCommand(run, 0, "brokers wait");
      run.waitForOutput();
      ClusterLayout grown = cluster.fetchLayout();
      assertSpread(grown, 3);
      assertThat(grown.groups())
          .filteredOn(group -> group.name().startsWith("lane") && !group.sealed())
          .hasSize(6);

      assertThat(runCommand(run, 2, "brokers remove 0 3")).contains("one zone with a majority");
      assertThat(runCommand(run, 0, "brokers remove 3 4 5")).contains("left", "replica moves");
      added.forEach(NodeProcess::kill);
      runCommand(run, 0, "brokers wait");

      ClusterLayout shrunk = cluster.fetchLayout();
      assertSpread(shrunk, 3);
      assertThat(shrunk.groups())
          .filteredOn(group -> group.name().startsWith("lane"))
          .isNotEmpty()
          .allMatch(GroupView::sealed);
      assertThat(run.collectViolations()).isEmpty();
    }
  }

  @Test
  void changesToFiveReplicasSurvivesTwoFailuresAndChangesBack() throws Exception {
    try (RecordedCluster run = new RecordedCluster("five-replicas", CONFIG, 5, ZONE_COUNT)) {
      TestCluster cluster = run.getCluster();
      changeReplicaCount(run, 5);

      int leaderId = waitForShardLeaderId(cluster);
      List<NodeProcess> failed =
          IntStream.range(0, 3)
              .mapToObj(index -> cluster.getBroker((leaderId + index) % 5))
              .toList();
      failed.subList(0, 2).forEach(NodeProcess::kill);
      run.waitForOutput();
      TestCluster.waitUntil(
          "both are unreachable", () -> cluster.fetchLayout().listUnreachableIds().size() == 2);
      FileTrees.deleteRecursively(failed.get(0).getDataDirectory());
      failed.get(0).start();
      TestCluster.waitUntil(
          "the empty broker has rejoined while the second is down",
          () ->
              cluster.fetchLayout().groups().stream()
                  .allMatch(
                      group ->
                          group.replicas().stream()
                                  .filter(replica -> replica.problem() == null)
                                  .count()
                              == 4));
      failed.get(2).kill();
      run.waitForOutput();
      FileTrees.deleteRecursively(failed.get(1).getDataDirectory());
      FileTrees.deleteRecursively(failed.get(2).getDataDirectory());
      cluster.startStoppedNodes();

      changeReplicaCount(run, 3);
      assertThat(run.collectViolations()).isEmpty();
    }
  }

  private static void changeReplicaCount(RecordedCluster run, int replicaCount) throws Exception {
    TestCluster cluster = run.getCluster();
    Files.writeString(
        getConfigFile(run),
        ConfigWriter.toYaml(
            cluster
                .getNodes()
                .getConfig()
                .with("cluster.replicas", Integer.toString(replicaCount))));
    for (NodeProcess broker : cluster.getNodes().getBrokers()) {
      NodeProcess.stopAll(List.of(broker), TestCluster.TIMEOUT);
      cluster.startStoppedNodes();
    }
    runCommand(run, 0, "brokers wait");
    assertSpread(cluster.fetchLayout(), replicaCount);
  }

  private static void assertSpread(ClusterLayout layout, int replicaCount) {
    for (GroupView group : layout.groups()) {
      assertThat(group.getReplicaIds()).as(group.name()).hasSize(replicaCount);
      assertThat(
              group.getReplicaIds().stream()
                  .collect(Collectors.groupingBy(id -> id % ZONE_COUNT))
                  .values())
          .as(group.name())
          .allMatch(ids -> 2 * ids.size() < replicaCount);
    }
    assertThat(layout.brokers())
        .allMatch(
            broker -> LocalCluster.getZoneName(broker.id(), ZONE_COUNT).equals(broker.zone()));
  }

  private static int waitForShardLeaderId(TestCluster cluster) throws Exception {
    return TestCluster.waitForValue(
        "shard-0 has a leader",
        () -> cluster.fetchLayout().findGroup("shard-0").map(GroupView::leaderId));
  }

  private static Path getConfigFile(RecordedCluster run) {
    return run.getAgent().getDataDirectory().resolveSibling("generated.yaml");
  }

  private static NodeProcess startBroker(
      RecordedCluster run, ResourceStack resources, String name, String... options)
      throws IOException {
    Path configFile = getConfigFile(run);
    NodeProcess node =
        new NodeProcess(
            name,
            configFile.getParent(),
            Stream.concat(Stream.of("broker", "--config=" + configFile), Stream.of(options))
                .toList());
    node.start();
    resources.add(
        () -> {
          NodeProcess.stopAll(List.of(node), TestCluster.TIMEOUT);
          FileTrees.deleteRecursively(node.getDataDirectory());
        });
    return node;
  }

  private static String runCommand(RecordedCluster run, int expectedExitCode, String arguments)
      throws IOException {
    try (CommandProcess command =
        CommandProcess.start(
            getConfigFile(run).resolveSibling("command.txt"),
            (arguments + " --url=" + run.getCluster().getUrl(1)).split(" ", -1))) {
      int exitCode = command.waitForExit();
      String output = command.readOutput();
      assertThat(exitCode).as(output).isEqualTo(expectedExitCode);
      return output;
    }
  }
}
