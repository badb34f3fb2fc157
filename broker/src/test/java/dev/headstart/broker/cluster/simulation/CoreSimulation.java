package dev.headstart.broker.cluster.simulation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.headstart.broker.cluster.core.ClusterEvent;
import dev.headstart.broker.cluster.core.Move;
import dev.headstart.broker.cluster.core.RecoveryScope;
import dev.headstart.broker.cluster.disk.DiskStamp;
import dev.headstart.broker.cluster.simulation.FaultMix.Variant;
import dev.headstart.broker.cluster.simulation.SimulatedBroker.Memory;
import dev.headstart.broker.cluster.simulation.SimulatedBroker.Storage;
import dev.headstart.broker.cluster.topology.Lane;
import dev.headstart.broker.cluster.topology.Recovery;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.ReplicationConfig;
import dev.headstart.core.membership.LaneStatus;
import dev.headstart.core.version.VersionRange;
import dev.headstart.replication.GroupId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Three to five brokers with two groups, under moves, partitions, crashes, orderly stops, reboots,
 * old and empty disks, duplicate broker ids and {@code recover}. A {@link Deployment} can add
 * zones, brokers and replicas. A minority at a time loses data, except in a disaster, after which
 * the operator must recover. A violation names its invariant and the seed.
 */
final class CoreSimulation {
  static final ReplicationConfig REPLICATION =
      HeadstartConfig.DEFAULTS
          .with("replication.election_timeout", "50ms")
          .with("replication.replace_after", "4s")
          .with("replication.rebalance_after", "3s")
          .replication();

  final PlantedBug bug;
  final Deployment deployment;
  final int meanLeaderStepCount;
  final SimulatedNetwork network;
  final Map<Integer, VersionRange> releasesById = new HashMap<>();
  final Map<GroupId, GroupHistory> histories = new LinkedHashMap<>();

  private final long seed;
  private final Random random;
  private final FaultMix mix;

  /** By broker id. A process that is not in the network is down. */
  private final SimulatedBroker[] brokers;

  private final List<BrokerAddress> addresses = new ArrayList<>();
  private final List<List<Storage>> backups = new ArrayList<>();
  private final boolean usesRecover;
  private final boolean hasLanes;
  private final Map<GroupId, List<Integer>> firstVotersByLane = new HashMap<>();
  private SimulatedBroker replacedProcess;
  private final Set<Integer> downIds = new TreeSet<>();
  private final MembershipOperator operator;
  private int replicaCount;

  /** The brokers that have lost data, and may not have caught up. */
  private final Set<Integer> dataLossIds = new TreeSet<>();

  private Topology forgottenTopology;
  private int settledRecoveryCount;
  private boolean inDisaster;

  /**
   * A new voter and a duplicate id then count as two lost disks, which only an operator may accept.
   */
  private boolean addedLaneBesideDuplicate;

  CoreSimulation(long seed, PlantedBug bug) {
    this(seed, bug, false);
  }

  /** With {@code hasLanes}, a lane is a third group. Without {@code recover}, lanes also change. */
  CoreSimulation(long seed, PlantedBug bug, boolean hasLanes) {
    this(seed, bug, Deployment.ofThreeReplicas(seed, hasLanes));
  }

  CoreSimulation(long seed, PlantedBug bug, Deployment deployment) {
    this.deployment = deployment;
    hasLanes = deployment.hasLanes();
    replicaCount = deployment.replicaCount();
    this.seed = seed;
    this.bug = bug;
    // The first values of Random are similar for consecutive seeds.
    random = new Random(new SplittableRandom(seed).nextLong());
    mix = new FaultMix(random);
    network = new SimulatedNetwork(random);
    brokers = new SimulatedBroker[deployment.brokerCount()];
    operator = new MembershipOperator(addresses, isGrowing() ? 3 : brokers.length);
    usesRecover = seed % 2 == 1 && !isGrowing();
    meanLeaderStepCount = 2 << (2 * random.nextInt(4));
    histories.put(GroupId.CONTROL, new GroupHistory(this::checkInvariant));
    histories.put(GroupId.ofShard(0), new GroupHistory(this::checkInvariant));
    for (int id = 0; id < brokers.length; id++) {
      addresses.add(new BrokerAddress(id, "host-" + id, 1000));
      backups.add(new ArrayList<>(List.of(Storage.EMPTY)));
    }
    for (int id = 0; id < brokers.length; id++) {
      startBroker(id, id, Storage.EMPTY);
    }
  }

