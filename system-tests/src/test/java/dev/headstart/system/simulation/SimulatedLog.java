package dev.headstart.system.simulation;

import dev.headstart.broker.control.state.ControlCodec;
import dev.headstart.broker.control.state.ControlEntry;
import dev.headstart.broker.control.state.ControlState;
import dev.headstart.broker.control.state.FleetIntent;
import dev.headstart.broker.control.state.WorkerAssignment;
import dev.headstart.core.control.AgentCommand;
import dev.headstart.core.control.LogPosition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * The guarantees of the control group's Raft log, without the protocol: one leader per term, and
 * commits only by that leader while a majority is connected. Replicas learn of both by messages, so
 * a deposed leader can keep acting for a long time.
 */
final class SimulatedLog {
  private final SimulatedNetwork network;
  private final List<SimulatedBroker> brokers;
  private final Map<LogPosition, FleetIntent> committedFleets = new HashMap<>();
  private final List<SimulatedProcess> leadersByTerm = new ArrayList<>();
  private ControlState state = ControlState.INITIAL;
  private long index;

  SimulatedLog(SimulatedNetwork network, List<SimulatedBroker> brokers) {
    this.network = network;
    this.brokers = brokers;
    leadersByTerm.add(null);
    committedFleets.put(state.position(), state.fleet());
  }

  /** Elects a random connected broker if the leader is not connected. */
  void runElection(SplittableRandom random) {
    List<SimulatedProcess> candidates = findQuorum();
    if (!candidates.isEmpty() && !candidates.contains(getLeader(getTerm()))) {
      leadersByTerm.add(candidates.get(random.nextInt(candidates.size())));
      index++;
    }
  }

  /** Commits {@code entry}, through its stored encoding, if {@code sender} leads a majority. */
  boolean appendEntry(SimulatedProcess sender, ControlEntry entry) {
    if (!findQuorum().contains(sender) || !sender.equals(getLeader(getTerm()))) {
      return false;
    }
    state =
        state.applyEntry(
            ControlCodec.decodeValue(ControlCodec.encodeValue(entry), ControlEntry.class),
            new LogPosition(getTerm(), ++index));
    committedFleets.put(state.position(), state.fleet());
    return true;
  }

  void checkCommand(SimulatedProcess sender, String agentId, AgentCommand command) {
    Invariant.ONE_CONTROLLER_PER_EPOCH.check(
        sender.equals(getLeader(command.epoch())), sender.machine, command);
    FleetIntent fleet = committedFleets.get(command.position());
    Invariant.COMMANDS_ARE_COMMITTED.check(
        fleet != null
            && command
                .workers()
                .equals(
                    fleet.workers().values().stream()
                        .filter(worker -> worker.agentId().equals(agentId))
                        .map(WorkerAssignment::intent)
                        .toList()),
        command,
        fleet);
    Invariant.SLOTS_ARE_NOT_EXCEEDED.check(
        command.workers().size() <= ClusterSimulation.CONFIG.agent().getSlotCount(), command);
  }

  SimulatedProcess getLeader(long term) {
    return leadersByTerm.get((int) term);
  }

  long getTerm() {
    return leadersByTerm.size() - 1L;
  }

  long getIndex() {
    return index;
  }

  ControlState getState() {
    return state;
  }

  private List<SimulatedProcess> findQuorum() {
    List<SimulatedProcess> connected =
        brokers.stream().map(broker -> broker.process).filter(network::isConnected).toList();
    return 2 * connected.size() > brokers.size() ? connected : List.of();
  }
}
