package dev.headstart.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.broker.cluster.disk.DiskStamp;
import dev.headstart.broker.cluster.topology.Recovery;
import dev.headstart.core.io.FileTrees;
import dev.headstart.core.membership.RecoveryResult;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.ratis.RaftLogFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("long")
class RejoinTest extends ClusterTestBase {
  /** Plain Ratis lets brokers 1 and 2 elect a leader here, which erases the last ten entries. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replicaWithDataLossWaitsForTheOnlyOtherCopy(boolean restoresOldCopy) throws Exception {
    cluster.startAll(3);
    cluster.appendValues(10);
    cluster.stopBroker(1);
    Path oldCopy = copyDirectory(cluster.getDataDirectory(1), directory.resolve("copy"));
    cluster.startBroker(1);
    cluster.awaitReady();
    cluster.stopBroker(2);
    cluster.appendValues(10);

    cluster.stopBroker(1);
    cluster.stopBroker(0);
    FileTrees.deleteRecursively(cluster.getDataDirectory(1));
    if (restoresOldCopy) {
      Files.move(oldCopy, cluster.getDataDirectory(1));
    }
    cluster.startBroker(1);
    cluster.startBroker(2);
    cluster.awaitProblem(1, "waiting for the replicas on brokers [0]");
    assertNoLeaderEmerges();
    assertThat(cluster.getBroker(1).isReady()).isFalse();

    cluster.startBroker(0);
    cluster.assertConsistent(0, 1, 2);
  }

  /** Only the third broker has heard that the two ran again after their backups. */
  @Test
  void twoOldDisksDoNotDropAcknowledgedEntriesSilently() throws Exception {
    cluster.startAll(3);
    cluster.assertConsistent(0, 1, 2);
    cluster.close();
    copyDisks(0, 1);
    cluster.startAll(3);
    awaitWitnessedStamps();
    cluster.stopBroker(2);
    cluster.appendValues(10);
    cluster.close();
    restoreDisks(0, 1);
    cluster.rebootMachines(0, 1, 2);

    assertStopsUntilRecovered("2 replicas have lost their disks");
  }

  /** No witness has heard of anything after the backups. */
  @Test
  void memoryShowsThatThreeDisksAreOld() throws Exception {
    cluster.startAll(3);
    cluster.assertConsistent(0, 1, 2);
    cluster.close();
    copyDisks(0, 1, 2);
    cluster.startAll(3);
    cluster.appendValues(10);
    cluster.close();
    restoreDisks(0, 1, 2);

    assertStopsUntilRecovered("the disks are old: none holds the committed log index");
  }

  @Test
  void copiedDisksContinueAfterAGapAndKeepAnOriginalThatReturns() throws Exception {
    cluster.startAll(3);
    cluster.assertConsistent(0, 1, 2);
    cluster.close();
    copyDisks(0, 1, 2);
    cluster.startAll(3);
    cluster.appendValues(10);
    cluster.assertConsistent(0, 1, 2);
    cluster.close();
    Path original = Files.move(cluster.getDataDirectory(0), directory.resolve("original"));
    restoreDisks(0, 1, 2);
    cluster.rebootMachines(0, 1, 2);

    cluster.startAll(3);
    cluster.keepAcknowledged(1);
    cluster.assertConsistent(0, 1, 2);
    assertThat(listRecoveries()).isNotEmpty().allMatch(Recovery::commitsGap);
    assertThat(listLostData()).isEmpty();

    assertAbandonsReturnedDisk(0, original);
    assertReportsLostData();
  }

  /** The memory still has the commits of the first upgrade, which the rollback has given up. */
  @Test
  void secondUpgradeNeedsNoOperatorAlthoughABrokerRestartsDuringIt() throws Exception {
    cluster.startAll(3);
    cluster.assertConsistent(0, 1, 2);
    cluster.close();
    cluster.eraseDiskEvidence();
    copyDisks(0, 1, 2);
    cluster.startAll(3);
    cluster.appendValues(10);
    cluster.assertConsistent(0, 1, 2);
    cluster.close();
    restoreDisks(0, 1, 2);
    cluster.startBroker(0);
    Path record = cluster.getShardDirectory(0).resolveSibling("disk-record");
    cluster.waitUntil("broker 0 has saved a record", () -> Files.exists(record));
    cluster.stopBroker(0);

    cluster.startAll(3);
    cluster.keepAcknowledged(1);
    cluster.assertConsistent(0, 1, 2);
    assertThat(listRecoveries())
        .isNotEmpty()
        .allMatch(recovery -> recovery.origin() == Recovery.Origin.COPIED_DISKS);
  }

