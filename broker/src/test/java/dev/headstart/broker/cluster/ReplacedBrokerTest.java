package dev.headstart.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.io.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A follower is partitioned, a process with an empty disk takes its id, and the follower returns.
 */
@Tag("long")
class ReplacedBrokerTest extends ClusterTestBase {
  private static final int SPARE_ID = 3;
  private static final int REPLACEMENT_ID = 7;

  private final RequestProxy proxy = new RequestProxy();
  private final Map<BrokerAddress, Integer> processIdByAddress = new ConcurrentHashMap<>();
  private final Map<Integer, BrokerAddress> boundAddressByProcessId = new ConcurrentHashMap<>();
  private volatile List<Set<Integer>> connectedSets = List.of(Set.of(0, 1, 2));
  private volatile Set<Integer> idsWithoutPolls = Set.of();
  private int leaderId;
  private int followerId;
  private int replacedId;

  @BeforeEach
  void partitionOneFollower() throws IOException {
    for (int id = 0; id < 3; id++) {
      processIdByAddress.put(cluster.getAddress(id), id);
    }
    cluster.setRaftPorts(
        (senderId, receiver) -> proxy.openPort(code -> findTarget(senderId, receiver, code)));
    cluster.startAll(3);
    cluster.assertConsistent(0, 1, 2);
    leaderId = cluster.awaitLeader();
    followerId = (leaderId + 1) % 3;
    replacedId = (leaderId + 2) % 3;
    connectedSets = List.of(Set.of(leaderId, followerId, REPLACEMENT_ID));
  }

  @AfterEach
  void closeProxy() {
    cluster.close();
    proxy.close();
  }

  @Test
  void replacedProcessFormsNoMajorityBeforeItsNextPoll() throws Exception {
    cluster.startDuplicate(REPLACEMENT_ID, replacedId);
    awaitReplacement();
    idsWithoutPolls = Set.of(replacedId);
    assertPartitionLosesNothing();
  }

  @Test
  void replacedProcessFormsNoMajorityAfterItsAddressWasReassigned() throws Exception {
    BrokerAddress address = cluster.getAddress(replacedId);
    processIdByAddress.remove(address);
    boundAddressByProcessId.put(
        REPLACEMENT_ID, new BrokerAddress(replacedId, "127.0.0.2", address.port()));
    cluster.setOption("node.bind_host", "127.0.0.2");
    cluster.startAtAddress(REPLACEMENT_ID, address);
    awaitReplacement();
    assertPartitionLosesNothing();
  }

  @Test
  void replacedProcessFormsNoMajorityWithARestartedBroker() throws Exception {
    cluster.startDuplicate(REPLACEMENT_ID, replacedId);
    awaitReplacement();
    cluster.stopBroker(followerId);
    connectedSets =
        List.of(
            Set.of(leaderId, REPLACEMENT_ID),
            Set.of(leaderId, followerId),
            Set.of(followerId, replacedId));
    cluster.startBroker(followerId);
    Thread.sleep(3000); // Many polls. A slow machine can only make this test weaker.
    assertPartitionLosesNothing();
  }

  @Test
  void rejoinGuardIgnoresTheReportOfAReplacedProcess() throws Exception {
    connectedSets = List.of(Set.of(0, 1, 2));
    cluster.stopBroker(followerId);
    Path backup = copyDirectory(cluster.getDataDirectory(followerId), directory.resolve("backup"));
    cluster.startBroker(followerId);
    cluster.awaitReady();
    connectedSets = List.of(Set.of(leaderId, followerId, REPLACEMENT_ID));
    cluster.startDuplicate(REPLACEMENT_ID, replacedId);
    awaitReplacement();
    connectedSets = List.of(Set.of(followerId, REPLACEMENT_ID));
    cluster.appendValues(5);
    cluster.stopBroker(followerId);
    FileTrees.deleteRecursively(cluster.getDataDirectory(followerId));
    Files.move(backup, cluster.getDataDirectory(followerId));

    // Only the replacement holds the last values. The restored broker polls the old process first.
    connectedSets = List.of(Set.of(followerId, replacedId));
    cluster.startBroker(followerId);
    cluster.awaitProblem(followerId, "waiting for the replicas on brokers [" + leaderId + "]");
    connectedSets = List.of(Set.of(leaderId, followerId));
    for (int attempt = 0; attempt < 60; attempt++) {
      assertThat(cluster.tryAppendOn(leaderId, 1) || cluster.tryAppendOn(followerId, 1))
          .as("an append without the last acknowledged values commits")
          .isFalse();
      Thread.sleep(50);
    }
    assertConsistentAfterHealing();
  }

