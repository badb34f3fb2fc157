package dev.headstart.broker.cluster.simulation;

import dev.headstart.broker.cluster.core.ClusterEvent;
import dev.headstart.broker.cluster.simulation.SimulatedBroker.Memory;
import dev.headstart.broker.cluster.simulation.SimulatedBroker.Storage;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.version.ClusterVersion;
import dev.headstart.core.version.VersionRange;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Restarts the brokers of a {@link CoreSimulation} in turn: forward, back and forward. Then it
 * finalizes, while brokers crash, lose their links and are rolled back.
 */
final class RollingUpgradeSimulation {
  static final VersionRange OLD_RELEASE = new VersionRange(3, 4);
  private static final VersionRange NEW_RELEASE = new VersionRange(4, 5);
  private static final int STEP_MS = 10;

  private final CoreSimulation simulation;
  private final SimulatedNetwork network;
  private final Random random;
  private final boolean activatesAtOnce;
  private int refusedStartCount;

  /** {@code activatesAtOnce} is a planted bug: the new version does not wait for the disks. */
  RollingUpgradeSimulation(long seed, boolean activatesAtOnce) {
    this.activatesAtOnce = activatesAtOnce;
    simulation = new CoreSimulation(seed, PlantedBug.NONE, /* hasLanes= */ seed % 2 == 1);
    network = simulation.network;
    random = network.random;
  }

  /** Returns the number of rollbacks that were refused. */
  int run() {
    network.endFaults();
    waitUntil(
        "Forms",
        () ->
            simulation.histories.values().stream()
                    .allMatch(history -> history.getLatestCommit().getIndex() > 0)
                && simulation.isSettled());
    for (VersionRange release : List.of(NEW_RELEASE, OLD_RELEASE, NEW_RELEASE)) {
      simulation.listBrokers().forEach(broker -> restartInOrder(broker, release));
      simulation.checkInvariant("RestartsKeepTheVersion", haveAllVersion(OLD_RELEASE.max()));
    }

    // The operator has seen that all brokers support the version. They can change before it acts.
    int finalizingRound = random.nextInt(3);
    for (int round = 0; round < 12; round++) {
      if (round == finalizingRound) {
        requestFinalization();
      }
      injectFault();
      runFor(random.nextInt(20 << random.nextInt(6)));
    }

    network.unblockLinks();
    simulation.listBrokers().forEach(broker -> switchRelease(broker, NEW_RELEASE));
    waitUntil("SettlesAfterTheUpgrade", simulation::isSettled);
    requestFinalization();
    waitUntil("FinalizationCompletes", () -> haveAllVersion(NEW_RELEASE.max()));
    switchRelease(drawBroker(), OLD_RELEASE);
    runFor(1000);
    return refusedStartCount;
  }

  /** Continues as soon as the broker says that it is ready, as a supervisor does. */
  private void restartInOrder(SimulatedBroker broker, VersionRange release) {
    network.processes.remove(broker);
    broker.stopInOrder();
    Storage storage = broker.readStorage();
    runFor(100);
    for (GroupHistory history : simulation.histories.values()) {
      long index = history.getLatestCommit().getIndex();
      waitUntil(
          "CommitsWhileOneBrokerRestarts", () -> history.getLatestCommit().getIndex() > index);
    }
    simulation.releasesById.put(broker.id, release);
    simulation.startBroker(
        broker.id, broker.host, random.nextBoolean() ? storage.withMemory(Memory.EMPTY) : storage);
    waitUntil(
        "BecomesReadyAfterARestart",
        () -> simulation.listBrokers().get(broker.id).getView().findProblem().isEmpty());
  }

  private void injectFault() {
    switch (random.nextInt(5)) {
      case 0 -> network.blockRandomLinks();
      case 1 -> network.unblockLinks();
      case 2 -> switchRelease(drawBroker(), OLD_RELEASE);
      default -> switchRelease(drawBroker(), NEW_RELEASE);
    }
  }

  private void switchRelease(SimulatedBroker broker, VersionRange release) {
    simulation.releasesById.put(broker.id, release);
    try {
      simulation.crashBroker(broker.id);
    } catch (InvalidInputException e) {
      simulation.checkInvariant("RefusesOnlyTheOldRelease", release.equals(OLD_RELEASE));
      refusedStartCount++;
      switchRelease(broker, NEW_RELEASE);
    }
  }

  private void requestFinalization() {
    SimulatedBroker broker = drawBroker();
    Topology topology = broker.getView().findTopology().orElseThrow();
    broker.handleEvent(
        activatesAtOnce && simulation.getRelease(broker.id).equals(NEW_RELEASE)
            ? new ClusterEvent.RestoreChangeRequested(
                topology.restore(),
                topology.withVersion(ClusterVersion.of(NEW_RELEASE.max())),
                new CompletableFuture<>())
            : new ClusterEvent.VersionRequired(NEW_RELEASE.max(), new CompletableFuture<>()));
  }

  private SimulatedBroker drawBroker() {
    return simulation.listBrokers().get(random.nextInt(simulation.listBrokers().size()));
  }

  private boolean haveAllVersion(int version) {
    return simulation.listBrokers().stream()
        .allMatch(broker -> broker.getMembership().version().equals(ClusterVersion.of(version)));
  }

  private void waitUntil(String invariant, BooleanSupplier condition) {
    for (int waitMs = 0; !condition.getAsBoolean(); waitMs += STEP_MS) {
      simulation.checkInvariant(invariant, waitMs < 30_000);
      runFor(STEP_MS);
    }
  }

  private void runFor(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += STEP_MS) {
      network.runFor(STEP_MS);
      int writtenVersion =
          simulation.listBrokers().stream()
              .mapToInt(broker -> broker.getMembership().version().active())
              .max()
              .orElseThrow();
      simulation.checkInvariant(
          "EveryBrokerReadsTheWrittenVersion",
          simulation.listBrokers().stream()
              .allMatch(broker -> simulation.getRelease(broker.id).max() >= writtenVersion));
    }
  }
}