  /** A directory without a record looks like a block-level snapshot that no witness contradicts. */
  @Test
  void diskThatContradictsTheGroupIsKeptAndReported() throws Exception {
    cluster.startAll(3);
    cluster.assertConsistent(0, 1, 2);
    cluster.close();
    cluster.eraseDiskEvidence();
    copyDisks(0, 1, 2);
    cluster.startAll(3);
    cluster.appendValues(60);
    cluster.waitUntil(
        "broker 0 saves a snapshot",
        () ->
            cluster.getBroker(0).getView().findReplica(0, SHARD).orElseThrow().snapshotIndex()
                > 40);
    long lostTerm = cluster.describeGroup(0, SHARD).term();
    cluster.close();
    Path original = Files.move(cluster.getDataDirectory(0), directory.resolve("original"));
    restoreDisks(0, 1, 2);
    cluster.rebootMachines(0, 1, 2);
    for (int id = 0; id < 3; id++) {
      new RaftLogFiles(cluster.getShardDirectory(id), SHARD).raiseTerm(lostTerm);
    }
    cluster.startAll(3);
    cluster.keepAcknowledged(1);
    cluster.appendValues(80);

    assertAbandonsReturnedDisk(0, original);
    assertReportsLostData();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void currentDisksContinueWithoutAGapAfterAReboot(boolean hasRecords) throws Exception {
    cluster.startAll(3);
    cluster.assertConsistent(0, 1, 2);
    awaitWitnessedStamps();
    cluster.close();
    cluster.rebootMachines(0, 1, 2);
    if (!hasRecords) {
      cluster.eraseDiskEvidence();
    }

    cluster.startAll(3);
    cluster.assertConsistent(0, 1, 2);
    assertThat(listRecoveries()).isEmpty();
  }

  @Test
  void proofsMakeBrokenSealsHarmless() throws Exception {
    cluster.startAll(3);
    cluster.assertConsistent(0, 1, 2);
    cluster.close();
    copyDisks(0, 1, 2);
    restoreDisks(0, 1, 2);

    cluster.startAll(3);
    cluster.assertConsistent(0, 1, 2);
    assertThat(listRecoveries()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void secondBrokerRestartsWhileTheFirstIsDown(boolean stopsInOrderAndReboots) throws Exception {
    cluster.startAll(3);
    stopFirstBroker();
    for (int id : List.of(1, 2, 1)) {
      cluster.appendValues(1);
      if (stopsInOrderAndReboots) {
        cluster.stopInOrder(id);
        cluster.rebootMachines(id);
      } else {
        cluster.stopBroker(id);
      }
      cluster.startBroker(id);
      cluster.awaitReady();
    }
    cluster.assertConsistent(1, 2);
  }

  /** Broker 2 has held a proof that matches the copy. */
  @Test
  void stopProofDoesNotCoverALaterReturnToThatStop() throws Exception {
    cluster.startAll(3);
    stopFirstBroker();
    cluster.stopInOrder(1);
    copyDisks(1);
    cluster.startBroker(1);
    cluster.awaitReady();
    cluster.appendValues(10);
    cluster.stopBroker(1);
    restoreDisks(1);
    cluster.rebootMachines(1);

    cluster.startBroker(1);
    cluster.awaitProblem(1, "waiting for the replicas on brokers [0]");
    assertNoLeaderEmerges();
  }

  /** They could be two brokers that a recovery has given up. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void twoBrokersThatStartTogetherContinueOnlyIfWitnessesSuffice(boolean isWitnessed)
      throws Exception {
    cluster.setOption("replication.rejoin", isWitnessed ? "witnessed" : "proven");
    cluster.startAll(3);
    cluster.appendValues(10);
    cluster.close();
    if (isWitnessed) {
      cluster.rebootMachines(1, 2);
    }
    cluster.startBroker(1);
    cluster.startBroker(2);

    if (isWitnessed) {
      cluster.assertConsistent(1, 2);
    } else {
      cluster.awaitProblem(1, "waiting for the replicas on brokers [0]");
      assertNoLeaderEmerges();
    }
  }

  @Test
  void twoWipedBrokersDoNotFormANewClusterUntilRecovered() throws Exception {
    cluster.startAll(3);
    cluster.appendValues(40);
    cluster.assertConsistent(0, 1, 2);
    cluster.stopBroker(0);
    cluster.stopBroker(1);
    cluster.waitUntil(
        "broker 2 misses the others",
        () -> !cluster.getBroker(2).isReachable(0) && !cluster.getBroker(2).isReachable(1));
    assertThatThrownBy(() -> cluster.getBroker(2).getAdmin().recoverGroups(null, Set.of()).join())
        .hasMessageContaining("only [2] run");
    for (int id = 0; id < 2; id++) {
      FileTrees.deleteRecursively(cluster.getDataDirectory(id));
      cluster.startBroker(id);
    }
    cluster.awaitProblem(0, "2 replicas have lost their disks");
    assertNoLeaderEmerges();

    recoverThrough(2);
    cluster.assertConsistent(0, 1, 2);
  }

  @Test
  void recoveryAbandonsTheEntriesOfABrokerThatReturnsLater() throws Exception {
    cluster.startAll(3);
    cluster.appendValues(9);
    cluster.assertConsistent(0, 1, 2);
    cluster.stopBroker(2);
    cluster.appendValues(10);
    cluster.assertConsistent(0, 1);
    cluster.close();
    FileTrees.deleteRecursively(cluster.getDataDirectory(1));
    cluster.startBroker(1).getSampler().setHighestEpochSource(() -> 5_000_000);
    cluster.startBroker(2);

    recoverThrough(2);
    cluster.awaitReady();
    cluster.keepAcknowledged(10);
    cluster.assertConsistent(1, 2);
    assertThat(cluster.describeGroup(2, GroupId.CONTROL).term()).isGreaterThan(5_000_000);

    cluster.startBroker(0);
    cluster.awaitReady();
    cluster.assertConsistent(0, 1, 2);
    assertThat(cluster.getShardDirectory(0).getParent())
        .isDirectoryContaining("glob:**/shard-0.abandoned-*");
  }

  @Test
  void recoveryOfAWorkingClusterOnlyRaisesTheEpoch() throws Exception {
    cluster.startAll(3);
    cluster.appendValues(5);
    cluster.getBroker(0).getSampler().setHighestEpochSource(() -> 700);
    assertThat(recoverThrough(0))
        .singleElement()
        .satisfies(
            group -> {
              assertThat(group.name()).isEqualTo("control");
              assertThat(group.missingIds()).isEmpty();
            });
    cluster.waitUntil(
        "the epoch rises", () -> cluster.describeGroup(0, GroupId.CONTROL).term() > 700);
    cluster.awaitReady();
    cluster.assertConsistent(0, 1, 2);
    assertThat(cluster.getShardDirectory(0).getParent())
        .isDirectoryNotContaining("glob:**.abandoned-*");
  }

  @Test
  void secondRecoveryKeepsTheEffectOfTheFirst() throws Exception {
    recoverWithoutLastEntries();
    cluster.stopBroker(1);
    cluster.rebootMachines(1);
    cluster.startBroker(1);
    cluster.awaitProblem(1, "waiting for the replicas on brokers [0]");
    assertNoLeaderEmerges();
    recoverThrough(2);
    cluster.appendValues(20);

    assertAbandonsOnStart(0);
    cluster.assertConsistent(0, 1, 2);
  }

  @Test
  void lostDiskIsAbandonedAlthoughAnEmptyOneTookPartInTheRecovery() throws Exception {
    Path lostDirectory = recoverWithoutLastEntries();
    assertAbandonsOnStart(0);
    cluster.awaitReady();
    assertAbandonsReturnedDisk(1, lostDirectory);
  }

  @Test
  void originalDiskIsAbandonedAlthoughItsBackupSuppliedTheRecoveredLog() throws Exception {
    cluster.startAll(3);
    cluster.assertConsistent(0, 1, 2);
    cluster.stopBroker(0);
    Path backup = copyDirectory(cluster.getDataDirectory(0), directory.resolve("backup"));
    cluster.startBroker(0);
    cluster.appendValues(60);
    cluster.assertConsistent(0, 1, 2);
    cluster.close();
    for (int id = 0; id < 3; id++) {
      Files.move(cluster.getDataDirectory(id), directory.resolve("original-" + id));
    }
    Files.move(backup, cluster.getDataDirectory(0));
    cluster.startBroker(0);
    cluster.startBroker(1);
    recoverThrough(1);
    cluster.keepAcknowledged(1);
    cluster.startBroker(2);
    cluster.awaitReady();

    assertAbandonsReturnedDisk(0, directory.resolve("original-0"));
  }

  @Test
  void diskThatReturnsAfterItsReplacementKeepsItsAbandonedReplica() throws Exception {
    cluster.startAll(3);
    cluster.assertConsistent(0, 1, 2);
    cluster.stopBroker(1);
    cluster.appendValues(20);
    cluster.stopBroker(0);
    cluster.stopBroker(2);
    FileTrees.deleteRecursively(cluster.getDataDirectory(0));
    cluster.startBroker(0);
    cluster.startBroker(1);
    recoverThrough(1);
    cluster.startBroker(3);
    cluster.retryCommand(() -> cluster.getBroker(1).getAdmin().addBroker(cluster.getAddress(3)));
    cluster.retryCommand(() -> cluster.getBroker(1).getAdmin().drainBroker(2));
    cluster.waitUntil(
        "broker 3 has the replica", () -> !cluster.getBroker(1).getReplicaIds(SHARD).contains(2));

    assertAbandonsOnStart(2);
    cluster.waitUntil(
        "the empty replica is deleted", () -> !Files.exists(cluster.getShardDirectory(2)));
  }

  /** Broker 2 is the only one that saves the recovery, and then the missing broker returns. */
  @Test
  void crashJustAfterARecoveryIsSavedDiscardsNoIntactReplica() throws Exception {
    cluster.startAll(3);
    cluster.assertConsistent(0, 1, 2);
    cluster.stopBroker(0);
    cluster.appendValues(3);
    cluster.stopBroker(1);
    cluster.rebootMachines(1);
    cluster.startBroker(1);
    cluster.awaitProblem(1, "waiting for the replicas on brokers [0]");
    assertNoLeaderEmerges();
    Path blocker = blockTopologyWrites(1);
    cluster.waitUntil(
        "broker 2 has saved the recovery",
        () ->
            !TestCluster.isSuccessful(cluster.getBroker(2).getAdmin().recoverGroups(null, Set.of()))
                && !readSavedTopology(2).getPlacement(SHARD).recoveries().isEmpty());
    assertThat(cluster.getShard(1).getGroup().getTerm()).isGreaterThan(Recovery.TERM_MARGIN);
    cluster.close();
    FileTrees.deleteRecursively(blocker);

    cluster.startAll(3);
    cluster.appendValues(20);
    cluster.assertConsistent(0, 1, 2);
    for (int id = 0; id < 3; id++) {
      assertThat(cluster.getShardDirectory(id).getParent())
          .isDirectoryNotContaining("glob:**/shard-0.abandoned-*");
    }
  }

  /**
   * A lost election leaves a slightly higher term, and an interrupted recovery a far higher one.
   */
  @ParameterizedTest
  @ValueSource(longs = {100, Recovery.TERM_MARGIN})
  void replicaWhoseTermExceedsTheLeadersRejoins(long term) throws Exception {
    cluster.startAll(3);
    int followerId = (cluster.awaitLeader() + 1) % 3;
    cluster.stopBroker(followerId);
    cluster.appendValues(3);
    new RaftLogFiles(cluster.getShardDirectory(followerId), SHARD).raiseTerm(term);

    cluster.startBroker(followerId);
    cluster.awaitReady();
    cluster.assertConsistent(0, 1, 2);
  }

  /** Two voters with one id could form two disjoint majorities. */
  @Test
  void secondProcessWithABrokersIdWaitsUntilTheFirstStops() throws Exception {
    cluster.startAll(3);
    ClusterService duplicate = cluster.startDuplicate(7, 2);
    for (int attempt = 0; attempt < 100; attempt++) {
      assertThat(cluster.getShardDirectory(7).resolve("caught-up")).doesNotExist();
      assertThat(duplicate.isReady()).isFalse();
      Thread.sleep(50);
    }
    cluster.assertConsistent(0, 1, 2);

    cluster.stopBroker(2);
    cluster.awaitReady();
    cluster.assertConsistent(0, 1, 7);
  }

  private void stopFirstBroker() {
    cluster.stopBroker(0);
    cluster.waitUntil(
        "the others miss broker 0",
        () -> !cluster.getBroker(1).isReachable(0) && !cluster.getBroker(2).isReachable(0));
  }

  private void copyDisks(int... ids) throws IOException {
    for (int id : ids) {
      copyDirectory(cluster.getDataDirectory(id), directory.resolve("copy-" + id));
    }
  }

  private void restoreDisks(int... ids) throws IOException {
    for (int id : ids) {
      FileTrees.deleteRecursively(cluster.getDataDirectory(id));
      Files.move(directory.resolve("copy-" + id), cluster.getDataDirectory(id));
    }
  }

  /** Waits until broker 2 has saved a stamp of each other running process. */
  private void awaitWitnessedStamps() {
    DiskRecordFile file = new DiskRecordFile(cluster.getShardDirectory(2).getParent());
    cluster.waitUntil(
        "broker 2 has saved the stamps",
        () -> {
          try {
            return file.readRecord().witnessedStamps().stream()
                .map(DiskStamp::incarnation)
                .toList()
                .containsAll(
                    Stream.of(0, 1)
                        .map(id -> cluster.getRpc(id).getMembership().ownIncarnation())
                        .toList());
          } catch (IOException e) {
            return false;
          }
        });
  }

  /** A restart of all brokers, with a reboot, must not make them forget the evidence. */
  private void assertStopsUntilRecovered(String problem) throws Exception {
    for (int round = 0; round < 2; round++) {
      cluster.close();
      if (round > 0) {
        cluster.rebootMachines(0, 1, 2);
      }
      for (int id = 0; id < 3; id++) {
        cluster.startBroker(id);
      }
      for (int id = 0; id < 3; id++) {
        ClusterService broker = cluster.getBroker(id);
        cluster.waitUntil(
            problem,
            () -> broker.getView().findProblem().orElse("").contains(SHARD + ": " + problem));
      }
      assertNoLeaderEmerges();
    }
    assertThat(listRecoveries()).isEmpty();

    ClusterAdmin admin = cluster.getBroker(2).getAdmin();
    cluster.retryCommand(() -> admin.recoverGroups(null, Set.of()));
    cluster.keepAcknowledged(1);
    cluster.assertConsistent(0, 1, 2);
    assertThat(listRecoveries())
        .isNotEmpty()
        .allMatch(recovery -> recovery.origin() == Recovery.Origin.OPERATOR);
  }

  private List<Recovery> listRecoveries() {
    return readSavedTopology(1).getPlacement(SHARD).recoveries();
  }

  private List<String> listLostData() {
    return cluster
        .getBroker(1)
        .getView()
        .describeLayout()
        .findBroker(0)
        .orElseThrow()
        .lostDataDirectories();
  }

  private void assertReportsLostData() throws IOException {
    cluster.waitUntil(
        "the loss is reported",
        () -> listLostData().stream().anyMatch(name -> name.startsWith("shard-0.abandoned-")));
    for (String name : listLostData()) {
      FileTrees.deleteRecursively(cluster.getShardDirectory(0).resolveSibling(name));
    }
    cluster.waitUntil(
        "the report ends",
        () -> listLostData().stream().noneMatch(name -> name.startsWith("shard-0.")));
  }

  /** Loses ten entries with the disks of brokers 0 and 1, and returns the latter's directory. */
  private Path recoverWithoutLastEntries() throws IOException {
    cluster.startAll(3);
    cluster.assertConsistent(0, 1, 2);
    cluster.stopBroker(2);
    cluster.appendValues(9);
    cluster.assertConsistent(0, 1);
    cluster.close();
    Path lostDirectory = Files.move(cluster.getDataDirectory(1), directory.resolve("lost"));
    cluster.startBroker(1);
    cluster.startBroker(2);
    recoverThrough(2);
    cluster.awaitReady();
    cluster.keepAcknowledged(1);
    cluster.assertConsistent(1, 2);
    return lostDirectory;
  }

  private void assertAbandonsReturnedDisk(int brokerId, Path disk) throws IOException {
    cluster.stopBroker(brokerId);
    FileTrees.deleteRecursively(cluster.getDataDirectory(brokerId));
    Files.move(disk, cluster.getDataDirectory(brokerId));
    assertAbandonsOnStart(brokerId);
    cluster.assertConsistent(0, 1, 2);
  }

  private void assertAbandonsOnStart(int brokerId) throws IOException {
    cluster.startBroker(brokerId);
    File replicas = cluster.getShardDirectory(brokerId).getParent().toFile();
    cluster.waitUntil(
        "broker " + brokerId + " abandons its replica",
        () -> replicas.list((parent, name) -> name.startsWith("shard-0.abandoned-")).length > 0);
  }

  private List<RecoveryResult.RecoveredGroup> recoverThrough(int brokerId) {
    List<RecoveryResult.RecoveredGroup> groups = new ArrayList<>();
    cluster.waitUntil(
        "a group is recovered",
        () ->
            cluster
                .getBroker(brokerId)
                .getAdmin()
                .recoverGroups(null, Set.of())
                .handle((result, failure) -> failure == null && groups.addAll(result.groups()))
                .join());
    return groups;
  }
}
