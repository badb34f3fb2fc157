package dev.headstart.worker.provision;

import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.WarmTier;
import dev.headstart.core.control.TierSettings;
import dev.headstart.core.task.BrokerList;
import dev.headstart.worker.process.AgentChannel;
import dev.headstart.worker.process.WorkerDirective;
import dev.headstart.worker.process.WorkerSettings;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs workers as child processes; a warm worker is paused with SIGSTOP, or has no process if its
 * tier is of the kind {@code stopped}. At most one worker per two cores loads at a time, so that
 * building a reserve does not starve the hot workers. Thread-safe; the agent's slots bound the
 * launch queue.
 */
public final class ProcessProvisioner implements WorkerDriver {
  /** After this time a worker that is still loading no longer delays the next launch. */
  private static final long LOAD_TIMEOUT_SECONDS = 10;

  private static final long CLOSE_TIMEOUT_SECONDS = 10;

  private final Map<String, WorkerProcess> workers = new ConcurrentHashMap<>();
  private final Set<String> stoppedIds = ConcurrentHashMap.newKeySet();

  /**
   * These threads must last until {@link #close}: a worker ends with the thread that started it.
   */
  private final ExecutorService launches =
      Executors.newFixedThreadPool(
          Math.max(1, Runtime.getRuntime().availableProcessors() / 2),
          new DefaultThreadFactory("launch", true));

  private final WorkerLauncher launcher;
  private final SignalSender signals;
  private final WorkerListener listener;
  private final Supplier<List<BrokerAddress>> brokers;

  /** Throws {@link InvalidInputException} if no worker can start with {@code config}. */
  public ProcessProvisioner(
      HeadstartConfig config, Supplier<List<BrokerAddress>> brokers, WorkerListener listener)
      throws IOException {
    this.listener = listener;
    this.brokers = brokers;
    launcher =
        new WorkerLauncher(
            config.node().dataDirectory().resolve("worker-temp"),
            WorkerSettings.fromConfig(config),
            config.agent().assignmentTimeout());
    signals = new SignalSender();
  }

  @Override
  public CompletableFuture<Void> launch(String workerId) {
    WorkerProcess worker = new WorkerProcess(workerId, listener);
    if (workers.putIfAbsent(workerId, worker) != null) {
      return CompletableFuture.completedFuture(null);
    }
    var unused = worker.ended.thenRun(() -> workers.remove(workerId, worker));
    CompletableFuture<Void> started = new CompletableFuture<>();
    // Unlike execute, submit keeps the thread alive after an unchecked exception.
    var unusedTask =
        launches.submit(
            () -> {
              try {
                worker.start(launcher, signals);
                started.complete(null);
                worker
                    .loaded
                    .completeOnTimeout(null, LOAD_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .join();
              } catch (IOException | RuntimeException e) {
                started.completeExceptionally(e);
              }
            });
    return started;
  }

  @Override
  public CompletableFuture<Void> suspend(String workerId, TierSettings tier) {
    WorkerProcess worker = workers.get(workerId);
    if (worker == null || tier.kind() != WarmTier.Kind.STOPPED) {
      return sendSignal(workerId, SignalSender.Signal.STOP);
    }
    stoppedIds.add(workerId);
    return worker.killWithoutReport().thenRun(() -> workers.remove(workerId, worker));
  }

  @Override
  public CompletableFuture<Void> resume(String workerId, TierSettings tier) {
    return stoppedIds.remove(workerId)
        ? launch(workerId)
        : sendSignal(workerId, SignalSender.Signal.CONT);
  }

  @Override
  public CompletableFuture<Void> terminate(String workerId) {
    stoppedIds.remove(workerId);
    WorkerProcess worker = workers.get(workerId);
    return worker == null ? CompletableFuture.completedFuture(null) : worker.kill();
  }

  @Override
  public CompletableFuture<Set<String>> list() {
    return CompletableFuture.completedFuture(
        Stream.concat(workers.keySet().stream(), stoppedIds.stream()).collect(Collectors.toSet()));
  }

  @Override
  public void sendDirective(String workerId, WorkerDirective directive) {
    WorkerProcess worker = workers.get(workerId);
    if (worker != null) {
      worker.writeInput(
          AgentChannel.BROKERS_PREFIX
              + new BrokerList(brokers.get()).format()
              + "\n"
              + directive.format()
              + "\n");
    }
  }

  @Override
  public void close() {
    launches.shutdown();
    CompletableFuture.allOf(
            workers.values().stream().map(WorkerProcess::kill).toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
    signals.close();
  }

  private CompletableFuture<Void> sendSignal(String workerId, SignalSender.Signal signal) {
    WorkerProcess worker = workers.get(workerId);
    return worker == null
        ? CompletableFuture.failedFuture(new IOException("worker " + workerId + " does not exist"))
        : worker.sendSignal(signals, signal);
  }
}
