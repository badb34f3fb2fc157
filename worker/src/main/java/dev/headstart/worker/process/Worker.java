package dev.headstart.worker.process;

import dev.headstart.core.config.WorkerConfig;
import dev.headstart.core.net.Connection;
import dev.headstart.core.task.BrokerList;
import dev.headstart.core.task.ScorerState;
import dev.headstart.core.task.TaskProtocol;
import dev.headstart.core.task.TaskRequest;
import dev.headstart.core.task.WorkerHello;
import dev.headstart.scorer.Scorers;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One worker process, which holds nothing durable. It has four threads: the caller's scores, one
 * does network I/O, one follows the agent's directives, and a watchdog detects a hung scorer and
 * reports status. It ends by halting the JVM, since a scorer that hangs in this process cannot be
 * stopped otherwise.
 */
public final class Worker {
  /** The exit code after the agent has exited. */
  public static final int EXIT_RELEASED = 0;

  /** The exit code when the scorer fails on every text at start-up, or any other error. */
  public static final int EXIT_FAILED = 1;

  /** The exit code when the scorer's name, jar or options are invalid. */
  public static final int EXIT_INVALID_SETTINGS = 2;

  /** The exit code when a scorer call has not returned after 30 s. */
  public static final int EXIT_HUNG = 3;

  private static final int INTERVALS_PER_STATUS = 5;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(2);

  private interface ThreadBody {
    int run() throws IOException, InterruptedException;
  }

  private final BrokerLinks brokers;
  private final AgentChannel agent;
  private final TaskQueue queue = new TaskQueue();
  private final CompletableFuture<TaskRunner> runner = new CompletableFuture<>();
  private final String workerId;
  private final Object helloLock = new Object();
  private final ScorerMonitor monitor = new ScorerMonitor();
  private ScorerState announcedState = ScorerState.READY;
  private String announcedModel = "";
  private volatile boolean active;
  private volatile long appliedSequence;
  private volatile boolean scoredLiveTask;

  private volatile String zone = "";

  Worker(String workerId, BrokerLinks brokers, AgentChannel agent) {
    this.workerId = workerId;
    this.brokers = brokers;
    this.agent = agent;
  }

  /** Never returns. */
  void run(WorkerSettings settings) {
    zone = settings.zone();
    new Thread(() -> runThenHalt(this::followDirectives), "directives").start();
    runThenHalt(() -> scoreTasks(settings));
  }

  private int scoreTasks(WorkerSettings settings) throws InterruptedException {
    WorkerConfig config = settings.worker();
    GuardedScorer scorer;
    try {
      scorer = new GuardedScorer(() -> ScorerProcess.loadScorer(config), config, monitor);
    } catch (IllegalArgumentException e) {
      System.err.println(e.getMessage());
      return EXIT_INVALID_SETTINGS;
    }
    if (config.scorer().equalsIgnoreCase(Scorers.DEFAULT_NAME)) {
      CalibrationTask.warmUpScorer(scorer);
    }
    TaskRunner tasks = new TaskRunner(queue, scorer, monitor, this::announceScorerState);
    runner.complete(tasks);
    brokers
        .getHandlers()
        .onMessage(
            TaskProtocol.TASK,
            (connection, payload) -> queue.addTask(connection, TaskRequest.decode(payload)));
    brokers.addConnectListener(this::sendHello);
    brokers.addConnectListener(connection -> reportStatus());
    brokers.start(settings.brokers());
    new Thread(() -> runThenHalt(() -> watchScorer(scorer)), "watchdog").start();
    while (true) {
      if (tasks.runNextTask()) {
        scoredLiveTask = true;
      }
    }
  }

  private int followDirectives() throws IOException, InterruptedException {
    for (String line = agent.readLine(); line != null; line = agent.readLine()) {
      WorkerDirective directive = WorkerDirective.parse(line).orElse(null);
      if (line.startsWith(AgentChannel.BROKERS_PREFIX)) {
        brokers.addBrokers(
            BrokerList.parse(line.substring(AgentChannel.BROKERS_PREFIX.length())).brokers());
      } else if (directive != null && directive.sequence() > appliedSequence) {
        applyDirective(directive);
      }
    }
    return EXIT_RELEASED;
  }

  private void applyDirective(WorkerDirective directive) throws InterruptedException {
    synchronized (helloLock) {
      active = directive.active();
    }
    if (directive.active()) {
      brokers.getConnections().forEach(this::sendHello);
    } else {
      requestDrain();
      queue.awaitIdle();
      // The second round trip proves that the last result has left this process.
      requestDrain();
    }
    appliedSequence = directive.sequence();
    reportStatus();
  }

  private void sendHello(Connection connection) {
    synchronized (helloLock) {
      if (active) {
        connection.send(
            TaskProtocol.HELLO,
            new WorkerHello(
                    workerId,
                    runner.join().getRatePerSecond(),
                    announcedState,
                    monitor.getModel(),
                    zone)
                .encode());
      }
    }
  }

  private void announceScorerState() {
    synchronized (helloLock) {
      ScorerState state = monitor.getState();
      if (state != announcedState || !monitor.getModel().equals(announcedModel)) {
        announcedModel = monitor.getModel();
        announcedState = state;
        brokers.getConnections().forEach(this::sendHello);
      }
    }
  }

  /** Closes the connection of a broker that does not respond, which also ends its tasks. */
  private void requestDrain() {
    List<CompletableFuture<byte[]>> responses = new ArrayList<>();
    for (Connection connection : brokers.getConnections()) {
      responses.add(
          connection
              .request(TaskProtocol.DRAIN, new byte[0], DRAIN_TIMEOUT)
              .exceptionally(
                  failure -> {
                    connection.close();
                    return new byte[0];
                  }));
    }
    responses.forEach(CompletableFuture::join);
  }

  private int watchScorer(GuardedScorer scorer) throws InterruptedException {
    WorkerStatus reported = reportStatus();
    for (long interval = 1; !monitor.isHung(); interval++) {
      Thread.sleep(ScorerMonitor.INTERVAL_MS);
      monitor.advanceInterval();
      if (monitor.hasCallExceededLimit()) {
        scorer.abortCall();
      }
      announceScorerState();
      if (interval % INTERVALS_PER_STATUS == 0 || !getStatus().equals(reported)) {
        reported = reportStatus();
      }
    }
    System.err.println("A scorer call has not returned after 30 s");
    return EXIT_HUNG;
  }

  private WorkerStatus getStatus() {
    return new WorkerStatus(
        appliedSequence, active && brokers.hasResponsiveBroker(), scoredLiveTask);
  }

  private synchronized WorkerStatus reportStatus() {
    WorkerStatus status = getStatus();
    agent.writeLine(status.format());
    return status;
  }

  private static void runThenHalt(ThreadBody body) {
    int exitCode = EXIT_FAILED;
    try {
      exitCode = body.run();
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      System.err.println("The worker failed: [" + e + "]");
    } finally {
      Runtime.getRuntime().halt(exitCode);
    }
  }
}
