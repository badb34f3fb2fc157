package dev.headstart.broker.shard.routing;

import dev.headstart.broker.BrokerContext;
import dev.headstart.broker.replication.InMemoryGroup;
import dev.headstart.broker.replication.InMemoryReplication;
import dev.headstart.broker.rpc.PeerRpc;
import dev.headstart.broker.rpc.RpcFixtures;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.io.ResourceStack;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.Replication;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.Proxy;
import java.nio.file.Path;

/** A broker that leads every shard, and one without replicas that reaches it over loopback. */
public final class TwoBrokerCluster implements AutoCloseable {
  static final String CLUSTER_ID = "cluster";

  private final ResourceStack resources = new ResourceStack();
  private final InMemoryReplication replication;
  final TextHashDispatcher dispatcher = new TextHashDispatcher();
  public final ShardService leader;
  public final ShardService remote;
  final PeerRpc leaderRpc;

  TwoBrokerCluster(Path directory, HeadstartConfig config) {
    this(directory, config, "30s");
  }

  public TwoBrokerCluster(Path directory, HeadstartConfig config, String operationTimeout) {
    HeadstartConfig leaderConfig = config.with("storage.operation_timeout", operationTimeout);
    BrokerContext leaderContext = createContext(0, directory, leaderConfig);
    leaderRpc = leaderContext.rpc();
    RpcFixtures.joinCluster(leaderRpc, CLUSTER_ID);
    replication =
        resources.add(
            new InMemoryReplication(
                leaderContext.address(), leaderConfig.cluster().shards(), directory));
    leader = resources.add(DirectShardReports.startRouter(leaderContext, replication, dispatcher));
    BrokerContext remoteContext = createContext(1, directory, leaderConfig);
    RpcFixtures.joinCluster(remoteContext.rpc(), CLUSTER_ID, leaderRpc);
    remote =
        resources.add(
            ShardRouter.start(
                remoteContext,
                createViewWithoutReplicas(),
                new DirectShardReports(leader::getStatistics),
                dispatcher));
  }

  public InMemoryGroup getGroup(int shard) {
    return replication.getGroup(GroupId.ofShard(shard));
  }

  @Override
  public void close() {
    resources.close();
  }

  private BrokerContext createContext(int brokerId, Path directory, HeadstartConfig baseConfig) {
    HeadstartConfig config = baseConfig.with("node.data_directory", directory.toString());
    return new BrokerContext(
        config, resources.add(RpcFixtures.startRpc(config, brokerId)), new SimpleMeterRegistry());
  }

  private Replication createViewWithoutReplicas() {
    return (Replication)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Replication.class},
            (proxy, method, arguments) ->
                method.getName().equals("register") ? null : method.invoke(replication, arguments));
  }
}
