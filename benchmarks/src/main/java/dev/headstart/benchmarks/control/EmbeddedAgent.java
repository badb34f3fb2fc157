package dev.headstart.benchmarks.control;

import dev.headstart.core.Json;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.AgentMessages;
import dev.headstart.core.control.TierSettings;
import dev.headstart.core.io.DurableFiles;
import dev.headstart.core.net.Transport;
import dev.headstart.core.task.EventThread;
import dev.headstart.worker.agent.AgentCore;
import dev.headstart.worker.agent.AgentHandlers;
import dev.headstart.worker.agent.AgentSettings;
import dev.headstart.worker.agent.Fence;
import dev.headstart.worker.agent.FenceStore;
import dev.headstart.worker.process.BrokerLinks;
import dev.headstart.worker.process.WorkerDirective;
import dev.headstart.worker.provision.WorkerDriver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;

/**
 * The production agent core with its own threads, connections and fence file, inside the
 * benchmark's process. Its workers are {@link EmbeddedWorker}s, which a suspension drains but does
 * not stop.
 */
final class EmbeddedAgent implements WorkerDriver, FenceStore {
  private static final long CYCLE_INTERVAL_MS = 200;

  private final HeadstartConfig config;
  private final Optional<Path> fenceFile;
  private final ScheduledExecutorService timer;
  private final BrokerLinks brokers;
  private final EventThread events = new EventThread();
  private final Map<String, EmbeddedWorker> workers = new ConcurrentHashMap<>();
  private volatile Fence fence = Fence.INITIAL;

  EmbeddedAgent(
      String agentId,
      HeadstartConfig config,
      Optional<Path> fenceFile,
      ScheduledExecutorService timer) {
    this.config = config;
    this.fenceFile = fenceFile;
    this.timer = timer;
    brokers = new BrokerLinks(Transport.createForAgent(config.security()));
    AgentCore core =
        new AgentCore(
            new AgentSettings(
                agentId, agentId, null, 1, config.agent(), config.autoscaler().resume()),
            this,
            this,
            report -> brokers.broadcastMessage(AgentMessages.AGENT_REPORT, Json.encode(report)),
            event -> {});
    AgentHandlers.registerHandlers(brokers, events, core);
    events.start(
        agentId,
        CYCLE_INTERVAL_MS,
        nowMs -> {
          workers.forEach(
              (workerId, worker) -> core.onWorkerStatus(workerId, worker.getStatus(), nowMs));
          core.runCycle(nowMs);
        });
    brokers.start(config.cluster().brokers());
  }

  @Override
  public Fence getFence() {
    return fence;
  }

  @Override
  public void saveFence(Fence next) throws IOException {
    if (fenceFile.isPresent()) {
      DurableFiles.write(fenceFile.get(), 1, Json.encode(next));
    }
    fence = next;
  }

  @Override
  public CompletableFuture<Void> launch(String workerId) {
    workers.put(workerId, new EmbeddedWorker(workerId, config, timer));
    return CompletableFuture.allOf();
  }

  @Override
  public CompletableFuture<Void> suspend(String workerId, TierSettings tier) {
    return CompletableFuture.allOf();
  }

  @Override
  public CompletableFuture<Void> resume(String workerId, TierSettings tier) {
    return CompletableFuture.allOf();
  }

  @Override
  public CompletableFuture<Void> terminate(String workerId) {
    Optional.ofNullable(workers.remove(workerId)).ifPresent(EmbeddedWorker::close);
    return CompletableFuture.allOf();
  }

  @Override
  public CompletableFuture<Set<String>> list() {
    return CompletableFuture.completedFuture(Set.copyOf(workers.keySet()));
  }

  @Override
  public void sendDirective(String workerId, WorkerDirective directive) {
    Optional.ofNullable(workers.get(workerId))
        .ifPresent(worker -> worker.applyDirective(directive));
  }

  @Override
  public void close() {
    events.close();
    workers.values().forEach(EmbeddedWorker::close);
    brokers.close();
  }
}
