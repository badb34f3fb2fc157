package dev.headstart.worker.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.Json;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.ProvisionerConfig;
import dev.headstart.core.control.AgentMessages;
import dev.headstart.core.control.WorkerReport;
import dev.headstart.core.control.WorkerState;
import dev.headstart.core.io.DirectoryLock;
import dev.headstart.core.io.ResourceStack;
import dev.headstart.core.net.Transport;
import dev.headstart.core.net.VersionProbe;
import dev.headstart.core.task.EventThread;
import dev.headstart.worker.process.BrokerLinks;
import dev.headstart.worker.process.WorkerStatus;
import dev.headstart.worker.provision.CommandProvider;
import dev.headstart.worker.provision.InstanceProvider;
import dev.headstart.worker.provision.InstanceProvisioner;
import dev.headstart.worker.provision.PodProvider;
import dev.headstart.worker.provision.ProcessProvisioner;
import dev.headstart.worker.provision.WorkerDriver;
import dev.headstart.worker.provision.WorkerListener;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The agent process: connects an {@link AgentCore} to the brokers, the provisioner and the data
 * directory. One thread runs the core and writes the fence and the history.
 */
public final class Agent implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Agent.class);
  private static final long CYCLE_INTERVAL_MS = 50;
  private static final long MAX_HISTORY_FILE_BYTES = 32 << 20;

  private final ResourceStack resources;
  private final EventThread events = new EventThread();
  private final HistoryFile history;
  private final AgentCore core;
  private final CountDownLatch drainEnded = new CountDownLatch(1);

  private Agent(HeadstartConfig config, ResourceStack resources) throws IOException {
    this.resources = resources;
    Path directory = config.node().dataDirectory();
    resources.add(DirectoryLock.acquire(directory));
    AgentStateFile stateFile = new AgentStateFile(directory);
    String agentId = config.agent().id().orElse(stateFile.getGeneratedId());
    history = new HistoryFile(directory, MAX_HISTORY_FILE_BYTES);
    Fence fence = stateFile.getFence();
    history.appendEvent(
        new AgentEvent.Start(
            agentId,
            ProcessHandle.current().pid(),
            fence.epoch(),
            fence.position().term(),
            fence.position().index()));

    BrokerLinks brokers =
        resources.add(new BrokerLinks(Transport.createForAgent(config.security())));
    InstanceProvider provider = createProvider(config, agentId);
    boolean remote = provider != null;
    WorkerDriver driver =
        provider != null
            ? new InstanceProvisioner(
                agentId, config.provisioner(), provider, brokers, new CoreListener())
            : new ProcessProvisioner(config, brokers::getBrokers, new CoreListener());
    core =
        new AgentCore(
            new AgentSettings(
                agentId,
                remote ? null : config.node().machineId().orElse(agentId),
                config.node().zone().orElse(null),
                UUID.randomUUID().getLeastSignificantBits(),
                config.agent(),
                config.autoscaler().resume()),
            stateFile,
            driver,
            report -> brokers.broadcastMessage(AgentMessages.AGENT_REPORT, Json.encode(report)),
            this::recordEvent);
    AgentHandlers.registerHandlers(brokers, events, core);
    events.start("agent", CYCLE_INTERVAL_MS, nowMs -> runCycle(brokers, nowMs));
    resources.add(() -> stopWorkers(driver));
    brokers.start(config.cluster().brokers());
    LOG.info(
        "Agent {} started with {} slots and the {} scorer",
        agentId,
        config.agent().getSlotCount(),
        config.worker().scorer());
  }

  public static Agent start(HeadstartConfig config) throws IOException {
    VersionProbe.requireAcceptance(
        Transport.createForAgent(config.security()), config.cluster().brokers());
    ResourceStack resources = new ResourceStack();
    try {
      return new Agent(config, resources);
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  /**
   * Has the controller replace the workers elsewhere. Blocks until none is left, most brokers are
   * unreachable, the controller is silent, or {@code timeout} has passed.
   */
  public void drainWorkers(Duration timeout) throws InterruptedException {
    if (timeout.isZero()) {
      return;
    }
    LOG.info("Stopping once the workers are replaced, or after {} s", timeout.toSeconds());
    events.submit(core::beginStop);
    if (!drainEnded.await(timeout.toMillis(), MILLISECONDS)) {
      LOG.warn("Terminating the workers that were not replaced within agent.stop_timeout");
    }
  }

  /** Terminates every worker. The dispatchers reissue their tasks. */
  @Override
  public void close() {
    resources.close();
  }

  /** Returns null if the workers are child processes. */
  private static @Nullable InstanceProvider createProvider(HeadstartConfig config, String agentId)
      throws IOException {
    ProvisionerConfig provisioner = config.provisioner();
    if (provisioner.kubernetes().podTemplate().isPresent()) {
      return new PodProvider(
          agentId, config.node().zone(), provisioner.kubernetes(), provisioner.timeout());
    }
    if (!provisioner.hasCommands()) {
      return null;
    }
    if (provisioner.suspend().isEmpty() && config.autoscaler().maxWarmWorkers() > 0) {
      throw new InvalidInputException(
          "provisioner.suspend and provisioner.resume are required unless autoscaler.max_warm_workers is 0");
    }
    return new CommandProvider(provisioner, config.node().zone());
  }

  private void runCycle(BrokerLinks brokers, long nowMs) {
    if (!brokers.hasResponsiveMajority()) {
      core.onBrokersUnreachable(nowMs);
    }
    core.runCycle(nowMs);
    history.flush();
    if (core.isReadyToStop(brokers.hasResponsiveMajority(), nowMs)) {
      drainEnded.countDown();
    }
  }

  private void stopWorkers(WorkerDriver driver) {
    events.close();
    driver.close();
    for (WorkerReport worker : core.getWorkerReports()) {
      history.appendEvent(new AgentEvent.Exit(worker.workerId(), worker.state(), "agent_shutdown"));
    }
    history.flush();
  }

  private void recordEvent(AgentEvent event) {
    history.appendEvent(event);
    if (event instanceof AgentEvent.Command command && !command.accepted()) {
      LOG.warn("Rejected a command of epoch {}: {}", command.epoch(), command.reason());
    } else if (event instanceof AgentEvent.Exit exit && exit.from() != WorkerState.STOPPING) {
      LOG.warn("Worker {} ended unexpectedly: {}", exit.workerId(), exit.reason());
    } else if (event instanceof AgentEvent.Transition transition
        && transition.to() == WorkerState.STOPPING
        && !transition.reason().equals("command")) {
      LOG.warn("Terminating worker {}: {}", transition.workerId(), transition.reason());
    }
  }

  private final class CoreListener implements WorkerListener {
    @Override
    public void onProcessStart(String workerId, long pid) {
      events.submit(nowMs -> history.appendEvent(new AgentEvent.Spawn(workerId, pid)));
    }

    @Override
    public void onStatus(String workerId, WorkerStatus status) {
      events.submit(nowMs -> core.onWorkerStatus(workerId, status, nowMs));
    }

    @Override
    public void onExit(String workerId, int exitCode) {
      events.submit(nowMs -> core.onWorkerExit(workerId, "exit_code " + exitCode, nowMs));
    }
  }
}