  /**
   * Runs the faults, ends them, and requires that exactly the voters run and commit a new entry.
   */
  CoreSimulation run() {
    network.runFor(random.nextInt(3000));
    int maxFaultGapMs = 200 << random.nextInt(4);
    if (isGrowing()) {
      operator.targetCount = brokers.length;
      runFaults(maxFaultGapMs);
      checkZoneLoss();
      operator.targetCount = 3;
      network.resumeFaults();
    }
    runFaults(maxFaultGapMs);
    if (deployment.hasZones()) {
      checkZoneLoss();
    } else if (replicaCount > 3) {
      checkTwoFailures();
    } else {
      checkRestartsWithoutPeer();
    }
    return this;
  }

  private void runFaults(int maxFaultGapMs) {
    long endNs = (network.getNowNs() / SECONDS.toNanos(60) + 1) * SECONDS.toNanos(60);
    while (network.getNowNs() < endNs) {
      injectFault(random.nextInt(brokers.length));
      if (hasLanes) {
        retireSealedLane();
      }
      changeDeployment();
      network.runFor(random.nextInt(maxFaultGapMs));
    }
    network.endFaults();
    endDuplicate();
    endOutage();
    waitUntilSettled();
  }

  private void waitUntilSettled() {
    for (int second = 1; second < 4 || !isSettled() || !isDeployed(); second++) {
      checkInvariant(
          usesRecover ? "RecoverRestoresService" : "RecoversWithoutOperator", second < 120);
      if ((usesRecover || addedLaneBesideDuplicate) && second % 10 == 0) {
        requestRecovery(random.nextInt(brokers.length));
      }
      operator.sendCommand(brokers[0], network.getNowNs());
      network.runFor(1000);
    }
  }

  private boolean isGrowing() {
    return deployment.change() == Deployment.Change.GROWTH;
  }

  private void changeDeployment() {
    if (isGrowing()) {
      int id = random.nextInt(3);
      if (!downIds.contains(id)) {
        operator.sendCommand(brokers[id], network.getNowNs());
      }
    } else if (deployment.change() == Deployment.Change.RESIZE && random.nextInt(12) == 0) {
      replicaCount = replicaCount == 3 ? 5 : 3;
      for (int id = 0; id < brokers.length; id++) {
        crashBroker(id);
        network.runFor(random.nextInt(500));
      }
    }
  }

  /** True once the groups and the brokers are as the operator has asked. */
  private boolean isDeployed() {
    return deployment.change() == Deployment.Change.NONE
        || (operator.isComplete(brokers[0])
            && (!isGrowing()
                || countLanes(LaneStatus.ACTIVE)
                    == (operator.targetCount > 3 ? operator.targetCount : 0))
            && listLiveHistories().stream()
                .allMatch(
                    history ->
                        history.getLatestCommit().voters.getAllIds().size() == replicaCount));
  }

  private List<GroupHistory> listLiveHistories() {
    return histories.keySet().stream()
        .filter(group -> !isRetired(group))
        .map(histories::get)
        .toList();
  }

  /** The outage outlasts {@code replace_after}, and then a broker of another zone crashes. */
  private void checkZoneLoss() {
    network.runFor(3000);
    int zoneIndex = random.nextInt(Deployment.ZONE_COUNT);
    IntStream.range(0, brokers.length)
        .filter(id -> id % Deployment.ZONE_COUNT == zoneIndex)
        .forEach(this::startOutage);
    checkAllGroupsCommit("ContinuesWithoutAZone");
    network.runFor(8000);
    int id = (zoneIndex + 1) % Deployment.ZONE_COUNT;
    restartBroker(id, brokers[id].readStorage());
    checkAllGroupsCommit("ContinuesAfterASecondRestart");
    endOutage();
    waitUntilSettled();
  }

  /** Two voters fail. One returns with an empty disk, and must vote again when a third fails. */
  private void checkTwoFailures() {
    network.runFor(3000);
    List<Integer> ids = drawVoterIds();
    ids.subList(0, 2).forEach(this::startOutage);
    checkAllGroupsCommit("ContinuesWithoutTwoBrokers");
    int id = ids.get(0);
    downIds.remove(id);
    restartBroker(id, Storage.EMPTY);
    network.runFor(30_000);
    startOutage(ids.get(2));
    checkAllGroupsCommit("RejoinsWhileAnotherVoterIsDown");
  }

