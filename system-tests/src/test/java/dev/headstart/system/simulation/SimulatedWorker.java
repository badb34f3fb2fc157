package dev.headstart.system.simulation;

import dev.headstart.broker.dispatch.TaskScheduler;
import dev.headstart.broker.dispatch.WorkerLink;
import dev.headstart.core.task.TaskRequest;
import dev.headstart.core.task.TaskResult;
import dev.headstart.core.task.WorkerHello;
import dev.headstart.core.task.WorkerLoad;
import dev.headstart.worker.process.WorkerDirective;
import dev.headstart.worker.process.WorkerStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A worker that speaks the task protocol and takes a fixed virtual time per message. */
final class SimulatedWorker {
  static final int RATE = 100;
  private static final long ASSIGNMENT_LIMIT_MS = 120_000;
  private static final long NOT_WAITING = Long.MAX_VALUE;

  final SimulatedProcess process;
  private final ClusterSimulation cluster;
  private final VirtualClock clock;
  private final String workerId;
  private final Consumer<WorkerStatus> agent;
  private final List<Link> links = new ArrayList<>();
  private WorkerDirective directive = new WorkerDirective(0, false);
  private boolean suspended;
  private boolean scored;
  private long busyUntilMs;
  private long waitingSinceMs;

  SimulatedWorker(
      ClusterSimulation cluster, String machine, String workerId, Consumer<WorkerStatus> agent) {
    this.cluster = cluster;
    this.workerId = workerId;
    this.agent = agent;
    clock = cluster.clock;
    waitingSinceMs = clock.getNowMs();
    process = new SimulatedProcess(clock, machine);
    process.repeatAction(1000, this::sendHeartbeats);
  }

  void acceptDirective(WorkerDirective next) {
    process.scheduleAction(
        1,
        () -> {
          if (next.sequence() > directive.sequence()) {
            directive = next;
            sendHeartbeats();
          }
        });
  }

  void setSuspended(boolean value) {
    suspended = value;
    waitingSinceMs = value ? NOT_WAITING : clock.getNowMs();
  }

  boolean isSuspended() {
    return suspended;
  }

  void exitProcess() {
    links.forEach(link -> link.sendMessage(scheduler -> scheduler.onDisconnect(link)));
    process.kill();
  }

  void checkAssignment() {
    Invariant.ASSIGNED_OR_RELEASED_IN_TIME.check(
        clock.getNowMs() - waitingSinceMs <= ASSIGNMENT_LIMIT_MS, workerId, waitingSinceMs);
  }

  private void sendHeartbeats() {
    if (suspended) {
      return;
    }
    links.removeIf(link -> link.closed || !link.broker.process.isAlive());
    for (SimulatedBroker broker : cluster.brokers) {
      if (links.stream().noneMatch(link -> link.broker.equals(broker))) {
        links.add(new Link(broker));
      }
    }
    links.forEach(Link::sendHeartbeat);
    boolean assigned =
        directive.active()
            && cluster.network.isConnected(process)
            && links.stream().anyMatch(link -> cluster.network.isConnected(link.broker.process));
    if (assigned) {
      waitingSinceMs = NOT_WAITING;
    }
    agent.accept(new WorkerStatus(directive.sequence(), assigned, scored));
  }

  private final class Link implements WorkerLink {
    final SimulatedBroker broker;
    boolean closed;

    Link(SimulatedBroker broker) {
      this.broker = broker;
    }

    @Override
    public void sendTask(TaskRequest task) {
      cluster.network.sendMessage(broker.process, process, () -> scoreTask(task));
    }

    @Override
    public void close() {
      closed = true;
    }

    void sendMessage(Consumer<TaskScheduler> delivery) {
      cluster.network.sendMessage(
          process,
          broker.process,
          () -> {
            if (!closed) {
              delivery.accept(broker.scheduler);
              broker.scheduler.runCycle(clock.getNowMs());
            }
          });
    }

    void sendHeartbeat() {
      boolean active = directive.active();
      sendMessage(
          scheduler -> {
            if (active) {
              scheduler.onHello(this, new WorkerHello(workerId, RATE), clock.getNowMs());
            } else {
              scheduler.onDrain(this);
            }
            scheduler.onHeartbeat(this, clock.getNowMs());
          });
    }

    private void scoreTask(TaskRequest task) {
      float[] scores = new float[task.texts().getCount()];
      for (int index = 0; index < scores.length; index++) {
        scores[index] = SimulatedShard.computeScore(Long.parseLong(task.texts().getText(index)));
      }
      long durationMs = 1000L * scores.length / RATE;
      busyUntilMs = Math.max(busyUntilMs, clock.getNowMs()) + durationMs;
      TaskResult result =
          new TaskResult(
              task.attemptId(), WorkerLoad.measure(List.of(), RATE), 0, 1000 * durationMs, scores);
      process.scheduleAction(
          busyUntilMs - clock.getNowMs(),
          () -> {
            if (!suspended) {
              scored = true;
              sendMessage(scheduler -> scheduler.onResult(this, result, clock.getNowMs()));
            }
          });
    }
  }
}
