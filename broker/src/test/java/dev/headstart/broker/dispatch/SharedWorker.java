package dev.headstart.broker.dispatch;

import dev.headstart.core.task.TaskRequest;
import dev.headstart.core.task.TaskResult;
import dev.headstart.core.task.WorkerHello;
import dev.headstart.core.task.WorkerLoad;
import java.util.ArrayDeque;
import java.util.Deque;

/** A worker in virtual time that serves every scheduler of a {@link SharedFleet} from one queue. */
final class SharedWorker {
  private record Entry(Link link, TaskRequest task, long arrivalMs) {}

  private final SharedFleet fleet;
  private final double ratePerSecond;

  /** The first entry is being scored. */
  private final Deque<Entry> entries = new ArrayDeque<>();

  SharedWorker(SharedFleet fleet, double ratePerSecond) {
    this.fleet = fleet;
    this.ratePerSecond = ratePerSecond;
  }

  private String zone = "";

  void connectScheduler(TaskScheduler scheduler, WorkerHello hello) {
    zone = hello.zone();
    Link link = new Link(scheduler);
    scheduler.onHello(link, hello, fleet.getNowMs());
    link.sendHeartbeats();
  }

  private void startTask() {
    double busyMs = 1000 * entries.element().task().texts().getCount() / ratePerSecond;
    fleet.scheduleAction(busyMs, () -> finishTask(busyMs));
  }

  private void finishTask(double busyMs) {
    Entry finished = entries.remove();
    Link link = finished.link();
    WorkerLoad load =
        WorkerLoad.measure(
            entries.stream().filter(entry -> !entry.link().equals(link)).map(Entry::task).toList(),
            ratePerSecond);
    TaskResult result =
        new TaskResult(
            finished.task().attemptId(),
            load,
            Math.round(1000 * (fleet.getNowMs() - finished.arrivalMs() - busyMs)),
            Math.round(1000 * busyMs),
            new float[finished.task().texts().getCount()]);
    fleet.sendMessage(() -> link.scheduler.onResult(link, result, fleet.getNowMs()));
    if (!entries.isEmpty()) {
      startTask();
    }
  }

  private final class Link implements WorkerLink {
    final TaskScheduler scheduler;

    Link(TaskScheduler scheduler) {
      this.scheduler = scheduler;
    }

    @Override
    public void sendTask(TaskRequest task) {
      fleet.recordTask(scheduler, zone, task.texts().getCount());
      fleet.sendMessage(
          () -> {
            entries.add(new Entry(this, task, fleet.getNowMs()));
            if (entries.size() == 1) {
              startTask();
            }
          });
    }

    @Override
    public void close() {
      throw new AssertionError("a healthy worker was disconnected");
    }

    void sendHeartbeats() {
      scheduler.onHeartbeat(this, fleet.getNowMs());
      fleet.scheduleAction(2000, this::sendHeartbeats);
    }
  }
}
