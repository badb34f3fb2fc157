package dev.headstart.broker.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.io.ResourceStack;
import dev.headstart.core.net.ErrorCode;
import dev.headstart.core.net.Incarnation;
import dev.headstart.core.net.MessageHandlers;
import dev.headstart.core.net.PeerIdentity;
import dev.headstart.core.net.RemoteException;
import dev.headstart.core.task.LoopGuard;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * All calls between this broker and the others.
 *
 * <p>Each connection's handshake fixes the protocol version and the identities of both ends, so no
 * request carries them. A call is compared with the current {@link PeerMembership} before it is
 * sent, before its handler runs, before its response is sent, and when that arrives.
 *
 * <p>Thread-safe; only {@link #listen} and {@link #close} block. Futures complete on an I/O thread,
 * so their callbacks must not block.
 */
public final class PeerRpc implements AutoCloseable {
  private static final Duration SEND_TIMEOUT = Duration.ofSeconds(2);

  private final ResourceStack resources = new ResourceStack();
  private final String bindHost;
  private final BrokerAddress self;
  private final String machineId;
  private final String legacyMachineId;
  private final RpcPort raftPort;
  private final RpcPort internalPort;
  private final Map<Integer, RpcHandler<?, ?>> handlersByCode = new ConcurrentHashMap<>();
  private volatile PeerMembership membership;

  public PeerRpc(HeadstartConfig config, BrokerAddress self) {
    this(config, self, BrokerAddress::getRaftPort, BrokerAddress::getInternalPort);
  }

  /** The functions give the ports to dial for each broker, so tests can insert a relay. */
  public PeerRpc(
      HeadstartConfig config,
      BrokerAddress self,
      ToIntFunction<BrokerAddress> raftPorts,
      ToIntFunction<BrokerAddress> internalPorts) {
    this.self = self;
    bindHost = config.node().bindHost();
    machineId = MachineIds.resolveMachineId(config, self.id(), false);
    legacyMachineId = MachineIds.resolveMachineId(config, self.id(), true);
    membership =
        new PeerMembership("", Incarnation.createUnclaimed(self.id()), List.of(), List.of());
    PeerIdentity identity = getIdentity();
    raftPort = resources.add(new RpcPort(config.security(), identity, true, raftPorts));
    internalPort = resources.add(new RpcPort(config.security(), identity, false, internalPorts));
  }

  /** Opens the Raft port and the internal port. Handlers may be registered before or after. */
  public void listen() {
    resources.add(raftPort.listen(bindHost, self.getRaftPort()));
    resources.add(internalPort.listen(bindHost, self.getInternalPort()));
  }

  /** Returns the handlers of the messages from agents and workers. */
  public MessageHandlers getNodeHandlers() {
    return internalPort.getHandlers();
  }

  public BrokerAddress getAddress() {
    return self;
  }

  public String getMachineId() {
    return getIdentity().machineId();
  }

  public PeerIdentity getIdentity() {
    PeerMembership current = membership;
    return new PeerIdentity(
        current.clusterId(),
        current.ownIncarnation(),
        current.legacyMachineIds() ? legacyMachineId : machineId);
  }

  public PeerMembership getMembership() {
    return membership;
  }

  /**
   * When this returns, no request or response of a superseded incarnation passes any of the checks.
   * A change of this broker's own identity replaces every connection, which fails their calls.
   */
  public synchronized void updateMembership(PeerMembership newMembership) {
    if (!newMembership.equals(membership)) {
      membership = newMembership;
      raftPort.updateVersion(newMembership.version());
      internalPort.updateVersion(newMembership.version());
      raftPort.updatePeers(getIdentity(), newMembership.brokers());
      internalPort.updatePeers(getIdentity(), newMembership.brokers());
    }
  }

  public <Q, R> void registerHandler(RpcMethod<Q, R> method, RpcHandler<Q, R> handler) {
    if (handlersByCode.putIfAbsent(method.type().code(), handler) != null) {
      throw new IllegalStateException("the code of " + method.type() + " already has a handler");
    }
    RpcPort port = getPort(method);
    port.getHandlers()
        .onRequest(
            method.type(),
            (connection, payload) ->
                serveRequest(port.findInboundSession(connection), method, handler, payload));
  }

  /** Reports each broker whose last connection to the Raft port closes, until the result is run. */
  public Runnable addDisconnectListener(IntConsumer listener) {
    return raftPort.addDisconnectListener(listener);
  }

  /** Registers the receiver of a method that is called with {@link #send}. */
  public <Q> void registerReceiver(RpcMethod<Q, Boolean> method, Consumer<Q> receiver) {
    registerHandler(
        method,
        (sender, request) -> {
          LoopGuard.runGuarded(() -> receiver.accept(request)); // The sender ignores failures.
          return completedFuture(true);
        });
  }

  /**
   * Calls {@code method} once. A call to this broker runs the handler directly, without encoding or
   * timeout. A call to another fails with {@link TimeoutException}, {@link RemoteException}, the
   * handler's {@code InvalidInputException}, or an {@link IOException} if there is no connection.
   */
  public <Q, R> CompletableFuture<R> call(
      int brokerId, RpcMethod<Q, R> method, Q request, Duration timeout) {
    if (brokerId == self.id()) {
      return callLocally(method, request);
    }
    PeerEndpoint endpoint = getPort(method).findEndpoint(brokerId);
    PeerSession session = endpoint == null ? null : endpoint.selectSession(method.trafficClass());
    if (endpoint == null || session == null) {
      return failedFuture(new IOException("no writable connection to broker " + brokerId));
    }
    if (!session.isInScope(method.scope(), membership)) {
      session.closeIfSuperseded(membership);
      return failedFuture(session.createFencedError(method));
    }
    return session
        .connection()
        .request(method.type(), method.requestCodec().encoder().apply(request), timeout)
        .handle(
            (response, failure) -> {
              if (failure == null || failure instanceof RemoteException) {
                endpoint.recordResponse();
              } else if (failure instanceof TimeoutException) {
                endpoint.recordTimeout();
              }
              if (failure != null) {
                throw new CompletionException(RpcErrors.toCallerError(failure));
              }
              checkScope(session, method);
              return method.responseCodec().decoder().apply(response);
            });
  }

  /** Calls {@code method} once, and ignores the outcome. */
  public <Q> void send(int brokerId, RpcMethod<Q, ?> method, Q request) {
    var unused = call(brokerId, method, request, SEND_TIMEOUT);
  }

  /** Sends {@code request} to every broker of the membership, which may include this one. */
  public <Q> void broadcast(RpcMethod<Q, ?> method, Q request) {
    membership.brokers().forEach(broker -> send(broker.id(), method, request));
  }

  @Override
  public void close() {
    resources.close();
  }

  @SuppressWarnings("unchecked") // A code belongs to one method, whose types the handler has.
  private <Q, R> CompletableFuture<R> callLocally(RpcMethod<Q, R> method, Q request) {
    RpcHandler<Q, R> handler = (RpcHandler<Q, R>) handlersByCode.get(method.type().code());
    if (handler == null) {
      return failedFuture(
          new RemoteException(ErrorCode.UNKNOWN_MESSAGE, "no handler for " + method.type().name()));
    }
    return completedFuture(request)
        .thenCompose(value -> handler.handleRequest(getIdentity(), value));
  }

  private <Q, R> CompletableFuture<byte[]> serveRequest(
      @Nullable PeerSession session,
      RpcMethod<Q, R> method,
      RpcHandler<Q, R> handler,
      byte[] payload) {
    if (session == null) {
      return failedFuture(
          new RemoteException(ErrorCode.FENCED, "the connection has no broker handshake"));
    }
    if (!session.isInScope(method.scope(), membership)) {
      return failedFuture(session.createFencedError(method));
    }
    return completedFuture(payload)
        .thenApply(method.requestCodec().decoder())
        .thenCompose(request -> handler.handleRequest(session.remote(), request))
        .handle(
            (response, failure) -> {
              if (failure != null) {
                throw new CompletionException(RpcErrors.toRemoteError(failure));
              }
              // A report to the sender's successor may have overtaken this request.
              checkScope(session, method);
              return method.responseCodec().encoder().apply(response);
            });
  }

  private void checkScope(PeerSession session, RpcMethod<?, ?> method) {
    if (!session.isInScope(method.scope(), membership)) {
      throw new CompletionException(session.createFencedError(method));
    }
  }

  private RpcPort getPort(RpcMethod<?, ?> method) {
    return method.trafficClass().usesRaftPort() ? raftPort : internalPort;
  }
}