  @Test
  void replacementKeepsItsReplicasWhileAPeerStillAcceptsTheOldAddress() throws Exception {
    connectedSets = List.of(Set.of(0, 1, 2, SPARE_ID));
    cluster.setOption("replication.replace_after", "1h");
    processIdByAddress.put(cluster.getAddress(SPARE_ID), SPARE_ID);
    cluster.startBroker(SPARE_ID);
    cluster.retryCommand(
        () -> cluster.getBroker(leaderId).getAdmin().addBroker(cluster.getAddress(SPARE_ID)));
    cluster.waitUntil(
        "the old process has polled the spare",
        () -> cluster.getBroker(replacedId).isReachable(SPARE_ID));

    connectedSets = List.of(Set.of(leaderId, followerId, REPLACEMENT_ID));
    cluster.stopBroker(replacedId);
    cluster.startDuplicate(REPLACEMENT_ID, replacedId);
    awaitReplacement();
    cluster.stopBroker(followerId);

    connectedSets = List.of(Set.of(leaderId, REPLACEMENT_ID, SPARE_ID));
    cluster.waitUntil(
        "the spare accepts the replacement",
        () -> cluster.getBroker(REPLACEMENT_ID).isReachable(SPARE_ID));
    cluster.assertConsistent(leaderId, REPLACEMENT_ID);
  }

  private void awaitReplacement() {
    cluster.waitUntil(
        "the replacement has caught up",
        () ->
            Stream.of(leaderId, followerId, REPLACEMENT_ID)
                .allMatch(id -> cluster.getBroker(id).isReady()));
  }

  /** Appends on both sides for many election timeouts. Each side has two of the three ids. */
  private void assertPartitionLosesNothing() throws InterruptedException {
    connectedSets = List.of(Set.of(leaderId, REPLACEMENT_ID), Set.of(followerId, replacedId));
    for (int attempt = 0; attempt < 60; attempt++) {
      for (int id : List.of(0, 1, 2, REPLACEMENT_ID)) {
        cluster.tryAppendOn(id, 1);
      }
      Thread.sleep(50);
    }
    List<Long> first = cluster.getShard(leaderId).getValues();
    List<Long> second = cluster.getShard(followerId).getValues();
    int commonCount = Math.min(first.size(), second.size());
    assertThat(first.subList(0, commonCount))
        .as("the values that the two sides committed")
        .isEqualTo(second.subList(0, commonCount));
    assertConsistentAfterHealing();
  }

  private void assertConsistentAfterHealing() {
    cluster.stopBroker(replacedId);
    connectedSets = List.of(Set.of(leaderId, followerId, REPLACEMENT_ID));
    cluster.assertConsistent(leaderId, followerId, REPLACEMENT_ID);
  }

  private Optional<BrokerAddress> findTarget(int senderId, BrokerAddress receiver, int code) {
    int receiverId = processIdByAddress.getOrDefault(receiver, REPLACEMENT_ID);
    boolean isDropped =
        connectedSets.stream().noneMatch(ids -> ids.contains(senderId) && ids.contains(receiverId))
            || (code == ClusterMethods.POLL.type().code() && idsWithoutPolls.contains(senderId));
    return isDropped
        ? Optional.empty()
        : Optional.of(boundAddressByProcessId.getOrDefault(receiverId, receiver));
  }
}
