package dev.headstart.worker.provision;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.ProvisionerConfig;
import dev.headstart.core.control.TierSettings;
import dev.headstart.core.net.Connection;
import dev.headstart.core.task.RelayMessage;
import dev.headstart.core.task.TaskProtocol;
import dev.headstart.worker.process.BrokerLinks;
import dev.headstart.worker.process.InstanceId;
import dev.headstart.worker.process.WorkerDirective;
import dev.headstart.worker.process.WorkerStatus;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Provisions workers through the operator's own commands, so that cloud machines can be the pools.
 * Each verb and tier has its own queue, so throttled launches never delay a termination.
 * Thread-safe.
 */
public final class CommandProvisioner implements WorkerDriver {
  private static final Logger LOG = LoggerFactory.getLogger(CommandProvisioner.class);

  private final String agentId;
  private final ProvisionerConfig config;
  private final BrokerLinks brokers;
  private final Map<OperatorCommand, CommandBatcher> batchers = new ConcurrentHashMap<>();
  private final CommandBatcher launches;

  private final CommandBatcher terminations;
  private final ExecutorService listings =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("list", true));

  /** The latest request of each worker that is not yet terminated. */
  private final Map<String, CommandBatcher.Request> latestRequests = new ConcurrentHashMap<>();

  /** Throws {@link InvalidInputException} if the list command fails other than by throttling. */
  public CommandProvisioner(
      String agentId, ProvisionerConfig config, BrokerLinks brokers, WorkerListener listener) {
    this.agentId = agentId;
    this.config = config;
    this.brokers = brokers;
    try {
      listWorkers();
    } catch (OperatorCommand.ThrottledException e) {
      LOG.warn("{}", e.getMessage());
    } catch (IOException e) {
      throw new InvalidInputException("cannot list the instances: " + e.getMessage(), e);
    }
    launches = getBatcher("launch", config.launch(), Map.of());
    terminations = getBatcher("terminate", config.terminate(), Map.of());
    brokers.addConnectListener(
        connection ->
            connection.send(TaskProtocol.RELAY, new RelayMessage(agentId, "", "").encode()));
    brokers
        .getHandlers()
        .onMessage(
            TaskProtocol.RELAY,
            (connection, payload) ->
                receiveStatus(connection, RelayMessage.decode(payload), listener));
  }

  @Override
  public CompletableFuture<Void> launch(String workerId) {
    return submitOperation(launches, workerId);
  }

  @Override
  public CompletableFuture<Void> suspend(String workerId, TierSettings tier) {
    return submitOperation(
        getBatcher("suspend", config.suspend(), createEnvironment(tier)), workerId);
  }

  @Override
  public CompletableFuture<Void> resume(String workerId, TierSettings tier) {
    return submitOperation(
        getBatcher("resume", config.resume(), createEnvironment(tier)), workerId);
  }

  /** A launch that is still running could create the instance later, so it is terminated twice. */
  @Override
  public CompletableFuture<Void> terminate(String workerId) {
    String instanceId = formatInstanceId(workerId);
    findRequest(workerId).ifPresent(request -> request.completion.cancel(false));
    Optional<CompletableFuture<Void>> runningLaunch = launches.findRunningCall(instanceId);
    CompletableFuture<Void> immediate = submitOperation(terminations, workerId);
    return runningLaunch
        .map(call -> call.thenCompose(ended -> submitOperation(terminations, workerId)))
        .orElse(immediate)
        .thenRun(() -> latestRequests.remove(workerId));
  }

  @Override
  public Optional<CallFailure> findCallFailure(String workerId) {
    return findRequest(workerId).flatMap(CommandBatcher.Request::findFailure);
  }

  @Override
  public boolean cancelQueuedCall(String workerId) {
    return findRequest(workerId).map(CommandBatcher.Request::cancelIfQueued).orElse(false);
  }

  @Override
  public CompletableFuture<Set<String>> list() {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return listWorkers();
          } catch (IOException e) {
            LOG.warn("Cannot list the instances: {}", e.getMessage());
            throw new UncheckedIOException(e);
          }
        },
        listings);
  }

  @Override
  public void sendDirective(String workerId, WorkerDirective directive) {
    brokers.broadcastMessage(
        TaskProtocol.RELAY,
        new RelayMessage(agentId, formatInstanceId(workerId), directive.format()).encode());
  }

  @Override
  public void close() {
    try {
      CompletableFuture.allOf(
              List.copyOf(latestRequests.keySet()).stream()
                  .map(this::terminate)
                  .toArray(CompletableFuture<?>[]::new))
          .orTimeout(2 * config.timeout().toMillis(), TimeUnit.MILLISECONDS)
          .join();
    } catch (CompletionException e) {
      LOG.error(
          "Instances of agent {} may remain until it starts again: {}",
          agentId,
          latestRequests.keySet());
    }
    batchers.values().forEach(CommandBatcher::close);
    listings.shutdownNow();
  }

  private void receiveStatus(Connection connection, RelayMessage message, WorkerListener listener) {
    parseWorkerId(message.sender())
        .filter(latestRequests::containsKey)
        .ifPresent(
            workerId -> {
              // The empty answer tells the worker that its agent is alive.
              connection.send(
                  TaskProtocol.RELAY, new RelayMessage(agentId, message.sender(), "").encode());
              WorkerStatus.parse(message.line())
                  .ifPresent(status -> listener.onStatus(workerId, status));
            });
  }

  private Set<String> listWorkers() throws IOException {
    try {
      return new OperatorCommand("list", config.list(), Map.of(), config.timeout())
          .run(List.of())
          .lines()
          .flatMap(line -> parseWorkerId(line.strip()).stream())
          .collect(Collectors.toSet());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("provisioner.list was interrupted", e);
    }
  }

  private CompletableFuture<Void> submitOperation(CommandBatcher batcher, String workerId) {
    CommandBatcher.Request request = batcher.submitInstance(formatInstanceId(workerId));
    latestRequests.put(workerId, request);
    return request.completion;
  }

  private Optional<CommandBatcher.Request> findRequest(String workerId) {
    return Optional.ofNullable(latestRequests.get(workerId));
  }

  private CommandBatcher getBatcher(
      String verb, List<String> words, Map<String, String> environment) {
    return batchers.computeIfAbsent(
        new OperatorCommand(verb, words, environment, config.timeout()),
        command -> new CommandBatcher(command, config.batchSize(), config.maxConcurrentCalls()));
  }

  private static Map<String, String> createEnvironment(TierSettings tier) {
    return Map.of(
        "HEADSTART_TIER",
        tier.name(),
        "HEADSTART_TIER_KIND",
        tier.kind().name().toLowerCase(Locale.ROOT));
  }

  private String formatInstanceId(String workerId) {
    return new InstanceId(agentId, workerId).format();
  }

  private Optional<String> parseWorkerId(String instanceId) {
    return InstanceId.parse(instanceId)
        .filter(id -> id.agentId().equals(agentId))
        .map(InstanceId::workerId);
  }
}