  private void restartBroker(int id, Storage storage) {
    network.processes.remove(brokers[id]);
    startBroker(id, brokers[id].host, storage);
  }

  private void checkAllGroupsCommit(String invariant) {
    // Acknowledgements of a stopped process may be in flight.
    network.runFor(1000);
    Map<GroupHistory, SimulatedEntry> commits = new HashMap<>();
    listLiveHistories().forEach(history -> commits.put(history, history.getLatestCommit()));
    for (int waitMs = 0;
        listLiveHistories().stream()
            .anyMatch(history -> history.getLatestCommit() == commits.get(history));
        waitMs += 100) {
      checkInvariant(invariant, waitMs < 30_000);
      network.runFor(100);
    }
  }

  /** Must be called with each topology that a broker saves, before it starts a replica of it. */
  void recordLanes(Topology topology) {
    for (Lane lane : topology.lanes()) {
      if (lane.status().hasReplicas()) {
        if (histories.putIfAbsent(lane.getGroup(), new GroupHistory(this::checkInvariant))
            == null) {
          addedLaneBesideDuplicate |= replacedProcess != null;
        }
        checkInvariant(
            "ALaneStartsWithOneSetOfVoters",
            firstVotersByLane
                .computeIfAbsent(lane.getGroup(), group -> lane.firstReplicaIds())
                .equals(lane.firstReplicaIds()));
      }
    }
  }

  int countLanes(LaneStatus status) {
    return brokers[0].getView().findTopology().orElseThrow().listLanes(status).size();
  }

  private void retireSealedLane() {
    SimulatedBroker broker = brokers[random.nextInt(brokers.length)];
    Topology topology = broker.getView().findTopology().orElse(null);
    if (topology != null && !downIds.contains(broker.id) && random.nextInt(4) == 0) {
      for (Lane lane : topology.listLanes(LaneStatus.SEALED)) {
        broker.handleEvent(
            new ClusterEvent.RestoreChangeRequested(
                topology.restore(),
                topology.withLane(lane.withStatus(LaneStatus.RETIRED)),
                new CompletableFuture<>()));
      }
    }
  }

  private boolean isRetired(GroupId group) {
    return Stream.of(brokers)
        .anyMatch(
            broker ->
                broker
                    .getView()
                    .findTopology()
                    .filter(known -> known.isRetired(group))
                    .isPresent());
  }

  /** Each process draws its own count, so lanes are added and sealed as broker 0 restarts. */
  private int drawLaneCount() {
    if (!hasLanes) {
      return 0;
    }
    return usesRecover ? 1 : 1 + random.nextInt(3);
  }

  /** With one voter down, the others crash, or stop in order and reboot, one at a time. */
  private void checkRestartsWithoutPeer() {
    GroupHistory history = histories.get(GroupId.CONTROL);
    network.runFor(1000);
    List<Integer> ids = drawVoterIds();
    // A spare would soon replace the voter.
    if (brokers.length > ids.size()) {
      return;
    }
    toggleOutage(ids.get(0));
    for (int step = 0; step < 4; step++) {
      int id = ids.get(1 + random.nextInt(2));
      // Every second step is a crash just after the first commit.
      boolean reboots = step % 2 == 0 && random.nextBoolean();
      network.runFor(step % 2 == 0 ? 3000 : 0);
      if (reboots) {
        brokers[id].stopInOrder();
      }
      Storage storage = brokers[id].readStorage();
      network.processes.remove(brokers[id]);
      network.runFor(100);
      // Acknowledgements of the stopped process can still commit the entries up to this one.
      long index =
          ids.stream()
              .mapToLong(
                  each -> brokers[each].readStorage().getDisk(GroupId.CONTROL).log().getIndex())
              .max()
              .orElseThrow();
      startBroker(id, brokers[id].host, reboots ? storage.withMemory(Memory.EMPTY) : storage);
      for (int waitMs = 0; history.getLatestCommit().getIndex() <= index; waitMs += 10) {
        checkInvariant("ContinuesAfterASecondRestart", waitMs < 30_000);
        network.runFor(10);
      }
    }
  }

