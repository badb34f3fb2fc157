package dev.headstart.broker.cluster.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.headstart.core.config.BrokerAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;

/** Virtual time, and a network that delays, reorders, loses, duplicates and misroutes packets. */
final class SimulatedNetwork {
  private static final int MAX_HOST_COUNT = 8;
  private static final int MAX_DELAY_MS = 800;

  private record Task(long timeNs, long sequence, Runnable action) {}

  final Random random;

  /** The running processes. Two can have one broker id, and even one address. */
  final List<SimulatedBroker> processes = new ArrayList<>();

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::timeNs).thenComparingLong(Task::sequence));
  private long nowNs;
  private long taskCount;
  private boolean reliable;

  /** One bit for each ordered pair of hosts. */
  private long blockedLinks;

  /** One bit for each host: which of two processes with one address it reaches. */
  private int routes;

  SimulatedNetwork(Random random) {
    this.random = random;
  }

  long getNowNs() {
    return nowNs;
  }

  void runFor(long durationMs) {
    long endNs = nowNs + MILLISECONDS.toNanos(durationMs);
    while (!tasks.isEmpty() && tasks.peek().timeNs() <= endNs) {
      Task task = tasks.poll();
      nowNs = Math.max(nowNs + 1, task.timeNs());
      task.action().run();
    }
    nowNs = Math.max(nowNs, endNs);
  }

  /** Runs {@code action} after {@code delayMs}, unless {@code process} has ended by then. */
  void schedule(SimulatedBroker process, long delayMs, Runnable action) {
    tasks.add(
        new Task(
            nowNs + MILLISECONDS.toNanos(delayMs),
            taskCount++,
            () -> {
              if (processes.contains(process)) {
                action.run();
              }
            }));
  }

  /** Returns the duration of one packet, disk access or switch of threads. */
  long drawDelayMs() {
    return random.nextInt(!reliable && random.nextInt(60) == 0 ? MAX_DELAY_MS : 15);
  }

  void sendPacket(SimulatedBroker sender, SimulatedBroker receiver, Runnable handler) {
    if (isConnected(sender, receiver) && (reliable || random.nextInt(50) > 0)) {
      schedule(receiver, drawDelayMs(), handler);
      if (!reliable && random.nextInt(50) == 0) {
        schedule(receiver, random.nextInt(MAX_DELAY_MS), handler);
      }
    }
  }

  /** Returns the process at the address that {@code sender} has for {@code brokerId}, or null. */
  SimulatedBroker findProcess(SimulatedBroker sender, int brokerId) {
    List<BrokerAddress> addresses = sender.getMembership().brokers();
    SimulatedBroker found = null;
    for (SimulatedBroker process : processes) {
      if (process.id == brokerId
          && addresses.contains(process.address)
          && isConnected(sender, process)
          && (found == null || (routes >> sender.host & 1) == 0)) {
        found = process;
      }
    }
    return found;
  }

  /** Either splits the hosts in two, or blocks a quarter of the one-way links. */
  void blockRandomLinks() {
    routes = random.nextInt();
    blockedLinks = random.nextLong() & random.nextLong(Long.MAX_VALUE);
    if (random.nextInt(3) > 0) {
      unblockLinks();
      List<SimulatedBroker> side = processes.stream().filter(each -> random.nextBoolean()).toList();
      processes.stream()
          .filter(each -> !side.contains(each))
          .forEach(each -> blockLinks(each, side));
    }
  }

  /** Blocks both directions between {@code process} and each of {@code others}. */
  void blockLinks(SimulatedBroker process, List<SimulatedBroker> others) {
    for (SimulatedBroker other : others) {
      blockedLinks |= getLinkBit(process, other) | getLinkBit(other, process);
    }
  }

  boolean isReliable() {
    return reliable;
  }

  void unblockLinks() {
    blockedLinks = 0;
  }

  void resumeFaults() {
    reliable = false;
  }

  void endFaults() {
    unblockLinks();
    reliable = true;
  }

  private boolean isConnected(SimulatedBroker sender, SimulatedBroker receiver) {
    return (blockedLinks & getLinkBit(sender, receiver)) == 0;
  }

  private static long getLinkBit(SimulatedBroker sender, SimulatedBroker receiver) {
    return 1L << (sender.host * MAX_HOST_COUNT + receiver.host);
  }
}
