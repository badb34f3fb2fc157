package dev.headstart.broker.dispatch;

import dev.headstart.broker.BrokerContext;
import dev.headstart.broker.rpc.RpcMethod;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.net.Connection;
import dev.headstart.core.net.MessageHandlers;
import dev.headstart.core.net.TrafficClass;
import dev.headstart.core.task.BrokerList;
import dev.headstart.core.task.EventThread;
import dev.headstart.core.task.FunctionResponse;
import dev.headstart.core.task.TaskProgress;
import dev.headstart.core.task.TaskProtocol;
import dev.headstart.core.task.TaskRequest;
import dev.headstart.core.task.TaskResult;
import dev.headstart.core.task.TextBatch;
import dev.headstart.core.task.WorkerHello;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Connects a {@link TaskScheduler} to the broker's internal port. I/O threads decode messages, and
 * one thread runs the scheduler. Nothing here is durable: a new leader offers the unscored messages
 * again.
 */
public final class DispatchService implements Dispatcher, AutoCloseable {

  private static final long CYCLE_INTERVAL_MS = 20;
  private static final long MAX_CLOCK_STEP_MS = 3 * CYCLE_INTERVAL_MS;
  private static final RpcMethod<QuarantinedText, Boolean> QUARANTINE_TEXT =
      RpcMethod.ofJson(
          307, "quarantine text", TrafficClass.QUERY, QuarantinedText.class, Boolean.class);
  private static final byte[] EMPTY = {};

  private record ConnectionLink(Connection connection) implements WorkerLink {
    @Override
    public void sendTask(TaskRequest task) {
      connection.send(TaskProtocol.TASK, task.encode());
    }

    @Override
    public void close() {
      connection.close();
    }
  }

  /** Passes the events of function calls to the scheduler's thread. */
  private final class FunctionBridge implements FunctionCalls, FunctionClient.ResultListener {
    private final FunctionCallLog log = new FunctionCallLog();
    private final FunctionClient client =
        new FunctionClient(FunctionClient.createEndpoint(context.config()), this);
    private final FunctionCaller caller = scheduler.enableFunctions(context.config(), client, log);

    @Override
    public void acceptAllowance(FunctionAllowance allowance) {
      events.submit(nowMs -> caller.acceptAllowance(allowance, advanceClock(nowMs)));
    }

    @Override
    public FunctionReport takeReport() {
      return log.takeReport(context.address().id());
    }

    @Override
    public void onResponse(long callId, FunctionResponse response, long durationMs) {
      events.submit(nowMs -> caller.onResponse(callId, response, durationMs, advanceClock(nowMs)));
    }

    @Override
    public void onFailure(long callId, String error, long billedMs) {
      events.submit(nowMs -> caller.onFailure(callId, error, billedMs, advanceClock(nowMs)));
    }
  }

  private final BrokerContext context;
  private final Supplier<List<BrokerAddress>> membership;
  private final EventThread events = new EventThread();
  private final TaskScheduler scheduler;
  private final Optional<FunctionBridge> functions;
  private final Set<Connection> workerConnections = ConcurrentHashMap.newKeySet();
  private volatile DispatchStatistics statistics = DispatchStatistics.EMPTY;
  private BrokerList published = new BrokerList(List.of());
  private volatile byte[] encodedBrokers = EMPTY;
  private long nextMembershipCheckMs;
  private long lastClockMs;
  private long runningTimeMs;

  private DispatchService(BrokerContext context, Supplier<List<BrokerAddress>> membership) {
    this.context = context;
    scheduler =
        new TaskScheduler(context.config().admission().deadline(), this::broadcastQuarantine);
    scheduler.preferZone(context.config().node().zone());
    this.membership = membership;
    functions =
        context.config().functions().isEnabled()
            ? Optional.of(new FunctionBridge())
            : Optional.empty();
  }

  /** {@code membership} returns the current brokers, and must not block. */
  public static DispatchService start(
      BrokerContext context, Supplier<List<BrokerAddress>> membership) {
    DispatchService service = new DispatchService(context, membership);
    service.publishBrokers(context.config().cluster().brokers());
    service.publishBrokers(membership.get());
    service.registerHandlers(context.rpc().getNodeHandlers());
    DispatchMeters.registerMeters(context.meters(), service);
    service.events.start("dispatcher", CYCLE_INTERVAL_MS, service::runCycle);
    return service;
  }