  private List<Integer> drawVoterIds() {
    List<Integer> ids =
        new ArrayList<>(histories.get(GroupId.CONTROL).getLatestCommit().voters.newIds());
    Collections.shuffle(ids, random);
    return ids;
  }

  /**
   * A voter stops while it reaches one peer, restarts and commits with either, and then returns to
   * a snapshot of that stop while it reaches only the other.
   */
  private void restartWithoutPeer() {
    List<Integer> ids = endFaultsAndDrawVoters();
    if (ids.isEmpty()) {
      return;
    }
    int id = ids.get(0);
    network.blockLinks(brokers[ids.get(1)], network.processes);
    network.runFor(random.nextInt(2500));
    crashBroker(id);
    backups.get(id).add(brokers[id].initialStorage);
    int firstAway = 1 + random.nextInt(2);
    for (int awayId : List.of(ids.get(firstAway), ids.get(3 - firstAway))) {
      network.unblockLinks();
      network.blockLinks(brokers[awayId], network.processes);
      if (awayId != ids.get(firstAway)) {
        restoreBackup(id);
      }
      network.runFor(random.nextInt(3000));
      if (mix.drawVariant(Variant.LOSES_ONLY_THE_LAST_ANSWER)) {
        backups.get(id).add(brokers[id].readStorage());
        network.runFor(random.nextInt(200));
      }
    }
    network.unblockLinks();
  }

  private List<Integer> endFaultsAndDrawVoters() {
    network.unblockLinks();
    endOutage();
    endDuplicate();
    network.runFor(1500);
    return drawVoterIds();
  }

  /** Two brokers return to copies, which loses entries unless the third has them. */
  private void restoreTwoBackups(int id) {
    // Two empty disks and one that has never heard of an entry equal a new cluster.
    if (!usesRecover
        || !Stream.of(brokers).allMatch(broker -> knowsCommits(broker.readStorage()))
        || countRecoveries() > 0
        || replacedProcess != null
        || !beginDataLoss(id)) {
      return;
    }
    inDisaster = true;
    List<Integer> restoredIds =
        IntStream.rangeClosed(id, id + deployment.getFaultLimit())
            .mapToObj(each -> each % brokers.length)
            .toList();
    network.blockLinks(brokers[(id + restoredIds.size()) % brokers.length], network.processes);
    restoredIds.forEach(each -> backups.get(each).add(brokers[each].readStorage()));
    network.runFor(random.nextInt(1500));
    network.unblockLinks();
    for (int restoredId : restoredIds) {
      Storage backup = chooseBackup(restoredId);
      backups.get(restoredId).add(brokers[restoredId].readStorage());
      restoreStorage(
          restoredId, bug == PlantedBug.IGNORES_BROKEN_SEAL ? backup : backup.withBrokenSeal());
    }
  }

  private void injectFault(int id) {
    switch (mix.drawFault()) {
      case CRASH_BROKER -> crashBroker(id);
      case CRASH_MOST_BROKERS ->
          IntStream.range(0, brokers.length)
              .filter(each -> random.nextInt(4) > 0)
              .forEach(this::crashBroker);
      case RESTORE_BACKUP -> restoreBackup(id);
      case TAKE_BACKUP -> backups.get(id).add(brokers[id].readStorage());
      case BLOCK_LINKS -> network.blockRandomLinks();
      case UNBLOCK_LINKS -> network.unblockLinks();
      case UNBLOCK_LINKS_AND_WAIT -> {
        network.unblockLinks();
        network.runFor(1500);
      }
      case TOGGLE_OUTAGE -> toggleOutage(id);
      case TOGGLE_DUPLICATE -> toggleDuplicate(id);
      case MOVE_GROUPS -> List.copyOf(histories.keySet()).forEach(group -> requestMove(group, id));
      case END_OUTAGE -> endOutage();
      case END_DUPLICATE -> endDuplicate();
      case LOSE_ONE_OF_TWO_COPIES -> loseOneOfTwoCopies();
      case RESTART_WITHOUT_PEER -> restartWithoutPeer();
      case RESTORE_TWO_BACKUPS -> restoreTwoBackups(id);
      case RECOVER -> {
        if (usesRecover && random.nextInt(8) == 0) {
          startDisaster(id);
        } else if (usesRecover) {
          requestRecovery(id);
        }
      }
    }
  }

