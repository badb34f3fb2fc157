package dev.headstart.broker.shard.routing;

import static dev.headstart.broker.http.TestServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.headstart.broker.BrokerContext;
import dev.headstart.broker.cluster.ClusterService;
import dev.headstart.broker.replication.InMemoryGroup;
import dev.headstart.broker.replication.InMemoryReplication;
import dev.headstart.broker.rpc.ClusterTimeSource;
import dev.headstart.broker.rpc.PeerRpc;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.LossGap;
import dev.headstart.broker.shard.ReadRequest;
import dev.headstart.broker.shard.ShardFixtures;
import dev.headstart.broker.shard.ShardPosition;
import dev.headstart.broker.shard.ShardReports;
import dev.headstart.broker.shard.ShardStatistics;
import dev.headstart.broker.shard.lane.NoLanes;
import dev.headstart.broker.shard.replica.LocalReplicas;
import dev.headstart.broker.shard.scoring.ChunkScorer;
import dev.headstart.broker.shard.scoring.ShardPeers;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.io.ResourceStack;
import dev.headstart.replication.GroupId;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ReadRouterTest {
  private static final int LOCAL_RECORD_COUNT = 3;
  private static final int LEADER_RECORD_COUNT = 20;

  /** One independent replica of shard 0, and the client that calls it. */
  private record Shard(LocalReplicas replicas, ShardClient client, InMemoryGroup group) {}

  @TempDir Path directory;
  private final ResourceStack resources = new ResourceStack();
  private final HeadstartConfig config = HeadstartConfig.DEFAULTS.with("cluster.shards", "1");

  private volatile List<Long> lossIds = List.of();

  @Test
  void laggingReplicaIsBypassedAlthoughItHoldsTheRequestedOffset() throws Exception {
    try (resources) {
      Shard local = createShard("local", LOCAL_RECORD_COUNT);
      Shard leader = createShard("leader", LEADER_RECORD_COUNT);
      List<ShardStatistics> reported = new ArrayList<>();
      ShardReports reports = new DirectShardReports(() -> reported);
      ReadRouter router = new ReadRouter(local.replicas(), leader.client(), reports);

      assertThat(readRecords(router)).as("not known to be behind").hasSize(LOCAL_RECORD_COUNT);

      reported.add(leader.replicas().findLeader(0).orElseThrow().getStatistics(0));
      assertThat(readRecords(router)).as("known to be behind").hasSize(LEADER_RECORD_COUNT);
    }
  }

  @Test
  void replicaIsNotReadBeforeItHasPassedItsGuard(@TempDir Path dataDirectory) throws Exception {
    try (resources) {
      Shard returned = createShard("returned", LEADER_RECORD_COUNT);
      Shard leader = createShard("leader", LOCAL_RECORD_COUNT);
      BrokerContext context = createContext();
      ShardReports startingCluster =
          resources.add(
              new ClusterService(
                  config.with("node.data_directory", dataDirectory.toString()),
                  context.rpc(),
                  context.meters()));

      assertThat(readRecords(new ReadRouter(returned.replicas(), leader.client(), startingCluster)))
          .hasSize(LOCAL_RECORD_COUNT);
    }
  }

  @Test
  void leaderAfterALossAnswersOnlyOnceItHasCommittedTheGap() throws Exception {
    AtomicBoolean isConfirmed = new AtomicBoolean(true);
    ClusterTimeSource clock =
        new ClusterTimeSource() {
          @Override
          public long getAsLong() {
            return System.currentTimeMillis();
          }

          @Override
          public boolean isConfirmed() {
            return isConfirmed.get();
          }
        };
    try (resources) {
      Shard shard = createShard("restarted", LOCAL_RECORD_COUNT, clock);
      isConfirmed.set(false); // The next leader cannot create an entry.
      shard.group().restart();
      lossIds = List.of(7L);

      ShardPosition lost = new ShardPosition(LOCAL_RECORD_COUNT + 1, ShardPosition.UNKNOWN_TIME);
      var check = shard.client().call(LeaderOperation.CHECK_POSITION, 0, lost);
      assertThat(check.copy()).failsWithin(Duration.ofMillis(200));
      isConfirmed.set(true);

      assertThat(check.get().isLost()).isTrue();
      assertThat(check.get().gaps())
          .extracting(LossGap::lossId, LossGap::firstOffset, LossGap::endOffset)
          .containsExactly(tuple(7L, (long) LOCAL_RECORD_COUNT, check.get().resumeOffset()));
    }
  }

  private BrokerContext createContext() {
    PeerRpc rpc = resources.add(new PeerRpc(config, new BrokerAddress(0, "127.0.0.1", 1)));
    return new BrokerContext(config, rpc, new SimpleMeterRegistry());
  }

  private Shard createShard(String name, int recordCount) throws Exception {
    return createShard(name, recordCount, System::currentTimeMillis);
  }

  private Shard createShard(String name, int recordCount, ClusterTimeSource clock)
      throws Exception {
    BrokerContext context = createContext();
    LocalReplicas replicas =
        resources.add(
            new LocalReplicas(
                context,
                new TextHashDispatcher(),
                new ShardPeers(
                    0,
                    ChunkScorer.start(new TextHashDispatcher(), NoLanes.CHUNKS, resources),
                    shard -> List.of(0),
                    (id, fetch) -> new CompletableFuture<>()),
                () -> 0,
                clock,
                shard -> lossIds));
    InMemoryReplication replication =
        resources.add(new InMemoryReplication(context.address(), 1, directory.resolve(name)));
    replication.register(GroupId.Kind.SHARD, replicas);
    LeaderOperation.ALL.forEach(operation -> operation.registerHandler(context.rpc(), replicas));
    ShardClient client = resources.add(new ShardClient(context, replication));
    List<ShardFixtures.Message> messages =
        ShardFixtures.createMessages(new Random(1), recordCount, 5);
    ShardCommand append =
        new ShardCommand.Append(
            new BatchId("producer", 1, 1), ShardFixtures.encodeBlock(0, messages).chunks());
    client.call(LeaderOperation.SUBMIT, 0, append).get();
    waitUntil(
        () -> replicas.findReplica(0).orElseThrow().getState().getScoredCount() == recordCount);
    return new Shard(replicas, client, replication.getGroup(GroupId.ofShard(0)));
  }

  private static List<ShardFixtures.Output> readRecords(ReadRouter router) throws Exception {
    return ShardFixtures.decodeOutput(router.read(0, new ReadRequest(0, 1 << 20, 0)).get());
  }
}
