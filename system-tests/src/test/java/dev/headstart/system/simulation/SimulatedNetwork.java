package dev.headstart.system.simulation;

import java.util.HashMap;
import java.util.Map;

/** Delivers messages in any order. While faulty, it also delays, loses and duplicates them. */
final class SimulatedNetwork {
  private static final int MAX_NORMAL_DELAY_MS = 10;
  private static final int MAX_FAULT_DELAY_MS = 8000;

  private final VirtualClock clock;
  private final Map<String, Long> sendBlockedUntilMs = new HashMap<>();
  private final Map<String, Long> receiveBlockedUntilMs = new HashMap<>();
  private double faultProbability;

  SimulatedNetwork(VirtualClock clock) {
    this.clock = clock;
  }

  /** Sets the probability of each of loss, duplication and a long delay. */
  void setFaultProbability(double probability) {
    faultProbability = probability;
  }

  /** Partitions {@code machine} from all others, in one random direction or in both. */
  void partitionMachine(String machine, long durationMs) {
    int directions = clock.random.nextInt(3);
    if (directions != 0) {
      sendBlockedUntilMs.put(machine, clock.getNowMs() + durationMs);
    }
    if (directions != 1) {
      receiveBlockedUntilMs.put(machine, clock.getNowMs() + durationMs);
    }
  }

  boolean isConnected(SimulatedProcess process) {
    return process.isRunning() && hasRoute(process, process);
  }

  void sendMessage(SimulatedProcess sender, SimulatedProcess receiver, Runnable delivery) {
    if (!hasRoute(sender, receiver) || drawFault()) {
      return;
    }
    for (int copyCount = drawFault() ? 2 : 1; copyCount > 0; copyCount--) {
      receiver.scheduleAction(
          clock.random.nextInt(drawFault() ? MAX_FAULT_DELAY_MS : MAX_NORMAL_DELAY_MS), delivery);
    }
  }

  private boolean hasRoute(SimulatedProcess sender, SimulatedProcess receiver) {
    return clock.getNowMs()
        >= Math.max(
            sendBlockedUntilMs.getOrDefault(sender.machine, 0L),
            receiveBlockedUntilMs.getOrDefault(receiver.machine, 0L));
  }

  private boolean drawFault() {
    return clock.random.nextDouble() < faultProbability;
  }
}