  /**
   * Independent faults rarely line up like this: only two replicas hold the latest entries, one of
   * them loses its data, and the third cannot reach the other.
   */
  private void loseOneOfTwoCopies() {
    List<Integer> ids = endFaultsAndDrawVoters();
    if (ids.isEmpty()) {
      return;
    }
    if (ids.size() == 5 && deployment.getFaultLimit() == 2 && random.nextBoolean()) {
      loseTwoOfThreeCopies(ids);
      return;
    }
    SimulatedBroker lagging = brokers[ids.get(0)];
    SimulatedBroker intact = brokers[ids.get(1)];
    SimulatedBroker losing = brokers[ids.get(2)];
    backups.get(losing.id).add(losing.readStorage());
    network.blockLinks(lagging, network.processes);
    network.runFor(random.nextInt(1500));

    network.unblockLinks();
    if (mix.drawVariant(Variant.LOSES_COPY_TO_DUPLICATE)) {
      toggleDuplicate(losing.id);
      network.blockLinks(losing, network.processes);
      network.runFor(random.nextInt(5000));
      network.unblockLinks();
      network.blockLinks(lagging, List.of(brokers[losing.id]));
      network.blockLinks(intact, List.of(losing));
    } else {
      restoreBackup(losing.id);
    }
    network.blockLinks(intact, List.of(lagging));
    if (usesRecover && mix.drawVariant(Variant.RECOVERS_WITHOUT_INTACT_COPY)) {
      network.blockLinks(intact, network.processes);
      network.runFor(1200);
      requestRecovery(lagging.id);
    }
    network.runFor(random.nextInt(5000));
    // The two processes of a duplicate id then supersede each other.
    for (int round = 0; replacedProcess != null && round < 12; round++) {
      network.blockRandomLinks();
      network.runFor(random.nextInt(1000));
    }
    network.unblockLinks();
  }

  /**
   * Only three of five hold the latest entries, two of them lose their data, and the third is cut
   * off.
   */
  private void loseTwoOfThreeCopies(List<Integer> ids) {
    List<Integer> losingIds = ids.subList(0, 1 + random.nextInt(2));
    losingIds.forEach(id -> backups.get(id).add(brokers[id].readStorage()));
    ids.subList(3, 5).forEach(id -> network.blockLinks(brokers[id], network.processes));
    network.runFor(random.nextInt(1500));
    losingIds.forEach(this::restoreBackup);
    network.unblockLinks();
    network.blockLinks(
        brokers[ids.get(2)],
        mix.drawVariant(Variant.RECOVERS_WITHOUT_INTACT_COPY)
            ? network.processes
            : List.of(brokers[ids.get(3)], brokers[ids.get(4)]));
    network.runFor(random.nextInt(8000));
    network.unblockLinks();
  }

  private void restoreBackup(int id) {
    if (beginDataLoss(id)) {
      Storage backup = chooseBackup(id);
      restoreStorage(
          id, mix.drawVariant(Variant.RESTORES_BY_COPYING) ? backup.withBrokenSeal() : backup);
    }
  }

  private void restoreStorage(int id, Storage backup) {
    Memory memory = stopBroker(brokers[id]).memory();
    startBroker(
        id,
        brokers[id].host,
        bug == PlantedBug.RESTORES_MEMORY_WITH_DISK ? backup : backup.withMemory(memory));
  }

  /** Prefers a recent backup, which is the hardest to tell from the current disk. */
  private Storage chooseBackup(int id) {
    List<Storage> copies = backups.get(id);
    return copies.get(random.nextBoolean() ? copies.size() - 1 : random.nextInt(copies.size()));
  }

  /** Starts a second process with an empty disk, at the same address or another. */
  private void toggleDuplicate(int id) {
    if (replacedProcess != null) {
      endDuplicate();
    } else if (!downIds.contains(id) && beginDataLoss(id)) {
      replacedProcess = brokers[id];
      int port = addresses.get(id).port();
      // Ports 1000 and 1001 alternate.
      port = mix.drawVariant(Variant.DUPLICATE_HAS_SAME_ADDRESS) ? port : port ^ 1;
      addresses.set(id, new BrokerAddress(id, "host-" + id, port));
      Set<Integer> usedHosts =
          Stream.of(brokers).map(broker -> broker.host).collect(Collectors.toSet());
      startBroker(
          id,
          IntStream.iterate(0, host -> host + 1)
              .filter(host -> !usedHosts.contains(host))
              .findFirst()
              .orElseThrow(),
          Storage.EMPTY);
    }
  }

