package dev.headstart.system.worker;

import dev.headstart.broker.BrokerContext;
import dev.headstart.broker.dispatch.DispatchService;
import dev.headstart.broker.dispatch.Dispatcher;
import dev.headstart.broker.rpc.PeerMembership;
import dev.headstart.broker.rpc.PeerRpc;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.AgentMessages;
import dev.headstart.core.control.AgentReport;
import dev.headstart.core.io.ResourceStack;
import dev.headstart.core.net.Connection;
import dev.headstart.core.net.Incarnation;
import dev.headstart.core.net.MessageHandlers;
import dev.headstart.core.net.Transport;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** A broker's dispatcher and internal port, without its shards. Thread-safe. */
public final class DispatchNode implements AutoCloseable {
  private final ResourceStack resources = new ResourceStack();
  private final Transport transport;
  private final Dispatcher dispatcher;

  DispatchNode(
      HeadstartConfig config,
      BrokerAddress address,
      String clusterId,
      Supplier<List<BrokerAddress>> membership,
      BiConsumer<Connection, AgentReport> reportHandler) {
    transport = resources.add(Transport.createForBroker(config.security(), 2));
    PeerRpc rpc = resources.add(new PeerRpc(config, address));
    MessageHandlers handlers = rpc.getNodeHandlers();
    Supplier<List<BrokerAddress>> publishedMembership =
        () -> {
          List<BrokerAddress> brokers = List.copyOf(membership.get());
          rpc.updateMembership(
              new PeerMembership(
                  clusterId, Incarnation.createUnclaimed(address.id()), List.of(), brokers));
          return brokers;
        };
    handlers.onJsonMessage(AgentMessages.AGENT_REPORT, AgentReport.class, reportHandler);
    dispatcher =
        resources.add(
            DispatchService.start(
                new BrokerContext(config, rpc, new SimpleMeterRegistry()), publishedMembership));
    resources.add(transport.listen(address.host(), address.getInternalPort(), handlers));
  }

  public Dispatcher getDispatcher() {
    return dispatcher;
  }

  /** Stops all I/O and leaves the sockets open, until the returned resource is closed. */
  AutoCloseable freezeNetwork() {
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    transport.getTimer().forEach(eventLoop -> eventLoop.execute(released::join));
    return () -> released.complete(true);
  }

  @Override
  public void close() {
    resources.close();
  }
}