  @Override
  public Feed openFeed(long firstOffset, ScoreListener listener, BooleanSupplier canPark) {
    return new QueuedFeed(events, scheduler, firstOffset, listener, canPark);
  }

  @Override
  public CompletableFuture<RetryResult> retryTexts(TextBatch texts) {
    CompletableFuture<RetryResult> result = new CompletableFuture<>();
    events.submit(nowMs -> scheduler.retryTexts(texts, result));
    return result;
  }

  @Override
  public DispatchStatistics getStatistics() {
    return statistics;
  }

  /** Returns this broker's function calls, if the tier is configured. */
  public Optional<FunctionCalls> getFunctionCalls() {
    return functions.map(FunctionCalls.class::cast);
  }

  @Override
  public void close() {
    events.close();
    functions.ifPresent(bridge -> bridge.client.close());
    workerConnections.forEach(Connection::close);
  }

  private void registerHandlers(MessageHandlers handlers) {
    handlers.onMessage(TaskProtocol.HELLO, this::handleHello);
    handlers.onMessage(TaskProtocol.RELAY, new NodeRelay()::forwardMessage);
    handlers.onMessage(
        TaskProtocol.RESULT,
        (connection, payload) -> {
          TaskResult result = TaskResult.decode(payload);
          events.submit(
              nowMs ->
                  scheduler.onResult(new ConnectionLink(connection), result, advanceClock(nowMs)));
        });
    handlers.onMessage(
        TaskProtocol.PROGRESS,
        (connection, payload) -> {
          TaskProgress progress = TaskProgress.decode(payload);
          events.submit(nowMs -> scheduler.onProgress(new ConnectionLink(connection), progress));
        });
    handlers.onRequest(TaskProtocol.DRAIN, (connection, payload) -> handleDrain(connection));
    handlers.onRequest(
        TaskProtocol.HEARTBEAT,
        (connection, payload) -> {
          events.submit(
              nowMs -> scheduler.onHeartbeat(new ConnectionLink(connection), advanceClock(nowMs)));
          return CompletableFuture.completedFuture(encodedBrokers);
        });
    context
        .rpc()
        .registerReceiver(
            QUARANTINE_TEXT,
            text -> events.submit(nowMs -> scheduler.quarantineText(text, advanceClock(nowMs))));
  }

  private void handleHello(Connection connection, byte[] payload) {
    WorkerHello hello = WorkerHello.decode(payload);
    WorkerLink link = new ConnectionLink(connection);
    events.submit(nowMs -> scheduler.onHello(link, hello, advanceClock(nowMs)));
    if (workerConnections.add(connection)) {
      connection.onClose(
          () -> {
            workerConnections.remove(connection);
            events.submit(nowMs -> scheduler.onDisconnect(link));
          });
    }
  }

  /** Responds from the scheduler's thread, so that the response follows the last task. */
  private CompletableFuture<byte[]> handleDrain(Connection connection) {
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    events.submit(
        nowMs -> {
          scheduler.onDrain(new ConnectionLink(connection));
          response.complete(EMPTY);
        });
    return response;
  }

  /**
   * Returns the scheduler's time, which omits this process's own pauses. After a pause the results
   * are waiting in the sockets, and wall time would declare every task overdue.
   */
  private long advanceClock(long nowMs) {
    runningTimeMs += Math.min(nowMs - lastClockMs, MAX_CLOCK_STEP_MS);
    lastClockMs = nowMs;
    return runningTimeMs;
  }

  private void runCycle(long nowMs) {
    scheduler.runCycle(advanceClock(nowMs));
    statistics = scheduler.getStatistics();
    if (nowMs >= nextMembershipCheckMs) {
      nextMembershipCheckMs = nowMs + CYCLE_INTERVAL_MS;
      publishBrokers(membership.get());
    }
  }

  private void publishBrokers(List<BrokerAddress> brokers) {
    BrokerList current = new BrokerList(brokers);
    if (!brokers.isEmpty() && !current.equals(published)) {
      published = current;
      encodedBrokers = current.encode();
      workerConnections.forEach(
          connection -> connection.send(TaskProtocol.BROKERS, encodedBrokers));
    }
  }

  /** Best effort: a broker that misses the text reaches the same verdict by itself. */
  private void broadcastQuarantine(QuarantinedText text) {

    for (BrokerAddress broker : published.brokers()) {
      if (broker.id() != context.address().id()) {
        context.rpc().send(broker.id(), QUARANTINE_TEXT, text);
      }
    }
  }
}