  private void endDuplicate() {
    if (replacedProcess != null) {
      int id = replacedProcess.id;
      SimulatedBroker survivor =
          mix.drawVariant(Variant.REPLACED_PROCESS_RETURNS) ? replacedProcess : brokers[id];
      network.processes.removeAll(List.of(replacedProcess, brokers[id]));
      addresses.set(id, survivor.address);
      startBroker(id, survivor.host, stopBroker(survivor));
      replacedProcess = null;
    }
  }

  private void toggleOutage(int id) {
    if (downIds.size() >= deployment.getFaultLimit()) {
      endOutage();
    } else if (deployment.hasZones() && random.nextBoolean()) {
      IntStream.range(0, brokers.length)
          .filter(each -> deployment.getZone(each).equals(deployment.getZone(id)))
          .forEach(this::startOutage);
    } else {
      startOutage(id);
    }
  }

  private void startOutage(int id) {
    downIds.add(id);
    crashBroker(id);
  }

  private void endOutage() {
    List<Integer> ids = List.copyOf(downIds);
    downIds.clear();
    ids.forEach(this::crashBroker);
  }

  /** Only a backup of one broker is left. The lost disks can return later, like other backups. */
  private void startDisaster(int restoredId) {
    Storage backup = chooseBackup(restoredId);
    if (countRecoveries() > 0
        || inDisaster
        || !knowsCommits(backup)
        || histories.values().stream()
            .anyMatch(
                history -> history.getLatestCommit().position.term() > Recovery.TERM_MARGIN)) {
      return;
    }
    inDisaster = true;
    endDuplicate();
    for (int id = 0; id < brokers.length; id++) {
      backups.get(id).add(brokers[id].readStorage());
      restoreStorage(id, id == restoredId ? backup : Storage.EMPTY);
    }
  }

  private static boolean knowsCommits(Storage storage) {
    return storage.topology() != null
        && storage.topology().placements().stream()
            .allMatch(placement -> placement.getHighestTerm() > 0);
  }

  private void requestRecovery(int id) {
    if (!downIds.contains(id)) {
      Set<Integer> lostIds =
          Set.copyOf(brokers[id].getView().describeLayout().listUnreachableIds());
      brokers[id].handleEvent(
          new ClusterEvent.RecoveryRequested(
              new RecoveryScope(
                  lostIds,
                  histories.keySet().stream().map(GroupId::toString).collect(Collectors.toSet())),
              new CompletableFuture<>()));
    }
  }

  private void requestMove(GroupId group, int toId) {
    for (SimulatedBroker process : network.processes) {
      SimulatedReplica replica = process.replicas.get(group);
      if (replica != null && replica.leader != null) {
        List<Integer> voterIds = replica.getVoters().newIds();
        Move.Kind kind = voterIds.contains(toId) ? Move.Kind.LEADERSHIP : Move.Kind.REPLICA;
        Move move =
            new Move(
                group,
                replica.term,
                kind,
                voterIds.get(random.nextInt(voterIds.size())),
                toId,
                "test");
        // These moves bypass the planner, which checks the zones and the membership.
        if (!isGrowing()
            && move.applyTo(voterIds).filter(deployment::hasMajorityInOneZone).isEmpty()) {
          process.handleEvent(new ClusterEvent.MoveRequested(move, new CompletableFuture<>()));
        }
      }
    }
  }

  /** Returns false if a minority has lost data and not caught up, which is the stated limit. */
  private boolean beginDataLoss(int id) {
    if (inDisaster || countRecoveries() > settledRecoveryCount) {
      if (replacedProcess != null || !isSettled()) {
        return false;
      }
      inDisaster = false;
      settledRecoveryCount = countRecoveries();
    }
    for (GroupId group : histories.keySet()) {
      if (Stream.of(brokers)
              .filter(other -> other.id != id)
              .filter(
                  other ->
                      (dataLossIds.contains(other.id) && !hasCaughtUp(other, group))
                          || isUninitializedVoter(other, group))
              .count()
          >= deployment.getFaultLimit()) {
        return false;
      }
    }
    brokers[id]
        .getView()
        .findTopology()
        .ifPresent(
            known ->
                forgottenTopology =
                    forgottenTopology == null ? known : known.merge(forgottenTopology));
    dataLossIds.removeIf(
        other -> histories.keySet().stream().allMatch(group -> hasCaughtUp(brokers[other], group)));
    if (forgottenTopology != null) {
      dataLossIds.add(id);
    }
    return forgottenTopology != null;
  }

