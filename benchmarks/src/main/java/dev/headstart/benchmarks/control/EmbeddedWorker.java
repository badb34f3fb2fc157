package dev.headstart.benchmarks.control;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.net.Connection;
import dev.headstart.core.net.Transport;
import dev.headstart.core.task.TaskProtocol;
import dev.headstart.core.task.TaskRequest;
import dev.headstart.core.task.TaskResult;
import dev.headstart.core.task.WorkerHello;
import dev.headstart.core.task.WorkerLoad;
import dev.headstart.worker.process.BrokerLinks;
import dev.headstart.worker.process.WorkerDirective;
import dev.headstart.worker.process.WorkerStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * A worker inside the benchmark's process. It has a real worker's connections and protocol, and
 * answers each task after 1 ms per message.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A lost message shows as a timeout on the broker.
final class EmbeddedWorker implements AutoCloseable {
  private static final int RATE = 1000;

  private final String workerId;
  private final BrokerLinks brokers;
  private final ScheduledExecutorService timer;
  private WorkerDirective directive = new WorkerDirective(0, false);
  private long busyUntilNs = System.nanoTime();
  private boolean scored;

  EmbeddedWorker(String workerId, HeadstartConfig config, ScheduledExecutorService timer) {
    this.workerId = workerId;
    this.timer = timer;
    brokers = new BrokerLinks(Transport.createForAgent(config.security()));
    brokers
        .getHandlers()
        .onMessage(
            TaskProtocol.TASK,
            (connection, payload) -> answerTask(connection, TaskRequest.decode(payload)));
    brokers.addConnectListener(this::announceState);
    brokers.start(config.cluster().brokers());
  }

  synchronized void applyDirective(WorkerDirective next) {
    directive = next;
    brokers.getConnections().forEach(this::announceState);
  }

  synchronized WorkerStatus getStatus() {
    return new WorkerStatus(
        directive.sequence(), directive.active() && brokers.hasResponsiveBroker(), scored);
  }

  @Override
  public void close() {
    brokers.close();
  }

  private synchronized void announceState(Connection connection) {
    if (directive.active()) {
      connection.send(TaskProtocol.HELLO, new WorkerHello(workerId, RATE).encode());
    } else {
      connection.request(TaskProtocol.DRAIN, new byte[0], Duration.ofSeconds(2));
    }
  }

  private synchronized void answerTask(Connection connection, TaskRequest task) {
    int count = task.texts().getCount();
    long durationMicros = 1_000_000L * count / RATE;
    long nowNs = System.nanoTime();
    busyUntilNs = Math.max(busyUntilNs, nowNs) + 1000 * durationMicros;
    scored = true;
    byte[] result =
        new TaskResult(
                task.attemptId(),
                WorkerLoad.measure(List.of(), RATE),
                0,
                durationMicros,
                new float[count])
            .encode();
    timer.schedule(
        () -> connection.send(TaskProtocol.RESULT, result),
        busyUntilNs - nowNs,
        TimeUnit.NANOSECONDS);
  }
}