  /** A new voter, like a wiped one, counts as a lost disk until it has caught up. */
  private boolean isUninitializedVoter(SimulatedBroker broker, GroupId group) {
    return !broker.readStorage().getDisk(group).initialized() && isVoterAnywhere(broker.id, group);
  }

  /** A former member has caught up once it has saved the move again. */
  private boolean hasCaughtUp(SimulatedBroker broker, GroupId group) {
    SimulatedReplica replica = broker.replicas.get(group);
    Topology saved = broker.readStorage().topology();
    DiskStamp stamp = broker.readStorage().record().stamp();
    if (replacedProcess != null
        || saved == null
        || !stamp.incarnation().equals(broker.getMembership().ownIncarnation())) {
      return false;
    }
    return replica != null
        ? replica.hasRejoined()
        : saved.contains(forgottenTopology) && !isVoterAnywhere(broker.id, group);
  }

  private boolean isVoterAnywhere(int id, GroupId group) {
    for (SimulatedBroker broker : brokers) {
      SimulatedReplica replica = broker.replicas.get(group);
      SimulatedEntry log =
          replica == null ? broker.readStorage().getDisk(group).log() : replica.log;
      if (log.voters.getAllIds().contains(id)
          || broker.getView().getReplicaIds(group).contains(id)) {
        return true;
      }
    }
    return false;
  }

  boolean isSettled() {
    for (GroupId group : histories.keySet()) {
      List<Integer> voterIds =
          isRetired(group) ? List.of() : histories.get(group).getLatestCommit().voters.getAllIds();
      for (SimulatedBroker broker : List.of(brokers).subList(0, operator.targetCount)) {
        SimulatedReplica replica = broker.replicas.get(group);
        boolean isAsExpected =
            voterIds.contains(broker.id)
                ? replica != null && replica.createReport().isCaughtUp()
                : !broker.readStorage().disks().containsKey(group);
        if (!isAsExpected
            || downIds.contains(broker.id)
            || broker.getView().findProblem().isPresent()) {
          return false;
        }
      }
    }
    return true;
  }

  int countRecoveries() {
    return histories.values().stream().mapToInt(GroupHistory::getRecoveryCount).sum();
  }

  int countCompletedMoves() {
    return histories.values().stream().mapToInt(GroupHistory::getCompletedMoveCount).sum();
  }

  VersionRange getRelease(int id) {
    return releasesById.getOrDefault(id, RollingUpgradeSimulation.OLD_RELEASE);
  }

  List<SimulatedBroker> listBrokers() {
    return List.of(brokers);
  }

  void crashBroker(int id) {
    startBroker(id, brokers[id].host, stopBroker(brokers[id]));
  }

  /** Returns what the next process on that machine finds. */
  private Storage stopBroker(SimulatedBroker process) {
    if (network.processes.remove(process) && mix.drawVariant(Variant.STOPS_IN_ORDER)) {
      process.stopInOrder();
    }
    Storage storage = process.readStorage();
    return mix.drawVariant(Variant.REBOOTS) ? storage.withMemory(Memory.EMPTY) : storage;
  }

  void startBroker(int id, int host, Storage storage) {
    ClusterConfig config =
        new ClusterConfig(
            addresses.stream()
                .filter(
                    address ->
                        !isGrowing()
                            || address.id() < 3
                            || address.id() == id
                            || storage.topology() != null)
                .toList(),
            Optional.of(1),
            isGrowing() ? Optional.empty() : Optional.of(drawLaneCount()),
            replicaCount,
            false,
            false);
    brokers[id] = new SimulatedBroker(this, config, addresses.get(id), host, storage);
    if (!downIds.contains(id)) {
      network.processes.add(brokers[id]);
    }
  }

  void checkInvariant(String name, boolean holds) {
    if (!holds) {
      throw new AssertionError(
          "%s is violated with seed %d at %d ms: %s"
              .formatted(name, seed, NANOSECONDS.toMillis(network.getNowNs()), network.processes));
    }
  }
}
